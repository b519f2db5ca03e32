# Bug 5030: an evaluation parted a team's random numbers

**How it showed.** With a logger's thread in one teammate, the two halves of a domain were transformed differently from the first evaluation on. The run exited with 0 and a wrong model.

**Who found it.** Independent testing.

**Cause.** Since the fix of bug 5002, each process decided alone whether it could put its generators back.

**Fix.** Teammates that share rows decide together. If any cannot go back, each seeds its generators from their states before the evaluation, so those that were alike stay so.

**Options and wrong guesses.** Letting all go on would part them if only one draws in `evaluate`, as for a plot.

**Cost.** One more exchange for each evaluation.

**Test.** `evaluate_beside_one_trainers_thread` in `tests/team/test_endings.py`.
