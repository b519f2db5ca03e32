# Bug 7010: held-out members ran first in every job

**How it showed.** With time for one and a half members a job, the held-out member finished three times, and no other did.

**Who found it.** Independent review and testing.

**Cause.** Each launch ran them again, by a rule from before their samples were saved at a close.

**Fix.** They are run again only if those samples were not carried over, and then after one member that is still to do.

**The first fix** took the ledger's word for the save. A tester purged the files, and nothing was evaluated. The launcher now looks for them.

**Cost.** With `carry_over_mb = 0`, a later job's held-out loss may begin one member later.

**Test.** `test_a_finished_held_out_member_keeps_no_other_waiting` in `tests/cli/test_ensembles.py`.
