# Following a run's weights

## The problem

The only way to see a live model was to attach a `Trainer`. One that only watched had a vote, was waited for, and threw away 68% of the stream with `skip`.
`headrace export` gave a checkpoint that was up to 30 s old, with the optimizer's moments, from the keepers' disks. `evaluate` could return one number.

The aims: exactly a version's bits; no cost without a follower; at least 0.97 of the goodput with 64 followers of a 25 M model, some paused; and a lag of at most 2 s.

## What a trainer pays

Processor time on one core, for 25 M parameters under Adam, the least of five:

| A copy of | In the loop | On a thread | Bytes |
|---|---|---|---|
| The whole state, as for a joiner | 41 ms for the whole check, and 41 for the tensors' hashes | 108 ms | 300 MB |
| The weights alone | 41 and 14 | 36 | 100 MB |
| The same, checked as a gradient is | 14, since the digest was taken just before | 36 | 100 MB |

The last is built. The check that is left out reads the moments, which followers do not get. The rest of C1 stands: the thread hashes what it copies, and the stager gives
nothing out until the replica's digest is on record. With that last guard removed, the simulator's followers soon get a glitched replica's weights (`tests/simulator/test_followers.py`).

Sending each update in place of the weights would be the same bytes, and a follower would need the script's optimizer and every version. It was not built.

## Who serves whom

| Option | Why not, or why |
|---|---|
| `WantSnapshot` for weights alone, through the joiners' donor | That was the plan. But a donor holds three shares, so a follower's could evict a checkpoint's, and each request may cause a save, so the cost would grow with the followers. |
| The leader places each follower, as it does joiners | It would hear from all of them, and its sockets are few. |
| **They place themselves, below one stager** | The stager has one child, and each follower two. A full parent redirects to its smallest branch. The leader only names the stager, with no swap. |

Chunks are pushed under a window, since a parent knows when there is a new version, and a request would add a round trip at each of seven levels.
An orphan drops its own children. That costs more links than keeping the branch, but no circle can form, and whatever a follower has whole stays with it.
A follower behind a firewall would have blocked everybody below it, so a newcomer says whom it could not reach, and a parent has four spare places for that.

The pace is the stager's: a copy at most every 0.25 s, every 100 MB a second, and five times the quickest of the last three transfers. The last keeps a thin link for the gradients.

## A process, not a thread

The first design ran the tree on a thread of the user's program. It was dropped before it ran: a solver that holds the interpreter's lock for a step lets a thread make
about one system call a step, and a transfer takes hundreds. The event loop would also have frozen the program's garbage collector.
So a follower starts a process with no PyTorch, which hands over a descriptor of shared memory. Only the newest waits in the socket, as the sender takes back what was not read.

| For 100 MB | |
|---|---|
| `snapshot.loads`, in the program | 46 ms |
| A private mapping, with a tensor over each part | 0.8 ms, which is what `poll` costs |
| Filling new shared memory | 103 ms; 104 with `MAP_POPULATE`, and 60 by `write` |
| Filling ordinary memory, in huge pages | 11 ms |

I had guessed that shared memory would cost about what the copy did that it saved. It cost ten times that, so it is used again. A lock on the descriptor that the program maps tells when it may be.

## Results

`python -m benchmarks fanout --only followers`, with one turn of 12 s, on a quiet machine of 32 cores. A version takes about 0.65 s. The 64 followers share the machine with the eight trainers,
so they move 6.4 GB through its memory for each version that they get. No delivery had other weights than the trainers had read.

| | Runs | Goodput kept | Lag, 95th percentile | Its median | Of delivered versions | Versions delivered |
|---|---|---|---|---|---|---|
| New memory for each version | 1 | 0.924 | 5.5 s | 3.1 | 1.8 | 19% |
| Memory used again | 3 | 0.915, 0.917, 0.939 | 3.0, 4.0, 3.5 | 2.0 to 2.1 | 1.4 to 1.5 | 28 to 35% |
| With the three changes below | 2 | 0.978, 0.898 | 2.7, 3.6 | 1.9 | 2.3 to 2.4 | 37 to 44% |
| [One copy for a machine](#one-copy-for-a-machine) | 3 | 0.989, 0.989, 1.009 | 1.73, 1.41, 1.39 | 1.3 to 1.4 | 0.8 to 1.1 | 46 to 50% |

Until the last row, both targets were missed. The lag counts the versions that are skipped, so the pace is most of it, and the pace follows from how long the stager's child takes on a busy machine.
A trainer's 50 ms for every third version is at most 2.5% of its time, so most of the lost goodput is probably the followers' own load.

Three changes followed. They were timed only together, and not alternately with the code before. A third run was cut off at a limit of 100 s, where the others took 90.
The goodput varies by more than they could have gained. More versions are delivered, and each later:
- The trainer said that its copy was ready only after its next gradient, 0.5 s later, and so the transfers met the end of the round. Now a hook of the backward pass says it, except in a team.
- Each follower hashed the file up to four times, at 14 ms each. Now the stager's checks of the chunks are passed on, and only its child hashes the whole.
- The follower's process runs at a niceness of 10.

## One copy for a machine

A Python simulation has a follower in every rank, so many on one machine is the usual case. The least that the machine must take in is one copy, 100 MB a version, where it moved 6.4 GB.
Now a parent sends a child on its own machine a `LentFile`, and the child maps the parent's memory through `/proc`. A paused child may read a loan after the memory has been used again, so it checks a stamp once it holds the lock.
After two loans in a row have failed, it asks for chunks. Parents remember which way they sent each machine, so that its followers gather in one branch. One that avoids a silent parent may start a second.

Shared pages count against the cgroup that wrote them. So a follower that kept many versions could have taken another Slurm job over its limit, and now only those under the same limits share. That was found by reading, and not tried on real cgroups.
In one run, eight followers wrote into their weights and kept old ones, while their processes were paused or killed twelve times. All 883 deliveries were exact, and no other follower waited over 2.3 s, against 1.0 s with no fault. Another user could not open the memory.

A Unix socket to pass the descriptor was rejected on paper: it needs a second kind of link, an election on each machine and a guard against strangers.

This was the only change to followers between the table's last two rows, but they were not timed alternately, and the round changed too. What is left of the lag is the pace:
100 MB a second allows every second version, so a skipped one waits 0.65 s more than the 0.7 s of one that is delivered. The worst lags, 2.0 to 4.3 s, are probably those below a paused parent.

## Scores

A follower's report goes straight to the leader, as a `Scored` entry. Going through a stager's event batch would have reused more, but a follower of checkpoints talks to no stager.
Which checkpoint is best is a setting and not an option of `export`, since the history is thinned by it: a checkpoint that was best only in hindsight would be gone.
The leader writes the setting into the commit pointer, so that readers rank as it does.

## What a second pair of eyes found

No follower ever had other bits than the training loop held: with tied, complex, bfloat16, float64, frozen and channels-last weights and extra state; compiled, stepping ahead, under Lightning and Accelerate;
with int8 and bfloat16 on the wire, and TLS everywhere. The outside check now has followers (W1 to W3). What was wrong lay around the weights:

| Found | Now |
|---|---|
| A checkpoint takes the first score from its version on, and kept it when a crash undid that version. So an undone version could pick the best, by a named score or by the held-out loss. | A restore takes such scores away, and the checkpoint that it restores takes the next. A late score from before the latest restore counts only for a checkpoint of its own version. |
| With 16 scores from `evaluate` and one from a follower, the one that `best_by` names could be the one to go. | It never is. |
| With a misspelt `best_by`, thinning kept no best checkpoint at all. | It keeps that by held-out loss. |
| If a run's directory was made anew, a follower took the new run's commits for the old one's. | It ends with an error, unless it has given no weights yet. Its process starts again whenever the links' key has changed, as when `run.toml` is edited before the launch. |
| `poll()` raised into the simulation if the follower's process had failed, and any `OSError` from the run's directory failed it. | `poll()` logs it, and only a loop raises. Such an error is retried. |
| A forked child took deliveries from its parent's socket. | It starts a process of its own. |
| `export --follow` could leave the run's last weights marked as not committed. | It writes them again. |
| With a wrong secret, the follower's warning said "no keeper is in charge". | It gives the refusal. |
| The stager's copies were outside `memory_mb`, and its spare places could make them seven. | They are three at most, and come out of the buffers. |

I first meant a retrain to take scores away too. But `retrain --from best` undoes the very version that scored the best checkpoint, so a second retrain would have chosen another.

For the memory, reserving room in every run would cost those with no follower, and counting it with the model would let a follower get a trainer refused. So it comes last, after large batches, and where it does not fit followers read checkpoints.
The first version forgot that verdict after 2 s. Each new try gave the followers a place for a moment, so they never waited the 3 s after which they read a checkpoint.

## Mutants

Six guards cite an invariant, and each mutant is killed: the digest on record (C1), the file's checksum (C2), versions before a restore (I12), and the two locks and the stamp on shared memory (I10).
`tests/protocol/test_following.py` has the first three stories. The simulator has no locks, so `tests/follower/test_weights.py` counts as a scenario too.

## What is left

- A slow follower slowed those below it, until [it was made to give way](bugs/bug-n110-slow-follower.md).
- Followers of checkpoints do not pass them on, and read the moments too.
- The run's last checkpoint cannot be scored by a follower, as the close does not wait for one.
- There is one secret, so a follower could stop the run.
