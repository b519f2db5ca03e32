# Open ranges for starts that nobody heard of

The rule below has since been replaced: a lost feeder now puts every rank in doubt ([bug 309](bugs/bug-309-second-process-of-a-rank.md)), and a rank that finds no feeder leaves a note
([bug 307](bugs/bug-307-start-after-a-resume.md)). [ledger.md](../docs/ledger.md#open-ranges) has the present rules.

## The problem

P1 allows records that never left their node, if they are reported as an open range. Ours were keyed by incarnation, so they
covered only incarnations that the ledger knew. In [chaos seed 305](outside-checks.md#seed-305-failed) two ranks restarted, put 426
samples and were killed within a second, with their feeder. Nothing named those incarnations, and the ranges of the ones before began
eight steps later, since the ranks had gone back to a restart file.

The simulator had produced this all along, and its check excused it: it asked for a range only where the ledger knew the incarnation.

## The options

| | |
|---|---|
| Make `Producer()` wait until its start is on record | Breaks the 500 ms, whenever the keepers are away. Not built. |
| Have each rank note its start on disk | A file system can block for longer than 500 ms too. Not built. |
| Give every rank a range for unknown incarnations, always | True, and useless: a run with no fault would look like a crashed one. |
| Give one to every rank when any feeder is lost | One dead node of 4,096 would put 32,768 ranks in doubt. |
| **Give one to the ranks that could have started while the ledger was blind to a node** | Chosen: `ledger/fates.py` |

The ledger is blind to a node from its feeder's last page until that feeder is found gone. Segments are counted for this, since
nodes share no clock. A rank is cleared by an incarnation that ran on both sides of that spell: so a feeder that dies
alone casts no doubt, and neither does a node's death on ranks that ran on elsewhere.

At first a rank that had finished its only incarnation was not suspected of moving in with other ranks, so that a node that died during
the drain would not put all in doubt. That was a wrong trade: an outside check did just that, and broke P1 in 4 trials of 12. The
exception is gone, and with it a third of the module. A needless range costs a line in a report; a missing one is a false account.

The second mistake was to take a row's place in the ledger for the time of what it tells. A paused feeder reported its rank's end
late, which cleared that rank of a spell in which it had already started elsewhere: 18 trials of 18. A place is only an upper bound. So
lower bounds now come from cause and effect. Bulletins carry the last segment's number. A feeder that hears one and then finds the rank's
socket open knows that the rank `Outlived` that segment, however late the bulletin came. In the same way each page says to which
segment it is complete. Delay can then only widen a spell or shorten a life, and so add doubt. It costs a `poll` a rank a bulletin.

We weighed giving up, and doubting every rank after any feeder's loss, which needs no clock. But the commonest fault of all, a feeder
that restarts under running ranks and loses no record, would then leave every rank with a range.

The range starts at step 0, because a restart may go back to any step. It is written with incarnation 0, and covers only
incarnations that the ledger names nowhere. So it cannot excuse a missing record of a known one.

## What the simulator said

Its check now wants a range for every open lot.

| The system | Seeds that failed | What they were |
|---|---|---|
| Blind spells only | 11 of 400 | All in a rank's first steps. We had assumed that a feeder is on record before it can die. |
| Feeders also leave their id in `logs/`, and the next one files it as `Followed` | 10 of 1,000; 4 of the first 400 | The five that were read had begun after the run began to close |
| The same, with those excused | 2 of 1,500 | A rank put and died without ever meeting its node's first feeder |

A feeder may write to disk where a rank may not, since nobody waits for it. If it cannot, it warns and goes on.

## A feeder with no successor

Two [aimed kills](outside-checks.md#sixty-more-aimed-kills) moved a declared rank to a node from which no feeder ever reached a keeper. The keepers cannot know of that,
but the feeder's id was in `logs/` all along, and both launchers share that directory among the nodes.

| Who reads it | |
|---|---|
| The keeper, as the run closes | On record for good. But the close would wait for thousands of reads of a shared file system, and a crashed run has no close. Not built. |
| **Whoever reads a run that has ended** | Chosen: `ledger/traces.py`. The price is that a copy of the ledger without `logs/` lacks these ranges. |

At first any unknown id counted. In 3 of 9 fault-free runs that were stopped at once, a spare feeder had not yet joined, and a finished rank got a range. So a feeder that exits
in order with no rank served now says so in its trace; in 9 more such runs the traces added nothing.

## Ranks that nobody declared

In the simulator's seed 201664, a partition kept both feeders from the keepers until the run had closed. The ranks were not declared, so the
ledger had no number to hang a range on.

| | |
|---|---|
| Require `simulation.ranks` | Takes away runs whose size is not known beforehand. Not built. |
| Add a range for unknown ranks if a feeder vanished or left a trace | Fails where the reader does not share the node's directory, as in that seed. Not built. |
| **Add one range, of rank -1, to every ended run with undeclared ranks** | Chosen. It is the rule that declared ranks already had: never heard of, so open. |

We rejected a range in every run above, and this is one in every undeclared run. But it casts no doubt on any rank that the ledger names, so it hides nothing.
The simulator's check accepts it only for ranks that are named nowhere, and only if none were declared. For such ranks it no longer excuses any put.
`tests/simulator/test_unreached_node.py` scripts the case without a seed.

## What is left

The last two cases cannot be reported. The keepers get exactly the same messages whether or not such a rank existed, so only a
range in every run would cover them. The same goes for a node from which no feeder ever reaches a keeper, if its ranks are heard of
elsewhere, and it shares no directory with the reader. For a rank that the ledger names, the simulator excuses just puts made before the node's first feeder started or after closing began, and
[guarantees.md](../docs/reference/guarantees.md#what-is-not-promised) says so. The rank's own receipts still count those samples.

The same check started a second process with a living rank's number, and killed it with its feeder. The survivor clears the rank, so 11 trials
of 12 had no range. That is **not fixed**. Covering it means a range for every rank whenever any feeder is lost, and then the ranges
say nothing about which ranks were hit. The documents now state the assumption: one process for a rank at a time.

A range can also be needless, since it says only that the ledger cannot rule such a start out. Three tests that wanted no range at
all now accept this kind, and only this: a feeder that is frozen before its first word of a rank, and two in which false feeders
join and vanish. They still check that every put is on record.

That is common. In 600 aimed trials at 5fa1fac, short runs on busy machines, an undisturbed rank was doubted in 326. Of those that ran 6 s
past the kill, it was none of 127 if the lost feeder had ranks on record, 21 of 23 if it had none, and all 24 if only its successor named it.
A feeder with nothing to say writes no page, so an empty page now and then would narrow the second kind.

Seed 305's kept records, judged again with the first of these readers, show no violation: 16 open ranges, and nothing unaccounted for.

## The rules in full

An **open range** is `(rank, incarnation, from_step)`: records from there on may never have left their node. There is one
for each incarnation that did not close before its feeder ended, or that has a put with no `Offered` row. It starts at the
last step on record, since that step may have had more kinds. One with a `Missed` row has a range from that step.

`(rank, 0, 0)` says that the rank **may have had incarnations that the ledger never heard of**, at any steps. It says nothing about
those that the ledger names. Where the ledger cannot know, it gives this range:

| When | Who has it |
|---|---|
| An incarnation's last records are missing, as when it runs on past the close | That rank, which may have gone back to an earlier step since |
| A rank found no feeder, and ended before one took its ring; or its ring was of another version | That rank |
| A rank ended in an outage of the keepers, after some 250 rewinds in it | That rank |
| The run has ended, or a feeder has without signing off | Each declared rank that was never heard of |

With `simulation.ranks` left at 0, the ledger cannot list the ranks that it never heard of. It then has the single range `(-1, 0, 0)`,
which stands for **every rank that it names nowhere**. Even a run with no fault has it, since a node that was cut off throughout looks
the same as no node at all. Declare the ranks to be rid of it, as `headrace run` does.

A feeder that never reached a keeper is known only by `logs/NODE.feeder`. Its successor reports it. If it had none, whoever reads a run that has closed
or crashed finds that file, and puts that node in doubt, unless that feeder exited in order with no rank served. That goes for one started after the close too. 

A rank that finds no feeder as it opens, or whose number is beyond `simulation.ranks`, appends a line to `logs/headrace-*.starts`, its node's notes. The node's
next feeder files them in the ledger, and whoever reads a run that has ended looks at them too. If a node never has a feeder that reaches a keeper, these two files are all that shows
that it ran. Read the ledger where they are, or copy them into `logs/`.

Where numbers are equal or missing, a start is the later if it was alive after the last news of the other: on the same node, or once that news was in the ledger.
Otherwise the worse counts: failed before running, and running before finished. `headrace status` then says that the rank is *in doubt*. Run it again to settle that, or use `headrace stop`.

A rank's ending is noted in `logs/headrace-*.ends` until the ledger has it: by its feeder, or by the rank if no feeder answers as it closes. If the feeder is down or dies, the next one there reports the note. The rank has then ended, and keeps its open range.
If no feeder had read it at all, whatever it put is lost, and `headrace status` says *a rank never read*.
