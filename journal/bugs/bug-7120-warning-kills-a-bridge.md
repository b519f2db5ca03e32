# A warning killed a bridge, and so its simulation (7120)

**Found by** independent review and testing.

**How it showed.** With `--warn USR1` under Slurm, the bridge died of the warning, and the solver was killed a second into its restart file.

**Cause.** The bridge left SIGUSR1 and SIGUSR2 at their defaults, though it stands where the simulation would.

**Fix.** With `--writer` it outlives both, and a small process passes them on unless the sender has signalled everybody. A handler could not do that, since ADIOS2 holds the interpreter until the next step.

SIGTERM still ends a bridge, because that is how a launcher ends one that is joining, and how a user ends one of several. At a preemption [the task's wrapper](../warned-ranks.md) keeps the solver alive and tells it. A replay has no writer, so it just ends.

**Test.** `test_a_warning_reaches_the_writer_once_and_spares_the_bridge`.

**Cost.** One more idle process for each writer. A signal that is passed on comes 0.5 s later.
