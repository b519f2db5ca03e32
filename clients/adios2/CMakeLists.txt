find_package(ADIOS2 2.12 REQUIRED COMPONENTS CXX PATH_SUFFIXES cmake/adios2)  # the suffix is for its wheel
get_target_property(adios2_type adios2::cxx TYPE)
if(NOT adios2_type STREQUAL SHARED_LIBRARY)
  message(FATAL_ERROR "Build ADIOS2 with -DBUILD_SHARED_LIBS=ON: a plugin must share the simulation's copy of it.")
endif()

# The plugin has the C client inside it, and shows ADIOS2 only its two entry points. It links no MPI, even where
# ADIOS2 has it. It is never unloaded, since it closes its producer as the process exits.
add_library(headrace_adios2 MODULE
  attributes.cpp blocks.cpp description.cpp engine.cpp frame.cpp intake.cpp internals.cpp openpmd.cpp overlaps.cpp
  process.cpp settings.cpp sorting.cpp species.cpp turns.cpp)
target_compile_features(headrace_adios2 PRIVATE cxx_std_17)
target_compile_options(headrace_adios2 PRIVATE -Wall -Wextra -Wshadow -Wconversion
  -ffp-contract=off -fno-strict-aliasing)  # for sums that are the same on every processor, and for internals.cpp
target_include_directories(headrace_adios2 PRIVATE ../c/src)
target_link_libraries(headrace_adios2 PRIVATE headrace_objects adios2::cxx adios2::core ${CMAKE_DL_LIBS})
target_link_options(headrace_adios2 PRIVATE
  LINKER:-z,nodelete LINKER:--no-undefined LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
set_target_properties(headrace_adios2 PROPERTIES INSTALL_RPATH_USE_LINK_PATH ON)
install(TARGETS headrace_adios2 DESTINATION ${CMAKE_INSTALL_LIBDIR})
