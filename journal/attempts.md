# An attempt has one ordered name

## The problem

An incarnation is a random number, so "all that came before" was a list: 20 bytes for each rank, start and call. 128 ranks in their 24th start ended a run with 300 calls ([7102](bugs/bug-7102-orders-fill-etcd.md)).
The leader needed a table of starts to make that list, a call missed any start that the table lacked, and each look-up walked the list ([2110](bugs/bug-2110-calls-keep-a-stager-busy.md)).

## The name

An attempt is `(start, opening, rewinds)`: `HEADRACE_START`, the time of day at which its `Producer` was opened, and that one's rewinds. Different numbers decide. Only where they are equal or missing do the times.
An order is a range of steps, a bitmap of ranks, and the attempt before which they were put. These were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Pack it into the incarnation's 62 bits | Every block and label would have it for nothing, which made it the first plan. But the incarnation must also be unique when a number is used again, or 32 processes all call themselves rank 0. A start, a clock, a count and enough random bits do not fit. |
| The incarnation is the time of day | Ranks' names differ, so their orders cannot be merged exactly. And a wrong clock would spoil runs that launchers number. |
| A seventh field of `PutId` | Nothing could lose it on the way, but it would be in every row of the ledger. |
| The leader numbers each start as it hears of it | A feeder could send no block until the leader had answered, and a start that is heard of late would get too high a number. That was the fault of the old table. |
| **A field of its own in blocks, labels and `RankOpened`** | Chosen. The rank stores two more words in its ring's header, and the feeder does the rest, for all three languages. |

A sample of format 8 has no attempt, and precedes all. Where the command must tell such samples apart it still lists incarnations, and old orders and old calls are read as they were (`former_calls.py`).

## One order for all ranks

Ranks open at different times, so a shared order has a window of openings. It is exact only if none of its ranks opened twice within the window.
A window of a fixed length was the first idea, and is wrong for ranks that restart alone. Instead the leader keeps, for each of the last 16 numbers, the time since which no rank has opened twice (`openings.py`). Calls from before that time get an order each.
An order that says less than a later one gives way to it, and one that ends at the same step keeps only its earlier steps. Without that, a solver that forgets "from here on" at each rejection would have made every look-up walk all its orders.

With 32,768 ranks and 1,000 starts, each with a call, the book has 1,000 orders and under 100 kB, with numbers or without. The test that shows it takes 1.6 s, with 32,768 openings and calls entered one by one.
Seventy-five random histories of four ranks agree with a plain list of puts, and twenty more go through the real buffers and files, with retrains, restores and resumes (`tests/histories/test_forgetting.py`).

## What it costs, and what is left

- **An order now speaks of the future too.** A later start with no number and a clock that is behind precedes it, and its puts of those steps are dropped as `forgotten`.
  At first so were those of any later start with a lower number: by hand after a launcher, or in another simulation that the run attaches to. Letting a great difference of clocks overrule the numbers would have spoilt numbered runs on nodes whose clocks are an hour out.
  Now it takes two signs: the lower number is heard of later, and its clock says so too. The run then goes by the time of day (`numbering.py`). What that start puts of those steps before the stagers have heard is still dropped.
  That also disarms the notes of an earlier run at the same path, which `init` removes besides.
  The leader sees when a rank's later opening has an earlier time, and calls its `forget` unsure. The command trusts no time that contradicts the ledger's order, and then lists incarnations.
- **Orders are never retired,** since a reservoir may keep any step for ever. Beyond 2 MB, about 30,000 calls for different steps, a call that needs a new order is reported as unsure.
- **A rank that only an earlier start had** makes no call, so its steps stay unsure until the command is given.

## Boxes

Boxes of different ranks must agree on a name with no word between them, and times of opening differ. So a kind's history keeps a name of its own: see [4101](bugs/bug-4101-second-producer-joins-two-attempts.md) and [4102](bugs/bug-4102-refused-put-splits-the-ranks.md).
