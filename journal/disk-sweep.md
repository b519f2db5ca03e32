# The sweep of damaged disks

`python -m benchmarks disks` trains a closed run and a crashed one, with one keeper and with three. It takes 14 kinds of file in a keeper's directory, the whole directory among them, and 4 beside it.
Each gets a flipped bit, a torn end, a cut, deletion, an old copy, a foreign copy, and a full disk that lacks it. A foreign copy is another keeper's or, for a lone keeper, another run's. That makes 480 cases.

The keepers start in a random order, up to 7 s apart. The run must go on from the last commit's bytes, and in a tenth of the cases a trainer must load exactly that state. Then it is closed, and the directory of each keeper
that exits with 0 is audited alone. Only a lone keeper, or keepers whose one `run.toml` or secret is damaged, may stop instead: with a reason, and with every good file still there.
`python -m benchmarks check` runs all of it, and `tests/benchmarks/test_disks.py` five cases, one of which shows that it can fail.

## What it found

| Pass, with seed 1, on 4 busy cores | Cases | Went on | Stopped, with a reason | Failed |
|---|---|---|---|---|
| Before the mends below; ended early | 284 | 201 | 67 | 16 |
| With the first four | 480 | 368 | 108 | 4 |

No case lost a commit of three keepers, or destroyed a good file.

| Cases | Cause | Mend |
|---|---|---|
| 3 | A process reached only the first of two runs with one secret | [Bug 305](bugs/bug-305-another-runs-model.md) |
| 2 | A full disk that lacked a certificate ended its keeper | [Bug 115](bugs/bug-115-full-disk-leaves-holes.md) |
| 1 | A lone keeper went on from another run's etcd database | [Bug 305](bugs/bug-305-another-runs-model.md) |
| 1 | A lone keeper whose log was cut short waited in silence | [Bug 111](bugs/bug-111-torn-etcd-log.md) |
| 3, second pass | So did one whose disk was full as it began | [Bug 115](bugs/bug-115-full-disk-leaves-holes.md) |
| 4 | The machine ran out of threads, as each open ledger had four for every core | DuckDB's second pool is bounded |
| 3 | The sweep took compacted segments for destroyed | It now asks whether a whole archive on that disk has replaced them |
| 2, and 1 in the second pass | No trainer had loaded within the sweep's 60 s | See below |

In the first pass the sweep gave the stager a new node's name, so the leader waited for the old node too. It now has the old name. The second pass's case ran while other tests had the same cores:
the leader began the restore 3 s before the limit. Every case with a trainer was about twice as slow then. The limit is unchanged.

## What it leaves out

A copy is never [known to be current](bugs/bug-102-old-disk-outvotes.md), so each case is like a start after a reboot. Only one thing is damaged at a time, and only while the keepers are down. `headrace move` is not swept.
The full disk is a tmpfs, and gains room as its keeper deletes what has been compacted.

By hand, closed and crashed runs from before the checksums, with one keeper and with three, were resumed and passed their audits.
After the last mend the four failures of the second pass were tried once more, with eight other cases, seven of them with five keepers. None failed. The whole sweep has not been run since.
