# Under Lightning, nobody was rank zero in `setup`

**How it showed.** Independent review and testing. Weights that a module loaded under `rank_zero_only` were never loaded.

**Cause.** No trainer was rank zero until a version named the main one, so that only that one would open a logger.

**Fix.** Every trainer, or each team's first, is rank zero until its first batch. The loggers alone are kept shut meanwhile, and the script's calls to them are made later by the main trainer.
Electing one rank zero for the set-up would not do, since any trainer's weights may become the first. Leaving the loggers open would have a restarted trainer delete the main one's `metrics.csv`.

**Test.** `tests/system/test_frameworks_among_others.py`.

**What the first fix broke,** as independent testing found. An `experiment` that a module kept from its set-up queued its calls for ever. They now pass through once the main trainer is known.
