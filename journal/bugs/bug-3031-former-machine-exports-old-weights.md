# Bug 3031: a keeper's former machine exported old weights

**How it showed.** A keeper's directory was copied to its new machine, and moved there. The run went on to version 475. On the former machine, which had the new `run.toml`, `export` wrote version 127 with no warning.

**Who found it.** Independent review and testing.

**Cause.** Readers knew a copy that a move had left behind only by a mark, which lies only where `move` ran.

**Fix.** A directory whose `identity.json` names other hosts than `run.toml` is such a copy too. And `may_be_behind` in `status` is now true wherever `export` refuses for that reason.

**What failed.** At first any other address counted. That also refused a run whose port had only been edited so as to read it, as `tests/stored` does.

**Cost.** None.

**Test.** `test_directories_that_were_written_for_other_hosts_were_left_behind_by_a_move`, in `tests/ledger/test_old_disks.py`.

**A move of only the ports** still left a copy that passed. Nothing on that side told it from an edit, so a move now writes `was_moved` in `run.toml`, and then any other address counts.
See `test_a_move_that_changes_only_ports_leaves_a_copy_behind_too`.
