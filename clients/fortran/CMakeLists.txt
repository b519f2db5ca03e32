if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU AND CMAKE_Fortran_COMPILER_VERSION VERSION_LESS 12)
  message(FATAL_ERROR "Use gfortran 12 or later, or leave the Fortran module out with -DHEADRACE_FORTRAN=OFF.")
endif()

# Array descriptors differ between compilers, so descriptor.c must see the Fortran compiler's own header.
get_filename_component(compiler_dir ${CMAKE_Fortran_COMPILER} DIRECTORY)
find_file(FORTRAN_BINDING_HEADER ISO_Fortran_binding.h REQUIRED
  HINTS ${CMAKE_Fortran_IMPLICIT_INCLUDE_DIRECTORIES} ${CMAKE_Fortran_IMPLICIT_LINK_DIRECTORIES} ${compiler_dir}/../include
  PATH_SUFFIXES include ../include flang)

add_library(headrace_fortran SHARED descriptor.c binding.f90 fields.f90 headrace.f90)
set(modules ${CMAKE_CURRENT_BINARY_DIR}/modules)
set_target_properties(headrace_fortran PROPERTIES Fortran_MODULE_DIRECTORY ${modules})
set_source_files_properties(fields.f90 PROPERTIES Fortran_PREPROCESS ON)
if(CMAKE_Fortran_COMPILER_ID STREQUAL GNU)
  target_compile_definitions(headrace_fortran PRIVATE FOR_GFORTRAN)  # descriptor.c says what it passes wrongly
endif()
target_compile_definitions(headrace_fortran PRIVATE $<$<COMPILE_LANGUAGE:C>:BINDING_HEADER="${FORTRAN_BINDING_HEADER}">)
target_include_directories(headrace_fortran PUBLIC $<BUILD_INTERFACE:${modules}>)
target_link_libraries(headrace_fortran PUBLIC headrace)
install(DIRECTORY ${modules}/ TYPE INCLUDE)
headrace_install(headrace_fortran headrace-fortran "The Fortran module of Headrace" headrace)
set_target_properties(headrace_fortran PROPERTIES SOVERSION 3)  # it changes with the module's types and arguments
