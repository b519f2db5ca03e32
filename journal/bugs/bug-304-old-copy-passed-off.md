# Bug 304: readers answered from one keeper's old copy

**How it showed.** One keeper of three died early, and the run trained on and closed. On that keeper's machine, `export` wrote the early checkpoint and the audit passed, both with exit 0.

**Who found it.** Independent review and testing.

**Cause.** A reader took the newest pointer in sight. But a pointer is sure to be on two disks only.

**Fix.** With two or more directories out of sight, a copy in which the run has not closed is refused, unless the user asks for what is at hand. A closed copy is read, as the guide for separate machines needs,
with a sentence that the others have more if the run was resumed without this keeper: nothing on that machine can tell. `status` never fails, and says `may_be_behind`.

**Cost.** Reading a crashed run on one keeper's machine needs `--at-hand`.

**Test.** `test_the_copy_of_a_keeper_that_dropped_out_is_read_only_on_request` in `tests/ledger/test_reading.py`.

**A closed copy that a resume left out: not fixed.** Three keepers close a run. In one case that is all. In the other, two of them resume it without the third, close it again and exit. The third machine has the same bytes
in both, and nobody answers it in either. So a reader there gives the same answer in both, and one of three things that are promised has to go.

| Give up | |
|---|---|
| Reading a closed run on one keeper's machine | Tried: it takes dropping one condition in `Source.with_records`. The stale export is then refused. So is every sound one on separate machines, which [the guide](../../docs/guides/machines.md) ends with, and the control of the case that first showed this bug fails. Users would pass `--at-hand` always, and so lose the refusal of a copy that has not closed. |
| Resuming without a keeper | A machine that is gone for good would end the run. A replacement with an empty directory leaves the old copy just as stale. |
| That exit 0 means the latest checkpoint | As now: the command says that the others have more if the run was resumed without this keeper. |

A sure answer needs no copying any more: start the keepers, which [now wait for a reader](bug-726-closed-run-could-not-be-read.md).

**Looked at again.** The argument holds, and three other ideas fail by it.

| Idea | Why not |
|---|---|
| The close names one keeper that every resume must have, and only its copy is read alone | The other machines' sound copies are refused, as above, and the run ends for good with that machine. |
| A resume without a keeper waits for some time after the close, and a lone copy is read only within that time | It is sound, but a wait that a user would bear is over before anybody exports. So it is the refusal again, and a slower resume too. |
| The resumed keepers tell the absent machine | Nothing listens there, since its keeper has exited. |

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
