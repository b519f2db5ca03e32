# The plugin, and the tests' writers, which link only ADIOS2.
cmake_minimum_required(VERSION 3.18)
project(writers C CXX)
set(HEADRACE_ADIOS2 ON)
set(HEADRACE_FORTRAN OFF)
add_subdirectory(../../clients clients)

find_package(ADIOS2 REQUIRED COMPONENTS CXX PATH_SUFFIXES cmake/adios2)
foreach(program writer replay calls drawn clocked boxes)
  add_executable(${program} ${program}.cpp)
  target_link_libraries(${program} adios2::cxx)
  target_link_options(${program} PRIVATE LINKER:--allow-shlib-undefined)  # the wheel finds its own libraries when run
endforeach()
set_target_properties(clocked PROPERTIES ENABLE_EXPORTS ON)  # its clock is the plugin's too
