# Checkpoints in chunks, from several trainers

## The problem

A checkpoint was one message. At 100 M parameters under Adam, which is 1.2 GB, keepers peaked at 2 GB and a stager at 8.8 GB, and the trainer
that saved stood still for 1.2 to 2.4 s. At 25 M it stood still for 0.4 s, which is longer than a round waits. After a full restart only four
stagers at a time were served, each with the whole file before it could help another, and the last waited over ten transfers.

## The options

None of the losers was built; the reasons are arguments, not measurements.

| For | Option | Verdict |
|---|---|---|
| Where a share waits | In the trainer, which serves it | It has no thread that reads its link, and may be paused or gone. |
| | In the memory that it shares with its stager | Yes. A trainer that leaves or dies after its save costs nothing. |
| Proving that shares belong together | The state's digest alone | It ignores the order of a dictionary and a tensor's strides, which the file does not. |
| | A list of every chunk's hash | A second kind of name for a file, in the ledger and on the disks |
| | Every donor takes the checksum of the whole file | Yes. Names stay as they were, and each reader checks all of it. Each donor reads its whole state, but on a thread. |
| Trusting that thread | Check the digest before and after | A loop that perturbs its weights and puts them back would pass. |
| | Hash the tensors first, and then what was copied | Yes. A trainer whose loop is caught at that saves without the thread's overlap from then on. |
| Getting two copies | The leader forwards each chunk | It would send twice what it receives, at the pace of the slower peer. |
| | Each keeper asks the donors | Yes. The same reader repairs a keeper and serves a joiner. |
| A donor that fails | Two donors for each share | Twice the memory and copying in every commit, for a rare case |
| | Start again from a later version, with half as many donors | Yes. At worst it comes down to one donor, as before. |

All donors must save one version. So the leader asks for the next, and each stager puts the request just behind that update, which also gives the
thread a whole gradient's time. If no version comes, the leader asks for the current one.

The file's header is now written by Headrace, because safetensors can only make a whole file in memory of its own. The library still reads it.
The checksum inside is now a hash of the tensors' hashes, which threads share, so files from before this change do not load.

## What the simulator found

- A joiner that had been sent to the keepers was named the checkpoint again after the run had moved on, and its trainer stopped (seed 286).
- An update reached a trainer, and the stager judged the last share, before that order's digest was noted. No commit ever came (seed 466).
- A stager kept a joiner waiting for an update that a restore had made impossible, and the leader kept naming it as the donor (seed 2188).
- A trainer whose state could no longer go on record was asked to save again and again, and the leader was offered a checkpoint that a stager was
  only passing on. Both cost only time.

## The figures

One run each, on 18 cores of a machine that was shared with other work (a load average of 20 to 70).

| Benchmark | Figure | Target | Measured |
|---|---|---|---|
| `checkpoint --seconds 60`: 100 M, 4 trainers, two commits in the window | `goodput_kept`; `kept_within_run` | ≥ 0.97 | 1.003; 1.006 |
| | `keeper_peak_mb` | ≤ 400 | 104 |
| | A stager's peak, with the shared memory that it touched and so its vectors of 400 MB | | 2,984 MB |
| | From a version to its commit | | 6.7 and 7.6 s |
| `checkpoint --case resume`: 500 M, 2 trainers, a file of 6.0 GB | Went on from the committed weights | yes | yes, 79 s after the processes were started |
| | Peaks of a keeper, a stager and a trainer | | 102 MB, 14.1 GB, 26.3 GB |
| `uneven --only rejoin` | `rejoin_ratio` | ≤ 5 | 3.5 |
| One replica of 25 M alone, saving an eighth, four times | The loop stands still; the thread works | | 13 to 22 ms; 32 to 42 ms |
| | The steps of the old save | | 520 to 590 ms |

Rounds took from 1.8 to 2.4 s, so a cost of one or two percent could hide in that `goodput_kept`.

## What is left

- A joiner's stager, and the stager of its one donor, hold a whole snapshot in the memory that they share with their trainers. So does the stager of
  a run's only trainer, at each commit. Those pages go back only as [other shared memory does](arena.md).
- A load still makes two more copies in the trainer, since safetensors reads only from `bytes`.
- A commit has at most twice the donors of the one before, and version 0 has one. So the first few are spread less than they could be.
- On a GPU the whole state is copied to the host before the loop goes on, as it was.
- A joiner whose source fails starts again from the first chunk, and so do those that it was passing chunks to.
- The TLA+ model takes a snapshot in one step, so it has C3 to C5 in outline, and not the shares.
