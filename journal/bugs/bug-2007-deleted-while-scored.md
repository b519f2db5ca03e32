# A checkpoint was deleted while a follower scored it

**How it showed.** A validation took as long as ten commits. `report` said True, and `export --best` gave an error of 0.496 where the best score was 0.054.

**Who found it.** Independent review and testing.

**Cause.** The leader did not know what a follower had taken.

**Fix.** A follower of checkpoints asks the leader for news twice a second anyway. It now names the checkpoint that its program got last, those of the last four with no report yet, and the one that waits for the program.
The leader holds those, and the one in its answer, for 120 s. The commit pointer marks them, so the next leader holds them too. A retrain's source is held in the same way, and no longer only for one commit.
A held checkpoint does not count against `checkpoint_history_mb`, or it would push out the best.

**Cost.** Up to six checkpoints beyond that setting for each follower, within the bound of 16. A commit that does not fit still takes one.

**Tests.** `tests/protocol/test_reported_scores.py`.
