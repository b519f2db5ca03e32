# Bug 4023: through the plugin, all of a driver's members counted as its first

**How it showed.** One process set `HEADRACE_MEMBER` for four members in turn. Of 156 samples, 116 named the wrong member, 40 were a held-out member's, and pairs crossed from one to the next.

**Who found it.** Independent testing.

**Cause.** The plugin opened one producer for the process, and never read the variable again.

**Fix.** Each `Open` reads it, and `HEADRACE_RUN`. If either has changed, the rank finishes and all that the plugin knew of it is forgotten. To write to an earlier member's file after that is a mistake.

**Options.** A refusal was simpler, but the guide to ensembles promises this loop.

**What is left.** The plugin cannot see that a member raised and its driver went on, so that member is `finished`. A bridge is another process, and never sees a writer's variables.

**Test.** `test_a_driver_runs_one_member_after_another_in_one_process`.

**Why that stays.** A member whose exception is caught makes the same calls into ADIOS2 as one that ends well, since a `with` block or a destructor closes its files either way, and the process's status is 0. And SST carries nothing of a writer's environment: a stream that is opened again for the next member is the same as one for the next phase. In both cases the program would have to say more than it does, which is a new interface and no fix.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
