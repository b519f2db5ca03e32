# Cut, slow and lossy links

Measured on a busy machine, one run each. Real runs had five stagers in network namespaces and a model of 4 MB, under the
observer, with `tbf` for rates and `nft` for losses and cuts. That kernel has no `netem`, so delay was only simulated.

## A version in pieces

A version is decided once two groups' owners hold their slices. If a cut then splits every row, nobody has it whole. After 3 s
the keeper went back to the last commit, though every trainer held the version before. The simulator did it in 1 of 18 cuts
aimed at that stage, and undid 73 versions.

| Option | Verdict |
|---|---|
| Always wait for two whole copies | It slows every round for a rare fault: see [allreduce-speed.md](allreduce-speed.md). Done only after a shunning. |
| Fetch slice by slice | Neither side need have them all |
| Pass the slices through the keeper | A second path for gradients, used almost never |
| Wait for the cut to heal | Training stops for as long as it lasts |
| **Commit what the trainers hold, then go back to that** | No new message. The same cut undoes one version. It also helps if the only holders die. |

## Coming back too soon

Shunned stagers came back after at most 4 s, and each time an attempt had to stall before they went again. But a shunned
stager already probes the cut, by fetching the updates that it misses. Now it stays out while that fails.

| | Before | After |
|---|---|---|
| 18 simulated cuts between halves, 16 s each: share of the usual versions, median (least) | 0.58 (0.35) | 0.91 (0.40) |
| The same: everybody back after healing, median (most), s | 1.5 (3.8) | 0.5 (1.2) |
| The same: longest gap, median (most), s | 1.2 (4.5) | 1.2 (4.9) |
| One real stager at 20 Mbit/s: share of the usual versions | 0.23 | 0.90 |
| The same: longest gap, s | 5.2 | 1.7 |

The simulated figures are from before the rule on keeping pace. With it, 24 other cuts had a median share of 0.77 (least 0.28).
That slow stager's trainer was in no version, before or after: it cannot even receive the updates as fast as they come.

## Transfers that never ended

A checkpoint, snapshot or update had 3 s and a second for each 10 MB, and was then begun again with the same allowance. With the
active keeper at 10 Mbit/s, nothing was committed. Doubling the allowance would also have doubled it after every pause or cut,
so instead a link now counts what it receives, and the allowance runs from the last byte that moved. With every keeper at
20 Mbit/s for 40 s there had been no commit; now there was one every 13 s.

That went too far in two places, each shown by a test. One donor that trickled held up every commit, so once in a commit a donor
that is overdue is changed for another. Where all are slow, that wastes one allowance. And uploads to a slow third keeper never
ended, each holding its checkpoint in memory, so a copy that is no longer needed has the old allowance.

## Heads that were never given time

A new group head had 0.24 s to answer, while patience was at its least, and patience grows only from answers. So when the simulated
delay jumped to 100 ms each way, rows of three or more went from head to head, and one run of three made no version in 30 s.
Now a trial lasts as long as the row had been waited for, up to 2 s. Counting from the row's *latest* answer was tried first:
each stray answer reset it, and stagers were lost in 4 runs of 12. Counting from its earliest, none was. At 200 ms each way, 7
of 12 still lose some.

## The handoff's 902 samples

The suspect was a pessimistic guess in the producer's `Budget`. But that benchmark puts one kind, which gets all the time that
is left, and nothing is carried over from a slow step. On a made-up clock, copies that need 389 and 398 ms drop nothing, also after
one of 800 ms; one that needs 416 drops 960 of 23,360. That run's puts took 1.27 times a plain copy of 250 to 306 ms, so 416 is in reach.

One guess remains: a chunk is not begun if the time that the last one took would pass the deadline. A stall of 210 ms within a chunk
therefore ended a put at 224 ms. That is kept, since a second such stall would otherwise come close to breaking P1.

## What is left

- The sides of a cut are found one stalled attempt at a time, and each attempt shows only the links that it uses.
- Where a gap has two equal ends, the sound one may be shunned first. With 10% loss at one stager that made a gap of 4.9 s.
- An owner whose slices keep trickling in is not shunned, so it sets the pace. `tests/known/admitted/one_bad_link_slows_all_trainers.py` shows it:
  one such node of six leaves 0.13 of the versions, and one that loses 5% of its packets leaves 0.09.
- With 5% loss on every link, slices stall as if cut, and one trainer ended up training alone, before these changes and after.
  The rest were back within 3 s of the loss ending, and no check failed. [slow-networks](slow-networks.md) takes this up.
