# Nobody waits for ever for a run that has closed

**The problem.** Five known bugs had one root: after the close the keepers exit, and then nobody is left to ask.

| Bug | What happened |
|---|---|
| [N60](bugs/bug-n60-slow-link-delays-the-close.md) | Only the keeper that was sending the last checkpoint stayed. If it died, the late trainer raised. |
| [N62](bugs/bug-n62-missed-close.md) | A process that saw no keeper's directory and was left no `Farewell` waited for ever. So did a keeper that was down at the close. |
| N63 | A trainer that saw no keeper's directory raised, if its stager missed the close. |
| [N64](bugs/bug-n64-ending-lost-with-a-slow-note.md) | A rank's ending was lost to three faults at once, and a run with no launcher waited for that rank for ever. |
| [7030](bugs/bug-7030-sleeper-of-the-old-run.md) | A leftover process of a run that never closed stopped the next run from the same files. |

## The design that was not built

All keepers were to stay until every member on record had acknowledged the close, or for a fixed time, and `Farewell` was to go. Reading showed three faults in it. None was measured.

- The close already waits until each member has signed off or is lost. So the only ones left to wait for are the lost, most of which are dead. Every run that had lost a process would end late by the whole time.
- A keeper holds its directory's lock, so a resume would wait for as long, and a preempted job has no such time.
- A `Farewell` waits in a socket for any length of time, and outlives the keepers. Without it, a paused feeder that today exits with 0 within seconds of waking would exit with an error, days later.

## What was built

**The keepers leave together.** A heartbeat says whether its keeper is *needed*, and all stay while any is, or for 10 s after such a one falls silent. A keeper is needed while it sends the last checkpoint (N60).
The leader is needed while it awaits a *straggler* (N63): a node that was lost less than `wait_for_node_s` ago, has not joined since, and has a trainer that sees no keeper's directory.
That alone kept keepers up to 60 s after a close, and the outside check's R6, which allows 40, failed on two seeds. So the stay also ends 30 s after the close.
That is the only kind of process that a keeper can give something which it could get nowhere else. So a run on one file system, as under Slurm, never waits for a lost node.

**What was started by hand gives up** after `run.give_up_s` (N62), with status 4. The default of three days is a choice: the process may be a feeder in a job of its own, whose training job is queued.

| Trap | Rule |
|---|---|
| A simulation's job waits hours for the training's | A launcher's processes never give up, as the launcher has its own limits. A feeder does not count while a rank is open. |
| A follower waits through a requeue | It starts to count again if a launcher or a queued job is to go on. |
| A suspended job | Looks are counted, and not seconds. |
| A long outage of the keepers ends the only replica, which is why no limit was set before | A trainer first writes its version to a file. A team gathers it whole. |

A keeper that was down at the close, and sees it in the others' directories, used to stay in case of a resume. But one that has the close on its own disk leaves after 20 s, so a resume already needs the keepers to be started together. Both now wait the same 20 s, unless told to resume that close.

**A stream ends once no rank has been open for `give_up_s`** (N64). The plan was to have the next feeder report the ending as `unknown`. That would not have helped: a feeder in a new container cannot tell that the rank has gone, and a run waits for an `unknown` rank too.
The leader's rule also covers a rank that died and is never run again. The ledger still shows such a rank as unfinished.

**`headrace init --anew`** draws `run.founding`, which goes into the links' key (7030). A leftover process then fails the handshake, and never testifies. `run.id` could not serve, since ranks find their feeder by it, and the point of copying the files is to keep the ranks.
No launcher can draw it by itself: a directory with only those two files is also what emptied disks look like. `storage/closed_runs.py` stays, because the documents promised that a plain copy works after a close.

**Stacks at a timeout** (N65, not explained). A trainer in a native call prints no traceback at an interrupt. With its second interrupt the launcher now sends a signal that `faulthandler` answers. A watchdog by `dump_traceback_later` would need no launcher, but a process has only one, which may be the script's.

**News of replaced keepers** was learnt and passed on with no check. Now an entry must name a keeper of the run and two valid addresses that are no other keeper's in run.toml, and a process keeps at most 256. Someone who has the secret can still redirect a keeper, as they can stop the run.

## What is left

- A trainer that sees no keeper's directory, and wakes after the keepers have gone, raises: no process has the final version. So does one whose stager has died, after `give_up_s`.
- A trainer whose stager had taken its gradient, and then missed the close, is told to look that gradient up in the ledger.
- Only the leader that lost a node knows to wait for it. A takeover in between ends the wait.
- A trainer begins to count when its stager has given up, so it can wait for twice `give_up_s`.
- A feeder that gives up, three days after its last rank, takes its unsent samples with it.

**Tests.** `tests/protocol/test_last_checkpoint.py` and `test_deserted_stream.py`, `tests/system/test_giving_up.py` and `test_missed_end.py`, `tests/team/test_giving_up.py`, `tests/ledger/test_old_disks.py`, `tests/cli/test_init_anew.py`.
