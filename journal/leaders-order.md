# The leader's order of work

**Problem.** From a version's last gradient until every row hears of it, all trainers wait for the leader. [`tail`](measuring-the-tail.md) put that at 14 ms with 8 stagers, 86 with 512 and 263 with 2,048.
The leader's thread was idle for a third of the time or more, so the fault was in when it worked. A new leader's first version could also have one row's gradients only, and on 64 machines a takeover took 15 s.

**The rule.** Between the last seal and the last assignment, the leader touches only rows. No part of it asks how large the grid is, so the simulator and every small run use the same code.

| Change | What it does | Where |
|---|---|---|
| Receipts ahead | A stager announces the receipt that it expects, and the leader files those with the plan | `round/forecasts.py`, `log/receipts.py` |
| Tell first | As the swap lands, each row gets its last assignment again, with the decision and the verdicts | `round/telling.py` |
| Keep clear | Chores wait from just before the version is due until it is decided or overdue | `round/clearance.py` |
| Word of a result | A relay sends three numbers for its row's first result, and the statuses later | `stager/row_reports.py` |

## What each gains

`patches/tail-probe.patch` (for 914300be, with `git apply -p0`) switches the first three on and off within one run of `tail`'s puppets, and times the leader from inside.
These are medians of about eleven versions each, on a quiet machine of 32 cores.

| The tail, ms | 8; 64 feeders | 512; 4,096 | 2,048; 8,192 |
|---|---|---|---|
| None of the three | 12.6 | 96 | 139 |
| Only receipts ahead | | 63 | 136 |
| Only tell first | | 56 | 93 |
| Only keep clear | | 80 | 201 |
| **All three** | **11.8** | **26, 29** | **72** |

At 2,048 the single rows are not to be trusted: the books cost 20 to 100 ms by whether a version is one that paces the batches, and the feeders' burst fell into one of the stretches.
On six busy cores, at 512 with 2,048 feeders, the same five rows gave 93, 64, 62, 90 and 42 ms. Keeping clear gains little alone. It is the last 15 ms or so once the other two are in.

| With all three, ms | 8 | 512 | 2,048 |
|---|---|---|---|
| From the last seal to the close: reports and surveys | 0.9 | 11 | 33 |
| To the proposal (at 8, the puppets' two hops) | 6.0 | 1.6 | 6.0 |
| Encoding and sending the swap | 0.5 | 1.3 | 4.0 |
| etcd | 3.2 | 7.3 | 16 |
| Telling the rows | 0.2 | 2.9 | 7.1 |
| The books, which nobody waits for any more | 0.8 | 25 | 24 |

A timeline of the first line at 512 showed the leader reading reports without a break: two from each row, at 0.25 ms each. The second had only the row's first result in it, and 32 packed statuses with that.
So a status whose only news is of its sums now waits, and a `ResultHeld` goes ahead. **That gained nothing that shows:** the probe had 26 to 29 and 72 ms without it, and `tail` has 26 to 28 and 69 to 72 with it, over longer stretches that include the feeders' burst.
The two were never timed in one run, so it may yet be worth deleting.

## The whole

The frozen `tail`, three times at adf1bbcb on a quiet machine of 32 cores. The figures before are [the three earlier runs](measuring-the-tail.md) on the same kind of machine: old and new did not alternate.

| | Before | After | Target |
|---|---|---|---|
| The tail at 8, ms | 13.7, 13.4, 14.3 | 13.1, 12.7, 12.3 | |
| At 512 | 86, 83, 90 | 27.8, 25.6, 26.0 | |
| At 2,048 | 239, 312, 263 | 72, 72, 69 | |
| The ratio at 512 | 6.27, 6.22, 6.30 | 2.12, 2.02, 2.12 | 2.5 |
| At 2,048 | 17.5, 23.3, 18.4 | **5.50, 5.64, 5.65** | 3 |
| The worst version's tail, ms: 512; 2,048 | 135 to 214; 594 to 830 | 38 to 50; 114 to 329 | |
| A whole version, ms: 512; 2,048 | 592 to 610; 753 to 847 | 530 to 534; 582 to 594 | |
| The busiest thread, at 2,048 | 0.67, 0.74, 0.66 | **0.70, 0.68, 0.70** | 0.5 |
| A takeover at 8, s | 0.32, 0.38, 0.37 | 0.34, 0.36, 0.35 | |
| At 512 | 1.73, 1.48, 1.99 | 0.76, 0.88, 0.86 | 1.2 |
| At 2,048 | 1.94, 2.44, 2.44 | 1.44, 1.23, 1.15 | 1.5 |

The thread is as busy as before, since the work was moved and not removed, and versions now come a third more often. At 2,048 the first version after a takeover had 98.3 to 98.4% of the gradients: the wait ends before the last row has answered.

## Choices

| Choice | Options | Why |
|---|---|---|
| A forecast that was wrong | File all again; **or only what differs, and in etcd if that fits** | One rule serves the forecast, the close and the proposal: file what is not filed yet, unless it fits in etcd. So a few late or wrong ones cost no segment. |
| A loop that stops by the clock | Announce anyway; **or not after a wrong forecast** | Its forecast is always wrong, and would double its receipts in the ledger. |
| The first word of a version | A new small message that the relay expands; **or the last assignment again** | A send costs 0.1 ms of system call whatever its size, and stagers need no new code. |
| The fresh assignment after it | Always; **or only with news** | A second one reaches each stager just as its trainer takes the update. Leases, confirmations and weights are as good in the next. |
| When the version is due | From the announcements; **or from the last five rounds** | An announcement's time is stale by its relay's delay, and says nothing of the exchange, during which heartbeats must go on. |
| How long to keep clear | 60 ms; **or by the grid** | A small run's rounds can be shorter than 60 ms. At 8 stagers it is now 2 ms, and at 512 it is 120. |

## A new leader

- **It waits for its stagers.** One that is missing, or 2%, are awaited as briefly as before, so a dead stager costs a small run nothing more. More than that are awaited for 0.03 s a stager, and up to 3 s.
  A wait until answers stop coming was considered: it would be longer than before with one dead stager, and too short where answers stand behind slices.
- **It names no suspects meanwhile.** It used to begin by suspecting everybody, and took them back as they answered. Each step changed the routes, and had slices sent again to a few stand-ins.
- **It calls the same relays,** whose names are in the log state, and they have kept their links to their rows. A relay without a leader tells its mates so, and they treat the link as down until it is used again.
- **A leader that has hung up is not busy.** Standbys allowed 0.18 s at 512 and 0.57 s at 2,048 for a long callback, even when its sockets had closed. A machine that dies or is cut off closes none, and still gets that time.
- **Feeders' reports and the metrics' history wait** for its first version, for at most 1.5 s.

With the first four, the probe's takeovers took 0.31, 0.85 and 1.49 s, each with every gradient. At 2,048 the new leader was in charge after 0.27 s, had all answers at 1.14, and spent the rest on the sum, one segment and the swap. With the fifth, `tail` has 1.15 to 1.44 s.
Puppets move no slices and link to their mates within a process, so they show nothing of the second and third. `tests/protocol/test_takeover.py` shows that no route changes and no link is dialled. **The 15 s on 64 machines has not been measured again.**

## Wrong guesses

- That the collector of garbage matters: it takes 0 to 2% of a core.
- That some one thing fills the thread. The profile is flat. At 2,048, rows' reports take 14% of its work and decoding 9%, surveys 8%, the receipts' segment 5%, feeders' reports 5%, telling first 3% and judging speeds 3%. The ticks take much of the rest.
  A shorter way for event batches was made, and is too small to measure.

## What a row's offers must do

At 2,048 every part of the tail but etcd's floor still grows with the members, at 2 to 16 µs each, and the target leaves 18 µs for all of them together.

1. **One small report for each row, in the round's end.** Reading them is the largest part. A seal must not carry 32 partial sums and 32 packed statuses. The roster can go with the announcement, and the seal need only say which entries differ.
2. **No survey over members.** One costs 6 to 15 ms, and the last is on the path. An offer needs its own count, due time, samples and weighted loss, and its measures pooled, so that `choose`, `annotate` and the proposal read 64 numbers.
3. **A version that names offers.** Its 160 KB cost 4 ms to encode and 13 ms more in etcd than a small one. Rosters go ahead as receipts do now, and the rule for a wrong forecast carries over.
4. **Telling stays** at 0.1 ms a row, 7 ms in all. With etcd's 3 ms and the hops, the floor is about 20 ms.
5. **For the thread's share,** the same reports, surveys and broadcasts come again at the plan, and unpacking and judging read every status each 1.3 s. Relays must judge their own rows' transits, and a segment must not pack all 10,000 accounts when a few have changed.

## A later fault of telling first

A repeated assignment has the eras as they were. If a trainer had joined since, the stagers filed that version's samples under the era before, and `SavedSamples` gave chances of 0.989 for 1.
A row that has not heard of the version's era now waits for the books.
