find_package(OpenSSL REQUIRED COMPONENTS Crypto)
find_package(Threads REQUIRED)
find_path(XXHASH_INCLUDE_DIR xxhash.h REQUIRED)  # 0.8 or later; only the header is used

# The ADIOS2 plugin is linked from these objects too.
add_library(headrace_objects OBJECT
  src/answers.c src/boxes.c src/budget.c src/chains.c src/copy.c src/domain.c src/draws.c src/errands.c src/extents.c
  src/fields.c src/handover.c src/histories.c src/kinds.c src/lost_calls.c src/memory.c src/producer.c src/rank.c
  src/samples.c src/settings.c src/spanning.c src/status.c src/stopwatch.c src/text.c src/toml.c src/uncut.c src/unread.c
  src/weights.c src/whole.c src/writer.c)
set_target_properties(headrace_objects PROPERTIES C_STANDARD 11 C_VISIBILITY_PRESET hidden POSITION_INDEPENDENT_CODE ON)
target_include_directories(headrace_objects PUBLIC include)
target_include_directories(headrace_objects SYSTEM PRIVATE ${XXHASH_INCLUDE_DIR})
target_compile_definitions(headrace_objects PRIVATE _GNU_SOURCE XXH_INLINE_ALL)
target_compile_options(headrace_objects PRIVATE -Wall -Wextra -Wshadow -Wconversion)
target_link_libraries(headrace_objects PRIVATE OpenSSL::Crypto Threads::Threads)

add_library(headrace SHARED $<TARGET_OBJECTS:headrace_objects>)
set_target_properties(headrace PROPERTIES PUBLIC_HEADER include/headrace.h)
target_include_directories(headrace PUBLIC $<BUILD_INTERFACE:${CMAKE_CURRENT_SOURCE_DIR}/include>)
target_link_libraries(headrace PRIVATE OpenSSL::Crypto Threads::Threads)
target_link_options(headrace PRIVATE LINKER:-z,nodelete)  # a note's thread may outlast a dlclose
target_link_options(headrace PRIVATE -static-libgcc)  # for the unwinder, by which a close sees a handler
headrace_install(headrace headrace "Hands a simulation's arrays to a Headrace run" "")
