# Bug 2148: the team tests' stop undid a team that was slow to evaluate

The fault was the tests'. The product did what `stop` documents, and is unchanged.

**How it showed.** Once, in the whole test suite at a load of 100, in `test_a_launcher_restarts_and_retrains_a_team_as_one_and_torchrun_resumes_it`. The only team held version 18 as `stop(patience_s=0.5)` ended the drain. The leader went back to 13 after 9.3 s, and the team's loop raised.

**Cause.** A `patience_s` is also the deadline for a busy trainer. The tests passed one only to have a short drain. From that run's ledger, its metrics and etcd's log, in seconds from the end of the drain:

| When | What |
|---|---|
| -0.1 | Version 18 is decided. The team begins a gradient, and asks for a held-out batch, as `evaluate_every` is 3. |
| by 0.2 | The digest of 18 goes on record. A request to save can only queue behind that batch. |
| about 1.3 | The gradient is submitted, after 1.06 s. The team is not heard again before the restore. |
| 9.3 | The restore: `lost_after_s`, 5 s, until the team counts as absent, and then 3 s with no replica. Past the deadline, an absent trainer is not awaited. |
| 9.5 | The team's `step` returns. Its score for 18 is only in the ledger's last segment. |

That the team spent those 8 s in `evaluate` is inferred from the score, since nobody has its stacks. Earlier evaluations of that run held it up for 1.3 to 2.3 s.
They were so slow because a launcher gives each trainer several threads, and those wait for each other on crowded cores. With no Headrace, at a load of 100, the model's 16 forward passes took 3.2 to 5.6 s on four threads, and 3 to 15 ms on one.

**Wrong guesses.**

- *The vote was stuck, since the ledger has no digest for 18.* The commit pointer had it. The ledger gets a digest only from the next update or from a commit.
- *The team was waiting for something, since it answered just as the run closed.* Nothing between a gradient and its score waits for the stager, so that is taken to be chance.
- *The retrain left something behind.* 37 stops with no retrain had passed, but those teams were forked by the tests, with one thread each. With no retrain, a team that sleeps for 1.8 s in the gradient and 10 s in the evaluation of version 18 gives the same log and the same ledger: a restore after 9.7 s. With 1 s in the evaluation, 18 is committed.

**Fix.** The team tests end with a plain stop, whose drain they shorten to 0.5 s. It waits for a busy trainer, and the assertions are the same.

**Not changed.** A trainer could give a sign of life between the batches of an evaluation. But `evaluate` is the script's code, and would then hold up a stop with a deadline for any time.
Other tests of real processes also pass a `patience_s`, most of them to test that deadline. They would be undone in the same way if all their trainers were silent for 8 s.

**Test.** `test_a_plain_stop_waits_for_the_only_team_to_end_its_evaluation`, in `tests/team/test_faults.py`, pauses a teammate in `evaluate` until `status` says that the run waits for it. With the old ending it fails as that run did.
