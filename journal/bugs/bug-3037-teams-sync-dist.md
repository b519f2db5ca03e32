# Bug 3037: in a team's validation, `sync_dist=True` saw one trainer

**How it showed.** Two teammates shared a validation, with errors of 1 and 9. `sync_dist=True` and `all_gather` gave 1.

**Who found it.** Independent testing.

**Cause.** The team's strategy inherited a lone trainer's `reduce` and `all_gather`. Only TorchMetrics had been made to act within the team.

**Fix.** Outside training, both are those of Lightning's DDP strategy.

**Cost.** Every teammate must make those calls, as under DDP.

**Test.** The validation in `tests/team/fit.py`, which the teams' Lightning tests run.
