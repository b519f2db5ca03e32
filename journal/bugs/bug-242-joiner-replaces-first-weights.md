# Bug 242: a joiner's random weights replaced committed first weights

**How it showed.** A trainer with pretrained weights, committed as version 0, was long in its first batch. The leader was killed, the stager restarted, and a second trainer joined. Both went on from the second one's random weights, with no error.

**Who found it.** An independent tester.

**Cause.** The fix of [bug 363](bug-363-corrected-first-weights.md) takes other first weights if the leader has seen no holder. A new leader has seen none, and it counted only active trainers.

**Fix.** An absent trainer counts as a holder. One that has yet to attach to its stager counts after 2 s, since until then it may be the newcomer itself.
A stager remembers that the weights were held, whoever leads, and has its new trainers load them.
Neither other weights nor another model are taken while an absent trainer or an unreached node is waited for, and `status` names that wait.

**Cost.** An untrained run that was killed, and is started again on other nodes with other first weights, waits `training.wait_for_node_s` (60 s) for the old nodes. To correct first weights, the stagers must be restarted as well as the keepers, as a stop and a start do.

**What stays.** If the leader and every holder are dead or given up, and the joiner's stager is new, its weights are taken. That is just what a run looks like that was killed and started again with a corrected script, so keeping the weights there would bring back bug 363. Only a word from the user could tell the two apart.
`tests/known/admitted/first_weights_are_replaced_after_a_joint_crash.py` shows it.

**Test.** `tests/protocol/test_first_weights.py`, from `test_they_outlive_their_only_holder` on. The tester's script on real processes now ends with the pretrained weight.

**Tried by a second tester.** The finder's script passes. On real processes, pretrained first weights outlived their only holder. After everything was killed, corrected ones were taken: also if the trainer started before the keeper, or paused for 8 s before its loop.
On another node they were taken after the 60 s, and `status` named the wait.

**Ended** by [first and replaced weights](../first-and-replaced-weights.md). Its tests are now in `tests/protocol/test_first_weights.py`.
