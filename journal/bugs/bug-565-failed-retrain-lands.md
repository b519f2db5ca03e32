# Bug 565: `headrace retrain` said that the old training went on, and then the new one took over

**How it showed.** In a run of real processes under random faults, one of three new trainers was killed just as the takeover began. The command failed, and the file's weights replaced all of the training all the same.

**Who found it.** A tester who did not write the code.

**Cause.** The command gave its verdict at the first failure, while another new trainer's offer was being committed. An interrupt had the same gap.

**Fix.** The leader's answer says whether a takeover is offered or landing. After a failure or an interrupt, the command waits until none has been for 5 s, in which launchers end the other new trainers, and reports one that lands.
A launcher may be frozen for longer, so a new trainer also looks at its own order before it saves the state that would take over.
The command also says every 30 s what the run waits for: behind trainers that hung, it was silent.

**Test.** `tests/cli/test_retrain_command.py`.
