# Bug 416: in Fortran, a field of a function's result sent freed memory

**How it showed.** `headrace_field("e", energies())` compiled, and the trainer got what the allocator had left there. So did a field of a `matmul` that was stored for a later statement. Trying other
things that have no variable showed that a single number's expression, as in `headrace_field("t", step*dt)`, sent a dead part of the stack under `-O2`.

**Who found it.** Independent review and testing. The project's own developers found the single number.

**Cause.** The cure of [bug 410](bug-410-fortran-components.md). gfortran 12 passes `particles%x` rightly only to a `target` argument, which takes any expression.
An allocatable result's descriptor is a variable's, bit for bit. The caller frees it once the field is made.

**Fix.** That `free` is the only difference, so the module looks for it (`clients/fortran/freed.c`). A thread watches the arrays of its latest 16 fields until its next put, and
a field whose array was freed is refused, with a sentence that says to write `(f())`. So is one whose array the program itself deallocated in that time.
The calls come by `--wrap=free`, which CMake and pkg-config add, with any allocator; and for a program that is linked by hand, by a `free` that the library exports.
Both pass every call on. A single number on the stack is copied as its field is made.

**What else was considered.**

| Way | Why not |
|---|---|
| A pointer argument, which refuses a result when compiling | `particles%x` then has the address of `particles`, and would have to be refused |
| One specific procedure for variables, and one for results | They are ambiguous, unless one takes a pointer and the other an allocatable; then none is left for components |
| Copy every array that could be a result | That is every contiguous array: twice the memory, outside the deadline, and old values in a field that is made once |
| Compare the first bytes at the put | A field that is made once changes too, and a second result may fill the same memory |
| Clear the address in the caller's descriptor | Nothing then says whether the array is ours to free |

**Cost.** With gfortran, each `free` in the process passes through the library, and is compared with up to 16 addresses between a field and its put.
That is a few nanoseconds. A field of a single number on the stack is refused if the number has changed by the time of a put.
The library keeps 32 bytes for each address at which a watched array was freed. Loaded by `dlopen`, it takes 300 of the 1,700 or so bytes that glibc spares for static thread-local data.

**What is left.** A program that is linked by hand without `--wrap=free`, and whose `free` comes from another allocator ahead of this library, is not seen.
Nor is a library that is linked so and loaded by `dlopen`, as f2py's are.
Nor is a result that outlives the making of 16 later fields, as when 17 are arguments of one function of the user's.
And when optimizing, gfortran puts a `matmul` of fixed size in a variable of its own on the stack, which ends with the statement and is never freed. A field of that,
if it is stored for a later statement, may read other values. It cannot be told from a field of the program's own local array, which must be read at the put.

**Test.** `test_a_fortran_function_result_is_refused_and_an_expression_arrives` in `tests/clients/test_programs.py`.

**Tried by a second tester.** Passing `free` on did no harm with jemalloc, tcmalloc, the address and leak sanitizers, gold, MPI's libraries, 64 threads, `dlopen`, or any order of linking that was tried.
But three kinds of sound put were refused, which stops a program that gives no `stat`:

- An empty temporary, such as `particles%x` on a rank with no particles, was watched and then freed. Empty arrays are no longer watched.
- Only 1,024 freed fields were remembered, and a lasting field that was made among the forgotten ones was taken for freed. Frees are now remembered by address, and none is forgotten.
- A field of a single variable was refused in its second step. One that lies below the stack (in a module, saved or allocated) is again read at the put. One on the stack cannot be told
  from an expression, so it is taken for as long as it has not changed.

`test_no_sound_fortran_field_is_taken_for_a_freed_or_stale_one` shows them.

**The earlier value of a local number.** That rule at first spared a field's first step, so that expressions would pass. A variable that changed between the making of its field and
that step then sent its earlier value: a wrong answer that this fix had brought in. Every put now compares. The cost is that `headrace_field("t", step*dt)` is refused when the compiler
has used its place again, as `-O2` often does. The refusal names `headrace_scalar`, which takes any expression. The two cannot be told apart: both are a changed word in the caller's frame, behind
the same descriptor. The same test shows it. The test of expressions now takes that refusal too, and then wants the same values through `headrace_scalar`.

**That refusal, tried by a second tester.** Under `-O2` it met all seven ordinary ways to put an expression that were tried, so a program that worked under `-O1` lost every put.
CMake and pkg-config now add `-fstack-reuse=none`, with which an expression keeps its place, and all seven arrive. That costs larger stack frames in the files that use the module.
A program that is compiled without the option is refused as before. The test of expressions again takes no refusal, except in such a program.

## A result whose place is used again

**Fix.** Two more signs now void a watched field, and neither needs the call to `free`.

- A later field is made at the same address, and the earlier one's values are no longer there. That is what a `matmul` in a loop does. A digest tells: of the whole array on the stack, and of the first 4 KB elsewhere.
- Where the process's `free` is not this library's, the put asks whether the array's page is still mapped, and for up to 1 MB, whether `malloc` gives that address out again. Neither can be so of a live array.

**What else was considered.** `-finline-matmul-limit=0` would take away the compiler's variable, but slows every small product in the simulation.
To refuse any array on the stack that has changed since its field was made, as for single numbers, would refuse each local array whose field is made once.

**Cost.** Making a field reads up to 4 KB of its array, or 64 KB on the stack. A field that is made once is refused if its array changes and gets a second field, both before the next put.
With another allocator or under `dlopen`, a put makes up to 16 calls each of `mincore` and `malloc`.

**Test.** `test_a_fortran_result_whose_place_is_used_again_is_refused` in `tests/clients/test_programs.py`.

**What is still left.** A place that something other than a field takes over: a fixed-size `matmul` whose field is returned from the procedure that made it, or is stored in a program compiled without `-fstack-reuse=none`;
and, without `--wrap=free`, a result whose memory the allocator does not give out next. Each looks like a live array that the program has changed, and must be read at the put.

**The digest, tried by a second tester.** It crashed a thread whose array had shrunk in place since a field that was never put: the heap's large arrays lie above a thread's stack, were taken to be on it, and were read at their old size.
The stack's top is now asked for. It also refused a lasting field of an allocated array that was filled and then given a second field. An array on the heap cannot go unseen where the process's `free` is this library's,
so it is now spared there. One on the stack or in static memory is still refused in that case, since it may be a `matmul`'s. `test_fortran_fields_may_share_an_allocated_array_in_any_thread` shows both.

**Ended.** Arrays are now arguments of the put itself, so no field outlives its array: see [the ways in](../ways-in-without-guesses.md).
