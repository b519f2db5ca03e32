# The C library and, where there is a Fortran compiler, the Fortran module. See docs/guides/c-and-fortran.md.
# With -DHEADRACE_ADIOS2=ON, also the ADIOS2 plugin. See docs/guides/adios2-and-openpmd.md.
cmake_minimum_required(VERSION 3.18)
project(Headrace VERSION 0.1.0 LANGUAGES C)
include(CheckLanguage)
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

if(NOT DEFINED HEADRACE_FORTRAN)
  check_language(Fortran)
endif()
set(found_fortran OFF)
if(CMAKE_Fortran_COMPILER)
  set(found_fortran ON)
endif()
option(HEADRACE_FORTRAN "Build the Fortran module" ${found_fortran})
# Through the plugin, a paused feeder held a 64 MB step for 62 ms; through SST, a paused bridge held it for
# 1,625. It is off because it must be built against the simulation's own ADIOS2. Turn it on if the simulation
# writes with ADIOS2 or openPMD. See journal/adios2-plugin.md.
option(HEADRACE_ADIOS2 "Build the ADIOS2 engine plugin" OFF)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE RelWithDebInfo)
endif()

# Installs a library, with a pkg-config file that stays true if the installed tree is moved.
function(headrace_install target name description requires)
  set_target_properties(${target} PROPERTIES SOVERSION 1 C_STANDARD 11 INSTALL_RPATH_USE_LINK_PATH ON INSTALL_RPATH $ORIGIN)
  target_include_directories(${target} INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
  add_library(Headrace::${target} ALIAS ${target})
  install(TARGETS ${target} EXPORT Headrace)
  file(RELATIVE_PATH include_from_lib "${CMAKE_INSTALL_FULL_LIBDIR}" "${CMAKE_INSTALL_FULL_INCLUDEDIR}")
  configure_file(${PROJECT_SOURCE_DIR}/headrace.pc.in ${name}.pc @ONLY)
  install(FILES ${CMAKE_CURRENT_BINARY_DIR}/${name}.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
endfunction()

add_subdirectory(c)
if(HEADRACE_FORTRAN)
  enable_language(Fortran)
  add_subdirectory(fortran)
endif()
if(HEADRACE_ADIOS2)
  enable_language(CXX)
  add_subdirectory(adios2)
endif()

set(package_dir ${CMAKE_INSTALL_LIBDIR}/cmake/Headrace)
install(EXPORT Headrace NAMESPACE Headrace:: FILE HeadraceConfig.cmake DESTINATION ${package_dir})
write_basic_package_version_file(HeadraceConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/HeadraceConfigVersion.cmake DESTINATION ${package_dir})
