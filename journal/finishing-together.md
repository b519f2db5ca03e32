# Making trainers finish together

## The problem

Batches were counted in samples. With ragged samples or slow nodes a round waited for the heaviest batch and then threw it away: a third of the computed bytes in one
run. A trainer's batches shrank only after it had missed twice, by 30% at a time, and grew again until it missed again. The round closed a fixed quarter of the compute
time after the last arrival, whether that was one straggler of 4 or of 512.

## What a batch will cost

| Option | Verdict |
|---|---|
| Shrink on misses, as before | Every correction costs a gradient, and it cannot see that *this* batch is heavy. |
| Time in proportion to bytes | Wrong for a model that pads its samples, and harmful where the cost is fixed: the batch shrinks for nothing. |
| Least squares of time on samples and bytes | Not built. When a node slows down and its batches are cut, small batches take as long as large ones used to, which reads as a fixed cost. |
| **A power law whose exponents are fitted to the change from one batch to the next** | A change of speed moves only the level, which is the median of five batches. One cut shows whether cutting helps; if not, batches are left whole. |

The leader picks one time for all from the trainers' times for a full batch. The best goodput would cut everybody to the fastest trainer's time, also when they differ by 2%
or one is ten times as fast as the rest. So it takes the longest time that is within 3% of the best, and never less than half the median.

## No bias against large samples

Stopping at the first sample that does not fit leaves 8.5% of a batch of 16 empty at a log-normal sigma of 1 (on paper). Skipping it for a smaller one fills the batch, but favours small samples. So a
batch draws half as much again as it has room for, takes what fits, and the rest goes first next time. Everything drawn is used, so the draw alone decides what is trained on. Carried samples go back
into the buffer meanwhile, so that draining, eviction and rollback need not know about them.

## When to close a round

Stagers report how late each gradient was against its prediction, including those that missed. The leader waits while some further wait is expected to use more samples a second,
counting the cost of summing again. Two corrections came from trying it:

- With every miss counted as one gradient, it would not wait at all for one of 16 trainers at a spread of 50 ms in 500. That is break-even on paper, but a trainer that misses also starts
  its next round late. A miss now counts as 1.5.
- A delay with no precedent was first assumed to last as long again. On paper that waits 280 ms for a paused trainer among eight, and the whole compute time for one of two. Now 15% of
  such delays are assumed to be pauses, and the wait is under 100 ms. A round with a late trainer went from 831 ms to 723.

`training.grace_ms` is still the least wait, and a trainer that has just missed is awaited for a quarter of the compute time, so that goodput is not bought by leaving the same one out for ever.

## Results

The first run of `python -m benchmarks uneven --only calm`, on an overloaded machine, gave a share of 0.705 with 2.5% of computed bytes discarded, and batches at 0.89 of the cap where
0.92 is the most that these trainers could take. [uneven.md](uneven.md) has the figures before and after.
