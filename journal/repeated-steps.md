# A repeated step is told

It ends bugs 4012, 4018, 4022 and 2053, and by the same rule 4008, 2041, 4023 and 3042.

**The problem.** A step's number comes twice if a rank has two boxes, and also if the simulation throws the step away and does it again. A further box must be paired, and a thrown-away attempt must not.
The feeder guessed from 16 and then 512 probes of ids, and from a ratio of 1.5 in puts and bytes. The plugin guessed from places, the order of IOs, the digits in their names, and which single values came.
Each guess had been refined three or four times ([4012](bugs/bug-4012-step-done-again.md), [4022](bugs/bug-4022-short-rewind.md)). They still gave false pairs where the second attempt was shed or empty, and lost 12 of 44 sound ones in a writer with a further frame.
No refinement can work: the two programs make the same calls on that rank.

## The libraries

| Option | |
|---|---|
| A put with no `part` begins an attempt | A program with several boxes would quietly keep only its last box's pairs. |
| `declare` demands `parts=` beside `match=` | Nothing is lost, but every program with ids breaks, also those with one put a step, which gain nothing. |
| A part that does not rise begins an attempt | Threads that put their boxes in any order would quietly lose pairs. |
| A call, `rewind()` | A program that forgets it gets false pairs. |
| **A part that comes twice begins an incarnation, and a second put with no part is refused** | Chosen. It is the rule that meshes had for their origins, and uses the same set. |

The rank decides before it sheds or counts anything, so the feeder needs no code at all: it sees a rewind. `feeder/attempts.py` is gone, with a pass over each step's ids.
**Cost:** a program with one put a step, which one day does a step again, meets the refusal then and not as it starts. A paired mesh always did.

## The plugin

Its programs cannot be changed, so the word is a parameter, `repeated_step`.

- **A default of `attempt`, with a line in the log,** was the first plan. It is safe from false pairs, but it leaves 2053 and 4018 as they were: sound pairs lost, with status 0. So the doubtful cases are refused.
  One case needs no word, as in the bridge: the same IO brings the same kind again. A code that writes its last step once more as it ends must not fail for that.
- **Two values were not enough.** Under `part`, a program with two IOs could no longer do a step again, which worked before. `by_io` keeps that, and pairs local blocks by their IO's name, so parts may come in any order or not at all.
- **A number for each IO** would mirror the libraries, but cannot describe a further frame of the same IO.

An attempt now ends for all kinds of the process, since a rank may have nothing of one IO in the second. At first a rewind still did not, so a rare output that came again after one passed for a further attempt, and cost the other kinds a pair. Under `part`, a global block that comes twice is refused.

## The same rule elsewhere

| Guess | Now |
|---|---|
| An array at origin 0 spans its periodic axis (4008) | Whoever gives an `origin` says `whole`. A C declaration always has one. Fortran passes `HEADRACE_UNPLACED` if it has none, so that such programs need no change. |
| A writer with no `step` never goes back | Refused for paired kinds, unless `step` is `@count`. The plan was to refuse it for all, but without pairs the count claims nothing false. It is not `count`, which could be a variable's name. |
| A bridge joins its writer's first stream (2041) | It counts only if it started the writer, or the bridge that did has told it the steps before this very stream. A mark of its own would tell a restart, but not from a new writer after a crash. |
| A stream that is opened again is the same member's (4023) | Refused in an ensemble without `same_member`. The writer is ended, as it would wait for its reader for ever. |
| A member that a driver leaves has finished (4023) | `unknown`, unless `members_finish` is set |
| A plugin's rank that vanishes has died (3042) | `unknown` if it had no file open. The plugin keeps that in the ring's word for its ending. |

A launcher does not fail for the plugin's `unknown`, since it has that program's status. It still does for a bridge's, which it knows by its `Relayed` rows.
**Left:** `status` has no state for a member whose end is unknown, and counts it as failed, though `Ledger.members` has one. A writer that changes its member within one stream shows a bridge nothing.

## Tried from the documents

Each put had values that named its attempt, and what a trainer got was held against those and against the ledger.

| Tried | Result |
|---|---|
| `part` in Python, C and Fortran side by side, with 15% of attempts done again, many broken off, and 5% rewinds. With windows, parts in any order, held-out steps, ensembles, an attached run, shedding, 5,000 puts a step and killed feeders. | No false pair or wrong halo, and no sound pair called `no_target` |
| Each `repeated_step` with one or two IOs, global or local blocks, and one file or one a step; `members_finish`; `_exit` | Right, but for one loss: see below |
| WarpX 26.10 from conda-forge with the guide's parameters; with pairs, two diagnostics or a restart; and through the bridge | The electric field and the electrons' momenta equal those of its own BP5 files, bit for bit. |
| The last release's examples of the plugin, the bridge and Fortran | Each is refused as the changelog says. |

- **`by_io` lost the pairs of local blocks whenever the IOs changed their order:** 36 of 72. A block's position counted on from the step's earlier IOs, and a block that has moved has no target. Now it counts within its own IO.
- **A bridge that refused its writer signalled only the command's own process.** A simulation inside `sh -c` waited for its reader for ever. The bridge now finds the whole tree, as launchers do.
  A process group of its own would have been shorter, but Ctrl-C would then miss the writer, and `mpirun` makes other groups.
- **The test of a crowded mesh that failed once under the sanitizers** stopped only Python's clock. With a deadline of 60 ms, C's twin lost the same step's particles as a slow core would make it. Both clocks now stand still.

**Left:** the step before a repeated one keeps the first attempt as its target. If that broke off, the particles of its missing parts are not `@matched`.
