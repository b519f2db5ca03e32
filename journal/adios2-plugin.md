# The ADIOS2 engine plugin

**Problem.** Through [the bridge](bridge.md), a simulation that writes with ADIOS2 or openPMD lost the first promise: a
paused bridge blocked it for 1.6 s, and a killed one could crash it. Both happen inside SST, so no setting helps. An engine
plugin runs in the rank itself, and can use the C client, which waits for no other process.

## What ADIOS2's interface for plugins leaves out

ADIOS2 2.12 gives a plugin only its public API, and does not install its other headers. Four things that unchanged programs
do then go wrong. Each was seen by taking its remedy out again, which fails `tests/plugin`.

| The program | With the interface alone | Remedy, in `clients/adios2/internals.cpp` |
|---|---|---|
| Sets a memory selection, to leave out ghost cells | There is no getter, so the wrong values arrive, in silence | Read it from the variable |
| Is in Fortran, or column-major | There is no getter, so the axes are wrong | Read it from the IO |
| Puts a span | `span.data()` is null, and the program crashes. ADIOS2 also gives all of a variable's spans one object. | Point the span at our memory, and file it under a key of its own |
| Calls `Flush`, or puts a struct | ADIOS2 throws before the plugin is asked | Replace three entries in the table of `PluginEngine`'s virtual functions |
| Calls `PerformDataWrite`, and reuses its array | Nothing happens, so [later values arrive](bugs/bug-401-perform-data-write.md) | Replace that entry with `PerformPuts` |
| Asks `BetweenStepPairs()` | It is always false, so [no step is ended](bugs/bug-402-between-step-pairs.md) | Wrap the entries of `BeginStep`, `EndStep` and the `Put`s, to keep the engine's flag |

| Option | Against |
|---|---|
| Refuse those programs | The first two cannot even be detected |
| Build against ADIOS2's source tree | A site's module and the wheel come without it |
| Borrow spans from ADIOS2's `Inline` engine | By its source, it ignores the index, so `span[i]` would always be the first element |
| **Read ADIOS2's objects by their layout, in one file** | It depends on what ADIOS2 may change in any release |

So the first `Open` tries each use of the layout on objects of the plugin's own, and gives up with a message if one fails.
Only 2.12.1 has been tried: the wheel, and a source build with MPI and Fortran. The layout of builds with Kokkos or GPUs follows
ADIOS2's source, and has not been run. The lasting fix is upstream: two getters, a span that a plugin can point, and `Flush`.

## Gathering counts towards the deadline

A sample has several variables and the step's scalars, and `step` may be written last, so nothing can go to the ring before
`EndStep`. A sync `Put`, which is Python's default, must therefore be copied twice. Had that first copy no bound, a large step would
break the promise before the client saw it. So it stops at half of `deadline_ms`, and the client is told both the time and
which puts are incomplete (`clients/c/src/gathered.h`). It records those as dropped for `deadline`, and reads none of their bytes.
The clock is the process's, since two IOs may have steps open at once. The plugin links the client's objects, so `headrace.h` did not grow.

Deferred blocks under 4 MB are copied at once too. ADIOS2's default engine does that, so a program that reuses a small
array too early works today, and would have given us wrong values.

Two weaknesses remain. When gathering is cut short it is always the step's last blocks that go, so a kind whose last
variable never fits gets nothing. And filling a span with its first value is not cut short, since the program may read it.

## One producer for the process

Closing the producer at `Close` would have ended the run after the first file of a program that opens one for each step, as
openPMD's `%T` does. And two IOs would have been two starts of one rank. So all engines share one producer, which closes in `on_exit`, [after every other handler](bugs/bug-434-step-closed-by-a-destructor.md).
That also tells a failure from an end, which the bridge cannot: a Python `with` block closes its stream either way, but the exit status differs.

A mistake cannot be raised, since the program has no code to catch it. Skipping only the kind or the step would have left data
out with no record. So the plugin prints one line and ends the rank as `aborted`, as the bridge does.

## Blocks, not the global array

The plugin makes no MPI call, because a collective would wait for a slower rank. (ADIOS2 2.12.1 passes a plugin no communicator anyway.)
The price is that tiles depend on the decomposition, and that a value which only rank 0 writes is unknown to the others.
A halo at a seam between blocks would have repeated the block's edge, which looks like data and is not. That is refused, unless
`ghosts` gives the block's outer cells over to the halo.

## openPMD

openPMD-api 0.17.1's wheel has ADIOS2 2.11 linked in, with its symbols hidden and the older interface for plugins. It does
find and load ours, and then fails inside it. So `EngineCreate` looks at who called it, and throws a sentence if that is another
ADIOS2. It is the plugin's only exception: no engine that it could return would be safe.

`make test` therefore lets the wheel write a file, which a small ADIOS2 program writes again through the plugin. The real thing was run
by hand: `tests/plugin/build-openpmd` built 0.17.1 from source against the adios2 wheel, and `test_openpmd.py` passed with the
JSON configuration alone, in the variable-based, group-based and file-based encodings, through a paused and a killed feeder.
With the guide's configuration and the group-based encoding, a small iteration took 0.4 ms both at first and after 600. openPMD-api with MPI was not tried.

Wrong guess: the key that makes openPMD-api accept an unknown engine is `pretend_engine`. Its source calls it `treat_unsupported_engine_like`.

## Blocking

`python -m benchmarks bridge --plugin FILE`, one run each, on 24 cores of a shared machine under a load of 8 to 28. The Python writer
makes a sync step every 0.4 s, for 84 steps. The feeder is paused for 2 s six times, and then is dead for eight steps. Times are raw, in ms.

| A step has | Usual step | Longest in a pause | Longest with no feeder | Longest of all, by the ledger | Samples dropped |
|---|---|---|---|---|---|
| 64 MB | 13 | 62 | 15 | 100 | 36%, as `ring_full` |
| 64 MB, with `reserve_mb` = 768 | 15 | 20 | 17 | 46 | None |
| 256 MB | 63 | 70 | 62 | 401 | 45% as `ring_full`, 1% as `deadline` |
| 1 GB | 165 | 231 | 140 | 402 | 62% as `ring_full`, 11% as `deadline`, 8% as `keep_rate` |
| 64 MB through SST and a paused bridge, with `Discard` | 38 | **1,625** | | | 10 steps of 76, with no kill |

The longest of all fell in none of the timed steps, so probably in the first ones, which meet fresh memory. Without `reserve_mb` a ring holds about three steps,
and a pause lasts five.

In the fault test, with steps of 4 MB, the longest were 9 ms from Python and 13 ms from C++. With openPMD-api itself and small steps, 13 ms.
A step of 4,096 small blocks took 55 ms in Python's `write` and 27 to 36 ms in `EndStep`; three of them with no pause between lost two thirds as `ring_full`.

Also once by hand: a Fortran program on four MPI ranks, with ghost cells, gave all its 120 tiles exact; and the C++ writer ran clean under ASan and UBSan.

## Room in the test against BP5

On a busy machine, one program of 500 had two steps dropped as `ring_full`, which the test does not allow. The test set `ring_mb` to have room for all that is written, but that is only a ceiling:
a ring grows by itself to three steps' worth, and that program writes five at once. With the stager paused, the same two steps go every time, and with `reserve_mb` none does. So each program
that writes more than the smallest ring now reserves it all. The programs and what is asked of them are the same.

## A scalar as a span

A span of one cell that was named as `step` or among `scalars` was passed over, so that an earlier value held, or else was taken as an array. It is now refused with a sentence:
`test_a_scalar_that_is_put_as_a_span_is_refused` in `tests/plugin/test_calls.py`.
