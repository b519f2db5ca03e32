# Bug 3039: a closed run's commands acted on its successor

**How it showed.** A new run was begun from the old one's `run.toml` and `secret`, as the guide says. `export old` then wrote the new run's version 55 over version 210, and `stop old` closed the new run. Likewise, `SavedSamples` of a closed copy gave the live original's samples.

**Who found it.** Independent testing.

**Cause.** Both directories have one id, secret and address, and readers believed any leader.

**Fix.** A leader whose pointer has fewer closes than the directory's own is another run's. Readers then go by the disk, and `stop` and `retrain` refuse. `SavedSamples` takes an undoubted close on its own disks before any leader's word.

**What else was considered.** A keeper's lock would show that no keeper runs in this directory, but locks may not hold between machines. The count of closes let through a successor that had itself closed as often, and any successor of a run that had crashed. So readers now compare [the pointers' foundings](bug-7030-sleeper-of-the-old-run.md) too. Two runs that an earlier release began have none, and go by the count alone.

**Cost.** A reader of a live run now also reads each `head.json` in sight.

**Test.** `tests/ledger/test_successor.py`.

**What the first fix broke,** as independent testing found. It read every `head.json` before it asked, so one keeper's hung disk hung `status` and `stop`. Each is now read on a thread, and waited for 2 s at most.

**A twin,** also from independent testing: a follower of the old directory got the successor's weights. It now goes by the disk, and tells the successor nothing of that, which would stop it. Scores, held-out batches and traces make the same check.

**Ended** for earlier releases' runs too: see [the journal](../whose-run-and-whose-save.md).
