# What stays raised after a fault

**The problem.** Soak after soak failed on a new high-water mark, half an hour at a time, since each draws only 45 faults.

## A rank after a giant step

Soak 6000's rank went from 45.7 to 68.7 MiB at its second step larger than every buffer. Three such steps do it in seconds, with either
library, and the rise is anonymous memory: the ring's 6 MiB go back. Then the observer's rank was run **with no producer at all**:

| Giant steps | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Anonymous memory, MiB | 17.5 | 20.0 | 41.0 | 41.0 |
| In use, by `mallinfo2` | 5.8 | 5.8 | 5.8 | 5.8 |
| Free, at the top of the heap | 0.3 | 2.8 | 23.7 | 23.7 |
| Anonymous, with `MALLOC_MMAP_THRESHOLD_` fixed at 4 MiB | 17.8 | 17.8 | 17.8 | 17.8 |
| Anonymous, now | 17.9 | 18.6 | 18.8 | 18.8 |

It is the observer's own `density`, 12,000 tiles of 16-bit numbers, or 23.4 MiB. glibc maps the first. Freeing that raises its threshold,
so the second comes from the heap, which is then trimmed only beyond twice that size.

**The observer was changed, and its rule was not.** It works tiles out in small pieces, into arrays that it maps itself if they are large.
Their bytes and strides are as before, and a giant takes 0.06 s to make instead of 0.2. Fixing malloc's threshold would have been one
line, but would also have hidden what a producer makes malloc keep. `tests/observer/test_levels.py` plants that, and a leak, and both are
found. So was a leak of 4 MiB a giant step, planted round either library in a real run.

**The Python producer did keep some:** 3.3 MiB, which showed once the rest was gone. It copied strided samples through a temporary array as large as
a chunk. That is now 256 KiB, and 1.1 MiB stay. A chunk of Fortran-ordered tiles took 9.6 and 11.2 ms, against 8.7 and 9.4; three other
layouts were as fast or faster. The C library has no such temporary.

## Every fault, three times

Each run had the soak's workload for a minute, then one fault three times (for 9, 4 and 9 s), then 48 s of calm. The levels before and
after were compared by the soak's rule. A sweep was 72 runs: every single fault that a soak can draw, 14 of its pairs at random, and two
with no fault. Three runs shared each machine of 8 cores, which was busy. Of the two sweeps' 420 faults 413 landed, and the rest hit one victim twice at once.
No other check of the observer failed.

| The largest rise, MiB | At a518bca | At 72e531e | Allowed |
|---|---|---|---|
| Rank | **28.5**, a giant step | 2.1 | 6 |
| Stager | **24.5**, a paused trainer | 2.8: see [arena.md](arena.md) | 8 |
| Trainer | 21.1, the same | 2.5 | 21.8 |
| Feeder | 3.1 | 3.6 | 7 |
| Keeper | 3.8 | 4.2 | 7 |
| etcd | **14.6** | **14.3** | 6 |

Descriptors rose by 3 at most, and threads by 2, which the rule allows. Small rises from different faults may add up, which only a soak shows.

## etcd

etcd broke the rule in 21 runs of the second sweep, each with a fault among the keepers. It was still filling then, by 3 MiB in the runs with no fault.
So three members alone were given 8,000 swaps, and then 20 a second. A round of faults paused the leader twice, and killed one member twice.
These are the two members that were never killed, in five runs:

| Rounds | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|---|---|---|
| Median rise, MiB | From 52 to 55 | 6.0 | 7.3 | 9.2 | 11.5 | 10.4 | 11.4 | 11.8 |
| The largest | | 8.4 | 12.6 | 14.8 | 13.0 | 14.3 | 13.4 | 16.0 |

It levels off near 65 MiB, and is no leak. Go's goal for the heap stayed at 40 or 41 MiB throughout, and what it holds at 42 to 47. At first
some 10 MiB of that have never been touched. Those are probably [the peers' queues](etcd.md#where-a-members-memory-levels-off), which a new leader uses and a new link replaces.

- **`GOGC` does not cure it.** After two rounds 6 members of 10 were over the limit at 50, 9 at 25, and 3 at 10, which took a sixth more CPU.
- **Touching the heap at the start** would pass the rule and save nothing. Go has no setting for it, and doing it from the keeper means
  reaching into the memory of the store that every promise rests on. It was not built that way.

**So a soak could still fail on it,** if its keepers are spared in the first half and struck in the second. None of the eight whose readings we looked at did,
but seed 3000 came within 0.2 MiB. Then [two of the next four did](outside-checks.md#seeds-8001-and-8003-failed), though their keepers had not been spared.

### Where the rise was

The queues were found in each member's memory, as channels of 4,096 messages, and `pagemap` said which pages were resident. With two peers there are
eight, of 11.2 MiB in all, and **9.3 MiB of them were still untouched after 6,000 swaps.** Eight rounds of faults then added 12.4 MiB (the median of ten
members). Go's arena had 10.8 of that, and 5.6 lay at the very addresses of those queues, while the heap's goal stayed at 41. The arena's other 5.2 were not
traced page by page. They are about the size of the links' buffers, and went with the same cure.

There was a second cause, which seed 9002 shows. A member that is started again grows by 13 MiB over five minutes, as it collects its last 5,000 entries.
So kills in the middle third alone could fail a soak.

### The cure

**The first of these two parts has since been removed: see [the rule that replaced it](#the-padding-is-gone-and-the-rule-counts-what-go-holds).** The second is in `storage/etcd/settings.py`.

- **The queues are resident from the start.** Go zeroes a new object only if its memory has been used before. etcd reads its settings file twice, so that file is
  padded by 10 MiB a peer, and the queues land where the first copy was. Go gives the spare back. Nothing is held in reserve for a leak to hide in: the heap's goal is unchanged by it.
- **A member keeps 1,000 entries.** No flag changes that before etcd 3.6, but a settings file can. One that is further behind, 50 s in a soak, is sent the database.

Each row is ten members that were never killed, on a busy machine. A round paused the leader for 7 s and for 1 s, and killed the third member twice.

| MiB, medians | At 15 s | After 6,000 swaps | Rise in 8 rounds | The largest, in any round | Members over the rule |
|---|---|---|---|---|---|
| As it was | 37.9 | 53.5 | 12.4 | 15.5 | 10 |
| A padded authority's file | 55.3 | 70.1 | 1.0 | 4.8 | 0 |
| That, and 1,000 entries | 56.3 | 63.1 | 1.5 | 6.2 | 0 |
| **A padded settings file, and 1,000 entries** | 55.5 | 62.3 | 1.7; 1.8 in 14 | 5.5 | 0 |

With no faults, at 20 swaps a second, six members rose by 4 to 7 MiB from 15 s to three minutes, and by 0.6 at most in the next four. A swap took 2.3 to 2.4 ms before and after, and a restart
0.2 s. **This saves next to no memory:** a member takes at once about what it used to reach in the end. These are etcd's figures alone; whole soaks are in [promises.md](promises.md).

**The first way was wrong.** The authority's file is read after etcd has bound its port and before it answers there. Padding it made new members wait for each other:
three of five lost 2 s on nearly every start. The settings are read before that. With them, starts of three members took 0.60 s against 0.56 (60 each), and of five were slow 4 times in 44, against 5.

`GOMEMLIMIT` was not tried. It counts untouched pages as used, and large swaps, which need a heap above any small limit, would keep the collector running.

Both parts lean on how etcd is written. They work on 3.4.23, and a look at 3.5.1 showed the same; later releases were not tried. One that differs may grow as before, or refuse the file, and `tests/etcd/test_settings.py` shows either.

### The padding is gone, and the rule counts what Go holds

The padding saved no memory. It made a member take 16 MiB at its start so that a check would pass, which is moving what the check measures from.
The check was what was wrong: resident memory cannot tell a leak from the first use of a queue that was allocated long before.

The soak now counts an etcd member's heap for what Go's runtime holds of it (`heap_sys - heap_released + stack_sys`, touched or not), or for what is
resident if that is more. Everything outside the heap still counts for what is resident. The allowance is as it was, 5% and 4 MiB, and so is the rule for
every other process. The code is `observer/etcd_memory.py`.

**Faults.** Ten members that were never killed, with no padding, after 4,000 swaps and then eight rounds of faults as above. The machine was shared.

| MiB | Median at first | Median rise in 8 rounds | The largest, in any round | Members over the rule |
|---|---|---|---|---|
| Resident | 45.5 | 13.0 | 15.0 | 10 |
| **Held** | 62.2 | 3.5 | 5.3 | 0 |

In an earlier run five members were restarted by accident, and two of them rose by 6.9 and 7.7 MiB from their first reading, over the 6.8 allowed. They had seen
only a few hundred swaps, and were still collecting their 1,000 entries. A soak gives them that many within a minute, and compares medians of ten minutes.

**A planted leak:** keys of 16 KiB that nobody deletes, which etcd keeps in its index, its log and its database. Each cell is the rise in MiB in three
runs, and a bold one broke the rule. The first row is the code and the rule as they were. `tests/etcd/test_growth_rule.py` repeats 0 and 2 MiB.

| MiB of keys | 0 | 0.5 | 1 | 1.5 | 2 |
|---|---|---|---|---|---|
| Resident, padded | 0.7, -1.7, -0.8 | 5.6, 6.7, 6.9 | **7.5, 7.6, 8.2** | **9.6, 11.6, 11.1** | **11.8, 15.9, 14.3** |
| **Held, not padded** | 1.0, 0.7, 0.0 | 6.1, 5.7, 6.7 | **11.7, 9.5, 8.2** | **13.3, 13.2, 12.1** | **14.3, 14.8, 13.9** |
| The collector's goal, not padded | 0.4, -0.3, -0.9 | 2.1, 3.4, 4.6 | 2.4, 5.9, 4.8 | 6.6, **7.4, 7.7** | **8.5, 9.7, 8.0** |

**The first guess was the collector's goal for the heap.** It was steadier under faults (3.7 MiB at most), but the last row shows that it is less strict: a leak also leaves
the heap with more free pages between the used ones, which the goal does not count. The first leak that was planted, watches with long keys, turned out to raise nothing under any rule.

What Go holds is etcd's own report, and not the kernel's. If a member never answers, the soak falls back on resident memory. Wider allowances for etcd, or a slope fitted to the
last third, were not tried: the first would hide a leak of that size, and the queues are first used in steps, at faults, which can come at any time.

## Where it stands

**An etcd member's resident memory rises from about 45 MiB to about 60, and was not seen above 67.** It allocates fixed queues as it starts, and first touches them at
elections and lost links. So for etcd the soak counts [what Go's runtime holds](high-water-marks.md#the-padding-is-gone-and-the-rule-counts-what-go-holds), touched or not. That finds a planted
leak as early as resident memory did. No whole soak has yet been run under this rule.
