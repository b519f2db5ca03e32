# Reading the ledger

**Problem.** Every sample needs exactly one fate, with its true reason, from rows that many processes write in no common
order. At 4.6 M samples a second no code may run per sample, and a minute of the benchmark was expected to write about a
million rows, which an audit must get through in seconds.

## Claims in order of strength, not a state machine

A state machine for each range would have to be right for every order of arrival: a stager's page can come before its
feeder's, and a restore or a returning feeder changes what old rows mean. So the fold only sorts facts by lot. A fate is
the first *claim* that covers a ticket, and the order of claims is one short function, which `fate`, `fates` and `totals` share.
The last claim is `unaccounted`, so "dropped" can never be the remainder.

Measured before the design: 100 M identities in roaring bitmaps take 25 MB at random and 2.8 MB in runs of 64, but 160 MB
when sparse. So bitmaps are made for one lot at a time, over its dense tickets, and then thrown away. What is kept is a tuple a row.

One run on a made-up ledger of 1,036,800 rows and receipt spans (38,400 lots, 11.5 M samples), on a busy shared machine:

| Fold | Audit | Totals | Indices of every fate | Peak memory |
|---|---|---|---|---|
| 1.03 s | 0.59 s | 0.13 s | 1.74 s | 169 MB |

Painting an array with one cell a sample was considered and not measured: its cost follows samples, not rows.

## Choices that make it stricter

- A process that signed off and was declared lost afterwards excuses nothing. Otherwise every clean exit that the keeper
  took for a death would turn a leak into a "crash loss".
- At hop 0, "the later row wins" is not enough: a dead feeder's last page can still be in the relay tree when its
  successor's first is filed. A superseded feeder loses whatever the order.
- A run counts as crashed only if no keeper replies for 3 s, so that a pause of 2 s does not read as the loss of everything.

## What went wrong

Fuzzing segments behind a good digest found that `lots()` hid a lot when two of one identity had different sizes, while
`totals()` counted both. Both are listed now, and the audit reports the clash.

## Since then

This reader held the whole ledger in memory. [compaction.md](compaction.md) has the one that replaced it, with the same order of claims.
