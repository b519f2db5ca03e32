# Bug 802: a loop that fetched ahead cut its peers' batches to 2 samples

**How it showed.** With six trainers of one speed, three of which fetched between `backward` and `step`, the other three got runs of batches of 2, having asked for 32.
In simulator seed 3122400 the shrunken intake then made a light load pass for an overload.

**Who found it.** Independent review and testing. The seed first failed in the check from outside.

**Cause.** When such a loop had to wait for its next batch, `ReplicaMachine` started the gradient's clock again after the wait. So it reported microseconds,
and the leader cut everybody's batches to match.

**Fix.** The time before each wait is kept, and only the wait is left out. The stager is told of it too, so it expects the gradient at once.

**Cost.** None.

**Test.** `tests/protocol/test_fetching_ahead.py`. Seed 3122400 is in `tests/simulator/test_seeds.py`, though other changes had already moved its events so that it passed.
