# Remembering the whole run across jobs and lost nodes

## The problem

A real run outlasts a wall-time limit, and each job began with empty reservoirs. On a ramp of 600 steps, a split into two jobs took the error on the first half from 0.04 to 3.1.
The held-out samples were lost too, so Headrace reported a held-out loss of 0.03. A stager that restarted likewise knew only the time since its start.

## What is kept, and when

| Option | Verdict |
|---|---|
| Keep nothing, and say what is lost | Kept as `carry_over_mb = 0`. It doubles the loss of the worst third (below), so it is no default. |
| Save with each checkpoint | Not built. It would survive a crash of everything, but samples would be written all through the training. |
| Put the samples in the keepers' checkpoint | Not built. 512 nodes of 256 MB are 128 GiB through three machines, and the last commit would wait for them. |
| **Each stager saves a draw after the last commit** | Chosen. No restore can undo those samples' use any more, and a failure costs no training. |

## The weights

The next job has other nodes, some files are missing, and stagers die and copy from each other. Two ways to stay uniform were reasoned through, and one was built.

- **A weight on each block,** multiplied at each save, load and copy. It is right only if somebody knows how many stagers read each file, and which died. A file that is read twice, or by nobody, biases it in silence.
- **A count for each era,** a stretch with the same stagers and trainers. All samples of an era have had the same luck, so whatever is left of it is a fair draw. The leader counts them from the ledger's entries,
  and each stager draws from its eras in those proportions. Nobody need agree on who reads which file. The same record says which steps are forgotten.

## Results

`python -m benchmarks learning` trains the turbulence example on 450 steps: in one job on 3 nodes, in five on 3, 2, 4, 1 and 3, and in one whose stagers are each killed twice.
Ratios are of the held-out loss in the worst third of the run, over the one job's. These are from its `compare_jobs` at bd35300d, which kept 32 eras, on four busy cores.

| Seed | 0 | 1 | 2 | Target |
|---|---|---|---|---|
| Five jobs (`requeue_loss_ratio`) | 1.004 | 1.029 | 1.001 | 1.1 |
| Six kills (`churn_loss_ratio`) | 1.002 | 1.051 | 0.996 | 1.1 |
| Five jobs that save nothing (`unsaved_loss_ratio`) | 1.997 | 1.979 | 1.913 |  |
| Error of the reported held-out loss (`reported_loss_error`) | 0.078 | 0.049 | 0.030 | 0.1 |
| The same, of the last evaluation alone (`last_reported_loss_error`) | 0.283 | 0.134 | 0.172 |  |
| The same if nothing is saved (`unsaved_reported_loss_error`) | 0.773 | 0.736 | 0.771 |  |

A single evaluation is of 384 samples whose losses differ widely, so it misses the target by chance alone. `reported_loss_error` is therefore of the mean of the last ten. `status` shows both, since the mean lags while the model improves.
The ramp above now ends with an error of 0.060 on its first half, against 0.039 in one job. Copying between stagers was not measured by itself: there is no run of the kills without it.

## What was wrong at first

- **Small eras favour small blocks.** An era gets its true weight, whichever of its blocks are here, so the draw is a ratio, biased by about one over their number.
  After 20 replacements of a stager, with some 30 blocks an era, a rank with large blocks got 0.942 of its share. With 16 eras kept apart in place of 32 it got 0.967, and with 8, 0.977.
  But merged eras have had unequal luck: the worst tenth of the run was off by 0.9%, 2.7% and 3.2%. We keep 16.
- **A stager that slept through a close** woke to the old word that the run was closing, and wrote its file during the next job. The check from outside found it. After a long freeze, a stager now reads on for a second before it believes that word.
- **A file that went missing in mid-job was not reported,** since the leader kept the most files that the job had ever seen. The sweep of disks found it. That count now starts afresh once anything is forgotten.

## Left as it is

- A small save has the full weight of its steps, so its samples are replayed more often than newer ones. How small is too small was not measured.
- Nobody asks for copies for the sake of under 2% of the run. Among two or three stagers such an era can die with its one holder, and is then reported as forgotten.
- A reservoir with room for only a few blocks favours small ones, which fill the gap that a large one leaves. With samples of 10, 34 and 96 MB, the largest were 0.082 of one of 256 MB, and 0.125 of the stream and of one of 5 GB.
- The save has not been timed at full size, or on a parallel file system.
