cmake_minimum_required(VERSION 3.18)
project(Stir LANGUAGES Fortran)
find_package(MPI REQUIRED)
find_package(Headrace 0.1 REQUIRED)

add_executable(stir stir.f90)
target_link_libraries(stir Headrace::headrace_fortran MPI::MPI_Fortran)
