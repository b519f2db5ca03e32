# Frameworks, teams and buffers: told, or refused

**The problem.** Nine bugs were left where Headrace answered a question that has no answer, or guessed one. Each had a script that showed it, and most had had a fix that guessed more finely.
This ends 5008, 3041, 527, 8004, 3036, N21, 7003, 6003 and N54.

| Bug | The guess | The rule now |
|---|---|---|
| 5008 | A script reads `process_index` only to find the main process, so 0 and 1 will do | It is refused. Accelerate's own code still gets 0. |
| 3041 | Teammates with equal digests of their batches and sums have done the same work | The script says `validation="whole"` or `"divided"`. |
| 527 | The value for a plateau's step is at hand when the step is due | A step with no value is owed. A value that a resume cannot give again is refused. |
| 8004 | After a `break` there is nobody to wait for | The trainer leaves the run and waits, or raises. |
| 3036 | A teammate that has not exited with an error within 5 s is done | An exception at hand is a failure, unless `close(ok=True)`. |
| N21 | A statistic is a mean | The script names each reduction. |

## A validation's sums (3041)

Only what depends on the answer is refused: a sum, `all_gather` and TorchMetrics. A mean, a maximum and a minimum are the same either way. `use_distributed_sampler=False` still means "divided", as under DDP, so those scripts are unchanged.
The old rule counted a case once along `"data"`, but once for each trainer along other dimensions, so tensor parallelism over two gave 200 for 100 cases. That was a second guess: that those trainers hold parts of a domain. "Whole" now takes the captain's value alone.
It still communicates, so that teammates which draw other random numbers log the same score.

## A plateau's step (527)

The first plan was to put the due step and its value in the checkpoint. That cannot be: the validation runs after the version is decided, and a version's bits never change. But the *debt* can be state, since every replica sees that the next decision brought no value.
So it is saved with the schedulers, only while there is one, which leaves older checkpoints their digests. A resumed trainer validates after its first batch, and pays.

| Option | Why not |
|---|---|
| Validate before the first batch | Tried earlier. A callback that watches a training metric raised at every start. |
| Keep the value in a file of the run's | Exact after an orderly close, but a crash during the validation leaves none, so a debt is needed as well. |
| Let any trainer pay | One whose first validation is merely late would pay, and send the same value again at the next step. Only a trainer that has missed versions pays. |
| Owe a training epoch's mean too | After a resume at an epoch's end, the next mean comes when the next step is due. The plateau would lag by an epoch for good. So that is refused. |

The cost is that such a step comes one version late, with that version's score. Stops at 3; at 3 and 4; and at 3 and 6, with epochs of 3, all end at version 10 with the three steps and the rate of Lightning alone.

## Waiting after a `break` (8004)

An earlier entry ruled waiting out, because a `break` that ends an epoch looks like the last one. That is still so, and now the wait decides it: the trainer leaves the run, and more training is refused. It must leave, or the main trainer might wait for its vote.
The same rule covers a call inside the loop, and a `break` from an iterator that is still held, which deleted the saves that a trainer kept in case the main one had left. Once the stream has ended nothing is closed, so `for epoch ...: wait_for_everyone()` works as before.

Lightning had a second cause: a fit that stopped early released its lock, so others could not wait for it. It now keeps the lock, and every fit counts one barrier at its end, or a fit that ran to the stream's end would be one ahead.
A wait that runs out used to warn and go on to a stale file. It raises, except for the one that Headrace itself makes at a fit's end.

## A close with an exception at hand (3036)

Python cannot show whether a script will get over an exception. The 5 s, two states of doubt and `_exits.c` are deleted. `KeyboardInterrupt` counts as a failure too, since a `finally` cannot tell it from any other. `SystemExit(0)` and a generator's end do not.
A wrong guess of the new test: that the closing trainer's own loop would end quietly if it went on. It raises as the others do, which is kept, since the team then has one outcome.

## Maxima (N21)

They take the way that `RunningNorm`'s extremes took, beside the gradient, since the all-reduce can only add. That layer sends only the elements that changed. This is wrong for a script's own buffer, which may fall: one trainer stays at 5, another goes to 3, and 3 wins.
So those are all sent with every gradient, at about 12 bytes each. A flag in the vector for "unchanged" would save that, but must survive the narrow wires, and was not built. `MinMaxObserver` had the same bug with nothing named, and is mended.
Moving averages of extremes, and histograms, are still means. So are observers by channel, which watch weights, and so agree.

## Single rows (7003)

The request already carried the team's size. But the search for a partner ran only when the whole request was for two, so lone trainers with larger batches had the bug too.
One stager with nine samples in stock, of eight shapes, with no replays, for 600 batches:

| Request | Single rows before | After | Mean size before | After |
|---|---|---|---|---|
| 2, for each of 2 | 330 | 0 | 1.50 | 2.08 |
| 2, for each of 4 | 333 | 0 | 1.52 | 2.13 |
| 3, alone | 149 | 0 | 2.13 | 2.33 |
| 8, alone | 131 | 0 | 2.27 | 2.40 |

Only searching for a partner was tried first. With three shapes and half replays, the first request's mean size fell from 3.92 to 2.00: two samples that waited took two of the four places in every draw.
So when the first sample is alone, a whole batch more is drawn, which gives 3.41. A sample whose shape no other has is still served alone in the end.

## Doors (6003, N54)

A process group that exists before the gate is refused. Its ports were open until then, and nothing of ours can act earlier; but such a script now fails at its first start, and so is not left running.
`SavedSamples` and `held_out` turn core dumps off, as a `Trainer` does.
