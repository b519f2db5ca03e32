# Bug 121: a typo in a keeper's address ended the run for good

**How it showed.** `headrace move` was given a host with a space in it, or a Slurm job `--address '{nodes}-ib0'`. No later move or resume worked.

**Who found it.** A tester from outside.

**Cause.** Any text passed as a host. etcd committed it to its log, and its members crashed on that entry at every start.

**Fix.** A keeper's host must be a name of ASCII letters, digits, `.`, `-` and `_`, or an IP address. Anything else is refused before a file is touched. A run that has such an entry already is not repaired.

**Test.** `test_a_move_that_is_refused_leaves_the_keepers_able_to_start`, in `tests/etcd/test_move.py`.
