# Bug 707: a trainer that kept dying by a signal was restarted for ever

**How it showed.** A trainer aborted at its first batch, or was killed by one sample. The run drained for ever.

**Who found it.** Independent review and testing.

**Cause.** No signal, and no status above 128, counted as a failure.

**Fix.** A crash counts like any error. Being killed counts while the run drains, since nothing else would end it then.

**Cost.** A trainer that is killed four times in a row during the drain, each within a minute of its start, is given up.

**Test.** `test_a_trainer_that_always_dies_is_given_up` in `tests/cli/test_failures.py`.

**Tried by a second tester.** A trainer that took over a minute to reach each crash was never given up, and the run still drained for ever. Once every trainer has been restarted four times in the drain, `headrace run` now stops the run
when no version has come for 30 s, as a Slurm job does. The test is `test_a_drain_that_no_trainer_will_see_to_is_ended` in `tests/cli/test_last_exits.py`.

## The sample is dropped

**What was left.** The run ended, but only by failing. While the simulation ran, the sample was served to each new trainer, and each death undid the training since the last commit.

**Cause.** A dead trainer's samples went back to the buffer with no count.

**Fix.** A block notes which trainers died with which of its samples (`stager/samples/deaths.py`), and the notes go with it in a handover, which is just what a stager does when it has lost its trainer.
Samples that two trainers have died with are served one to a batch. The one that a third dies with is dropped as `fatal`, and `status` says so. A sample that kills only when it is replayed takes its block out of the reservoir.
An error that ends the script counts as a death, though the trainer then leaves in good order. A `break`, an exit or Ctrl-C does not. Halving the batch at each death was considered: it takes more deaths than a launcher allows.

**Cost.** The protocol changes (`Block.deaths`, and `crashed` in `Abandon`), and the ledger has a new reason. Each such sample costs three deaths. After two deaths with one batch, using up that batch takes a round for each of its samples.
A harmless sample can go with the culprit: if nothing else is left to fill a batch of two, or if the loop fetches ahead and holds several batches. The reason is true of it too, as three trainers did die with it.

**Test.** `tests/protocol/test_fatal_sample.py`, and `tests/system/test_fatal_sample.py` with real deaths. The simulator holds each `fatal` against the trainers that were served it.

**Tried by a second tester.** Harmless samples were dropped as `fatal` in four ways, and each has a test in those two files.

- Trainers that were suspended and then killed counted against a batch that they had been served and never taken. Only a batch that was taken counts now, or one whose copying raised an error.
- Ctrl-C in a call hangs up, which counted as a death with whatever the loop had fetched ahead. The trainer now gives those batches back first.
- At a prompt or in a notebook, any earlier error made a plain `close` count as a death.
- In a drain, a batch is taken back from one hung trainer after another. When three were then killed, all of it was dropped. A third death now counts only for a sample that was served apart.

One limit stays. A script that fails on any batch, as by a typing error, costs a sample or two at each start from the third, since it does die with them.

## A held-out sample

**What was left.** One that killed in `evaluate` was not counted, so it was lent again and again, until the launcher gave up.

**Fix.** A trainer that dies at the version of an evaluation that it has not answered is noted against those samples (`stager/samples/eval_buffer.py`). Those that two trainers have died with count in no score
until each has had a trial: one more call of `evaluate`, with that sample alone, whose loss is not recorded. One that passes counts again. One that a third trainer dies with is left out, and the stager's log names it.
Its fate stays `held_out`, which was final when it came.

**Cost.** Three deaths for each such sample, and a call of `evaluate` for each suspect.

**Test.** `tests/protocol/test_fatal_evaluation.py`.

**Tried by a second tester.** After two crashes, every later score could be of one sample. Both causes have a test in that file.

- A trial was lent after the real evaluation, so it came too late whenever that outlasted the round, and the suspects were never cleared. A trial that came too late now goes first at the next evaluation.
  The cost is that such a trainer gives no score for up to one evaluation for each suspect.
- A death in the forward pass counted against samples that had been lent and not yet read, and the log blamed them. A trainer that dies while it computes a gradient no longer counts.

## A death in the copy

**What was left.** A trainer that was killed while it copied a batch, as for lack of memory, was not counted: one sample killed 62 trainers in 20 s. Its stager could not tell it from one that was suspended, and killed with the batch unread.

**Fix.** While it copies a batch, a trainer keeps that batch's number in a mark in the shared memory, which its stager reads when the link goes down (`stager/training/marks.py`).
The mark is cleared afterwards, since the next batch is copied ahead, and may then wait a long time to be taken.

A message before and after each copy was tried first, and also worked. It wakes the stager twice more for each batch, and gives every simulated run another schedule.
Two of the tests that were run then failed. One was looked at: `test_and_through_its_being_declared_lost_and_joining_again` expects a stager to join within 0.3 s of its start, and in that schedule it had not. The other was not identified.

**Cost.** One more field in `BatchRef`, and 4 kB of each stager's memory. Beyond 512 trainers on one node, the rest have no mark.

**Test.** `test_one_that_kills_while_its_batch_is_copied_is_dropped_too` in `tests/protocol/test_fatal_sample.py`, and the case `killed-in-the-copy` in `tests/system/test_fatal_sample.py`.

**Tried by a second tester.** With the mark never written, the case `killed-in-the-copy` fails. In real runs of 400 samples, with one trainer and with two, exactly one was dropped as `fatal`, and the run closed.
By reading: a trainer maps the mark for writing, and a mark that is lent again names no batch of its new holder, since a stager gives no number twice. No GPU was tried.
