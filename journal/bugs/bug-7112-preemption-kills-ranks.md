# 7112: a preemption kills the ranks in the middle of their restart file

**Found** by independent testing. With 60 s of notice, a rank had written 10 of 50 parts when it was killed, 1 s after Slurm's SIGTERM.

**Cause.** A closing waited for the ranks only with `--warn`. A notice, which has warned them already, did not count.

**Fix.** The lifecycle is told whether the time left is a notice, and then gives the ranks the same two fifths of it. [A rank's exit no longer ends the others](../warned-ranks.md).

**Test.** `tests/cli/test_lifecycle.py` and `tests/slurm/test_usual_site.py`.

**Cost.** A simulation that ignores SIGTERM now runs on for two fifths of the notice, so the commit and the save have half of it, and not nine tenths.
