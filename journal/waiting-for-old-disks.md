# Waiting where an old disk cannot be detected

[1007, 1009 and 3010](undetectable-disks.md) each have a twin with the same bytes and no fault. That rules out detecting them, but not waiting in both. Independent review pointed that out. The question is what each wait costs.

| Bug | Wait or refusal | What it costs | Built |
|---|---|---|---|
| 3010 | A reader refuses an unclosed run if a directory is missing, and another was written in another boot | `--at-hand`, after a power cut that also took a keeper's disk | Yes |
| 3010 | The same for a closed run | `--close N` whenever two directories of three were gathered | No |
| 1007 | A note of custody counts for ten minutes, and no longer for a week | `go-on`, if one keeper is gone and another was down for longer. That takes back what [7014](bugs/bug-7014-wait-after-a-reboot.md) had gained. | Yes |
| 1007 | All keepers must be heard unless one has kept running | `go-on` whenever all processes are killed and one node is lost, however quick the restart. The guarantees promise that a restart is enough there. | No |
| 1009 | Every term's mark goes in the ledger, so that a witness is heard however late it wakes | A new record, and a read of the ledger for each such witness. It would warn, and save nothing. | No |

**What is left of 1007.** A machine that goes back with its temporary files still costs commits, if the lagging keeper stopped under ten minutes before, or never stopped. So the loss is narrowed, and not ended.

A cheaper rule was worked through: go on without a keeper only if both others had already found it silent when they last ran. It spares the case of a keeper that was lost earlier, but still waits when all die at once. It was not built.

**Tests.** `test_two_directories_of_a_crashed_run...`, in `tests/ledger/test_old_disks.py`, and `test_custody_is_broken_by_a_boot_by_time...`, in `tests/etcd/test_cold_start.py`.
