# A replay only reads steps

## The problem

Independent testing found 15 bugs in `headrace replay` and the plugin, eight of which gave wrong samples with status 0. Most had one of two causes.

- **Replay was a partial copy of the bridge.** `AsProducer` took over from `Intake` as soon as a kind had one more key, and knew no windows, units or blocks. Rewinds, and the share of each rank, were worked out a second way.
- **The libraries answer for what is not there,** with zeros, old memory, `None` or a wait. Only one of the ways to read asked first.

## One pipeline

A format is now a function from a path to frames, in the order written. `bridge/pipeline.py` does the rest, for a bridge and a replay alike, and `Intake` has the further keys.
`tests/plugin/test_twins.py` sends one table through the plugin, the bridge and a replay, and compares schemas and bytes.

One difference is left on purpose, as `Frame.is_stream`: bare arrays get no attributes and no `@position` of rows, since the live `Producer` gave none.
A step that comes again is told to a kind with a domain by `part`, since its boxes are joined by the rank's own rewinds and not by a layout.

## Who reads openPMD

| Option | What happened | Verdict |
|---|---|---|
| openPMD-api, `read_only`, as before | In BP it gives a variable's first step with an attribute's last, and BP4 another step's shape. In HDF5 it calls every cell written, skips records that it cannot parse, and finds no mesh of Smilei's. | Only for JSON and TOML |
| openPMD-api, `read_linear` | Of 0, 10, 20, 10, 20, 30 it gave 0, 10, 20 and the second attempt's 30, in both encodings and both engines. So it would pair across the restart. On a BP4 file that was cut short it did not return. | No |
| The bridge's `Step` alone, for BP | Right, but PyPI's adios2 has no blosc, which WarpX's users often choose, and which was read before | Not alone |
| **`Step`, with openPMD-api for the values of compressed arrays** | ADIOS2 misses the operator only after it has read the bytes, so that error shows that they are there | Chosen |
| **h5py for HDF5** | The file has the stream's paths already, and the one check applies | Chosen |

The cost: an iteration that is both compressed and written twice into one file is refused, unless adios2 has the operator. In the variable-based encoding it was read before.

**A wrong guess:** that an iteration's own file has one ADIOS2 step. With `preferred_flush_target = new_step`, or if it is opened again, it has several, and the first form refused those. `PiecedStep` now joins them, unless an array comes twice.
BP4 also gives a list of one number as that number, which made a 1D mesh's attributes differ from the other formats'.

## A BP file that is cut short

Six steps, in BP4 and BP5, with each part cut to three quarters:

| | `data.0` | `md.0` | `md.idx` |
|---|---|---|---|
| The transport parameter `FailOnEOF` | Still waits | | |
| **The transport `stdio`** (or `fstream`) | An error at once | BP4: no step and no error. BP5: an error, given `OpenTimeoutSecs`. | BP5: 3 of 6 steps and no error. BP4: an overflow. |

So the data go through `stdio`, and `replay/bp_index.py` compares the index with the sizes of the metadata. A watchdog was not built: it cannot tell a slow disk from a cut file, and would miss the silent cases.
A killed writer's file is still marked as open, and the steps that its index lists are read. Bytes that are changed, and not missing, are not looked for.

## One check for HDF5

Every read goes through `CheckedDataset` in `replay/holes.py`. It judges a whole dataset before its first read, so a run no longer trains on some steps and then stops at the hole.
A missing chunk was let pass before if its step had another, as "sparse on purpose". That is also just how a refined level or a dead rank looks, so it is refused now.

**What cannot be known (K12).** Within a chunk, in a dataset with no chunks, or in one that was allocated at once as parallel HDF5 does, an unwritten cell is a zero like any other. Three signs are used there: a fill value, last steps that are zero in all fields, and any zero in a mesh that is named as a refined level.
A step that one rank of several did not write in such a dataset still reads as zeros. NaN as a fill value passes: it is no wrong number, and masks are made of it.

## Real files

A digest of all values and attributes, by the code before and after:

| Files | Before | After |
|---|---|---|
| WarpX 26.10 in 11 forms (HDF5, JSON, BP4, BP5; by file, group and variable; blosc), fields and particles | All equal | The same |
| The same, with a moving window and a species that begins empty | Variable-based BP4 refused | All equal |
| The same, a refined level | Both HDF5 forms accepted | All refused |
| WarpX's back-transformed output, in HDF5, BP4 and BP5 | Equal | The same |
| FBPIC, run for five steps | Fields read, particles refused | The same fields, and 1,024 particles a step |
| Smilei's own `Fields0.h5` | Refused | Read |
| Three of the openPMD project's examples | Read | The same |

All were written by one rank. Each took under a second either way, so they say nothing of speed.

## The leads

| Lead | Now |
|---|---|
| openPMD-api skips records, and big-endian data; `.hdf5` as a suffix | Read through h5py |
| A restart's two folders | Files of one name whose steps do not overlap are one series |
| An index of more links than open files; a master file behind a symbolic link; external storage; `%b` in a source | Read, and checked |
| A filter that HDF5 lacks; BP3 | Still not read, but the sentence names the cause or the cure |
| A series of scalars was read whole for each step | Only its place is read |
| `{rank}` counts through all members in a bridge, and within a named member here | Left: each is as its guide says |
| openPMD's particles in tiles | Not in a replay. That would be a feature. |
| A replay that a stop cuts short is `finished` | Left, and not looked into |
| A column-major joined array in BP5 | ADIOS2's own shape is wrong |
