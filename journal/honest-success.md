# Runs that went wrong and reported success

Trying Headrace as a new user would gave five runs that exited with 0, passed the audit, and were wrong. The audit
compares records with each other, and in each case the records agreed. What was missing was a check where the user's
code meets ours.

## Which batch a step is for

`step` counted for the latest batch, and taking another batch silently skipped the one before. A loop that fetches one
ahead, as Lightning and Accelerate do, thus had each gradient booked to the next batch, and every sample had the wrong version.

| Option | Why not, or why |
|---|---|
| Refuse a second batch before the first one's step | Safe, but it shuts those libraries out. |
| Count a bare `step` for the oldest batch | Right for fetching ahead, and silently wrong for ever after one `continue`. |
| **`step(loss, batch)`; a bare `step` raises if it could mean either; `skip` is a call** | Chosen. The plain loop is unchanged. |

Three things followed that the API does not show.

- **Computing begins when `step` returns**, if the loop has its next batch already. So `step` catches up and sends
  `Begin`, which no longer names a batch. Catching up in the following `next` would have been too late for a loop that
  fetches after its forward pass.
- **An update must not land under a gradient.** While batches are outstanding, `next` reads no message if it has a batch
  at hand. If it has to wait it must apply updates, since the stager deals only to a trainer that keeps up. A gradient begun
  before that wait is then reported as missed, which it would have been anyway. Autograd does not always notice the change of weights,
  so "begun" is told from its count of recorded operations. Any autograd work in that thread counts, which errs towards a
  miss: the first test of this had two trainers in one thread, and met that.
- **The stream's end needs a message.** The run drains only when every batch has been stepped, and such a loop steps its
  last batch only when the iterator ends. `Exhausted` breaks that circle. If one of those last gradients misses and no other trainer
  takes its samples, they are dropped as `run_ended`.

## A step with no gradient

A loop with no `backward` made 300 versions and used every sample. `step` now raises if every trained parameter's `.grad` is
None. Testing for zeros was not chosen, as a zero gradient is legitimate. A replayed CUDA graph writes to tensors that
`step` has detached from the parameters, so it gets the same error; that was emulated on a CPU, and not run on a GPU.

## When the stream ends

Keepers ended the stream once every declared rank had closed a `Producer`. A simulation that opened one after another had
1,280 of its 5,120 samples trained on, and the summary said that all were used. Only the launcher knows that the processes live.

| Option | Why not, or why |
|---|---|
| Wait a while after the last close | No length of time is right. |
| Declare no ranks, and have the launcher call `stop` | The ledger needs the declared ranks for its open ranges. |
| A message from the launcher | It may have no route to keepers in a namespace, and each new keeper would have to be told. |
| **A file that the launcher removes, given as `keeper --hold`** | Chosen. Both launchers share the run directory with their keepers, which look only once all ranks have finished. |

The cost is that a rank which finishes and then idles for ever keeps the run open until `headrace stop`.

## Exit status and headline

Both come from one list of bad endings in `watch/diagnosis.py`. The first idea was to go by the ledger alone, where a rank that ended
without closing its `Producer` has died. That is wrong both ways: a simulation can crash after its close, and a script
can end well without one. So a launcher records the exits that it saw (`client/exits.py`), and the ledger decides only where there was none.

## A deadline for stop

`patience_s` ran from the last version, so a stop never gave up while training went on. With six trainers on a shared machine, one run each,
`stop(patience_s=2)` took 11.4 s before and 2.5 s after. The deadline is kept with the keeper's other state as a time of day, so a keeper that takes
over need not start it again. The launchers' own stop, after the simulation has exited, still has no deadline: a long drain is then what the user wants.
