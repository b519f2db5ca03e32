# Bug 8024: a stop that was still waiting overruled a later one

**How it showed.** `stop --train-on-s 600` was waiting, a later `--train-on-s 10` was acknowledged, and the leader died. The run trained on for the ten minutes.

**Who found it.** Independent review and testing.

**Cause.** A waiting `stop` repeated its request to each new leader, from the time when leaders did not hand the terms on.

**Fix.** It repeats it only if it has not seen it on record.

**Cost.** None.

**Test.** `test_a_waiting_stop_tells_a_new_leader_only_what_was_not_on_record` in `tests/cli/test_client.py`.
