# N80: filling a span heeded no deadline

**How it showed.** A span of 512 MB with a first value took many times the deadline.

**Who found it.** The project's own documents.

**Cause.** The program may read it, so all of it was filled at once.

**Fix.** Past the deadline, the rest is mapped privately from a small file of that value.

**A regression, found by a tester.** The buffer came from `new`, and went back with the file still mapped over it. jemalloc took those pages for zeros, so the program's own `calloc` returned 163 million sevens. Large buffers are now the plugin's own mappings.

**Cost.** The work is not gone: the program pays a fault for each such page that it writes, as for any fresh memory.

**Test.** `test_a_span_that_there_is_no_time_to_fill_has_its_first_value_all_the_same`.
