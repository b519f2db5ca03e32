# Bug 307, K6 and K7: a start that met no feeder was in no record and no range

**How it showed.** After a resume, a rank put ten steps and ended before its node's feeder was up. The closed ledger had neither those puts nor an open range, and the audit passed.
The same went for a known rank on a node with no living feeder (K6), and for a start during the close, a rank beyond those declared, and a ring of another version (K7).

**Who found it.** The project's own developers, by simulator seeds 2050021, 2050264 and 2050429; and the check from outside.

**Cause.** The keepers hear exactly the same whether or not such a rank ran. The simulator's check excused these puts (W1).

**Fix.** The rank leaves the sign, since nobody else can. One whose first offer fails, or that is beyond those declared, appends a line to its node's notes (`ring/notes.py`, and the same in C).
The node's next feeder files each as `Started`, and a reader of an ended run reads the notes too. A start that nothing else names gives its rank a range. A feeder shuts its socket as it signs off,
so later ranks leave notes. It writes `Started` itself for a ring of another version, or one that it had no descriptor for. A rank that runs on past the close has the range as well, since it may rewind.

A range after every resume would have been simpler. But it would put ranges in runs with no fault, and do nothing for a run's first start.

**What no fix can cover.** A node that never reaches a keeper and shares no disk with the reader, if its ranks are known from elsewhere. The reader then has the same bytes as for a run with no fault,
which is promised no range. So it is if the note cannot be written, or is lost with the node's power before any feeder has run there. A stream that no bridge read has no puts; a declared bridge that never ran has a range.

**Cost.** A rank that finds no feeder makes one unsynced append as it opens, on the file system from which it has just read `run.toml`. That counts towards its first step, and a file system that stalls writes
would stall it. A rank with a feeder writes nothing. The notes take 25 bytes a start, up to 1 MiB a node. The ledger has a new row, which older readers cannot read; older runs are read as before.

**Test.** `tests/protocol/test_start_with_no_feeder.py`, `tests/producer/test_unheard_starts.py` (both libraries), `tests/ledger/test_unheard.py`, and the three seeds in `tests/simulator/test_seeds.py`. The simulator's excuse is gone.

**Tried by a second tester.** A run of ef7119d, with archives, was read and resumed, beside a full file of notes and a rank of the old version. No fate changed, and the rank had its range.
The simulator's check for needless ranges had come to excuse ranks that run past their records, even in a calm run whose ranks all finish. There it allows none again.
