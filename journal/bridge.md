# The bridge from SST

**Problem.** Most plasma codes already write through ADIOS2 or openPMD, and will not be changed for us. SST gives their
steps to a reader, but reports nothing that it leaves out, and can block the writer. All figures are from a 32-core
machine under a load of about 50, with adios2 2.12.1 and openPMD-api 0.17.1 (which carries ADIOS2 2.11).

[The engine plugin](adios2-plugin.md) came later, and cannot be blocked. The bridge remains for programs that cannot load it.

## Which library reads openPMD

| | For | Against |
|---|---|---|
| openPMD-api | It knows the standard | Its Python reader gives iterations, which may be any numbers, and not SST's step numbers. A skip cannot be seen. |
| **adios2, with the standard read by us** | Step numbers; one way to open, share and fail for both formats | 130 lines that depend on openPMD-api's layout, so other layouts are refused |

Wrong guess: that `axisLabels` arrived empty through a fault of the adios2 reader. openPMD-api's reader gets `['']` too, and
so does any list of strings from a plain writer. Files keep them, and so does `MarshalMethod=BP`.

## Recording what came, not what did not

The first plan was a record for each gap. But a restarted bridge cannot tell steps that it missed from those that its
predecessor put, and a bridge that is killed writes nothing. So each step that went in gets a `Relayed` row, through the
ring like any other, and the ledger's reader concludes the gaps. The keeper keeps one number for each bridge, for status.

`Discard` throws away the newest step, so a slow bridge loses the stream's *last* steps, and no later step shows the gap.
The writer sends its final number on closing, but no call returns it. Reporting every stream's end as unknown would have
made that report worthless, so `chatter.py` reads the number from SST's verbose output. If a later ADIOS2 rewords the
line, ends become `unread` and the tests fail.

## Sharing

Dealing the writers' blocks to bridges would have made tiles depend on the simulation's decomposition, and cut halos off at
each block's edge. Slabs of whole tiles along the first axis, with the halo fetched from the stream, give the same samples
for any numbers of writers and bridges. The price: no more bridges are busy than there are rows of tiles.

The wheels have no MPI, so in the tests one process puts several blocks. Once, by hand, a C++ program on four MPI ranks
(ADIOS2 built from source) fed three bridges. Global and local arrays came exact, row-major and column-major, and with
`MarshalMethod=BP`. With `FFS` one bridge crashed inside ADIOS2. With `BP`, ADIOS2 could not parse the stream of the tests' writer.

## Blocking

`python -m benchmarks bridge`, one run each. The writer's longest step in each of six 2 s pauses of the bridge, in ms:

| Pause begins after the step, ms | 0 | 5 | 10 | 20 | 40 | 80 | Usual step |
|---|---|---|---|---|---|---|---|
| `Block`, limit 2 | 1,316 | 1,637 | 1,626 | 1,613 | 1,375 | 1,294 | 46 |
| No limit | 89 | 1,643 | 1,640 | 1,622 | 68 | 59 | 49 |
| **`Discard`, limit 2** | 51 | 1,643 | 1,631 | 1,620 | 57 | 97 | 44 |
| The same, with the reader preloading | 1,665 | 1,629 | 1,622 | 1,627 | 1,627 | 1,626 | 98 |

So the bridge turns preloading off, and lets go of a step before it puts it. No setting that we tried protects a writer from
a pause in mid-transfer. In the last run a pause fell inside a `put`, which the ledger then showed as 2,006 ms.

## What else went wrong

- **Twins.** SST names a process by its pid plus the time ([sst-peer](sst-peer.md)), and bridges start together. Two readers
  made to coincide hung the writer in two tries of two. With a lock on that number in the contact file, none of two did.
- **`BeginStep` with a timeout of 1 s never returned** from a stopped writer. `silence_s` is an alarm instead.
- **`import adios2` imports PyTorch** if it is installed. The bridge hides it.
- The bindings fail on `long double` attributes, which is how openPMD-api's Python writes `position`. Those are read [through its C bindings](bugs/bug-417-long-double-attributes.md).

## Pauses under each of the writer's settings

`python -m benchmarks bridge` pauses a bridge for 2 s, six times, under a writer of 64 MB every 0.4 s. In one run at commit c02ffbe:

| The writer | Its usual step | Its longest step in a pause | Pauses that stalled it | Steps skipped, of 76 |
|---|---|---|---|---|
| `Discard`, `QueueLimit = 2` | 40 ms | 1,623 ms | 3 of 6 | 9 |
| `Block`, `QueueLimit = 2` | 37 ms | 1,624 ms | 6 of 6 | 0 |
| No `QueueLimit`, which is the default | 34 ms | 1,622 ms | 2 of 6 | 0 |

Those stalls lasted until the pause ended. The bridge's own longest `put` was 7 ms, but for one that a pause fell into. So give bridges cores of their own.
