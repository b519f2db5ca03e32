# Bug 230: a stop's deadline undoes versions that all trainers had confirmed

**How it showed.** Three trainers agreed on 30 versions. Two went to validate, and the third made one more. `headrace stop --patience-s 2` then closed the run at its last commit, before all 30.

**Who found it.** An independent tester.

**Cause.** The trainer that answers holds only the last version, which has one vote of three. Only the busy two hold the one before. Since [bug 301](bug-301-minority-wins-the-vote.md), a deadline does not save what a minority computed.

To the leader, this looks just like the case of 301, in which the third trainer's step is wrong. So the last version cannot be saved, and somebody who answers must still have the one before.

**Fix.** A trainer whose gradient counts is waiting for the update, and votes at once. So a version can lack votes if fewer than half of the replicas had a gradient in it, and the leader says when that is so (`Assignment.keeps_base`).
Each stager that contributed then has one trainer save its state just before it applies the update, as for a joiner, and keeps that snapshot until the vote is on record (`protocol/recovery/donor.py`).
At the deadline the leader commits it, and undoes only the one step that nobody has confirmed. The snapshot is in the stager's memory, whose budget already has room for one, so nothing more is held on a GPU.

**Cost.** One save in each such round: on one core, with fused Adam, 5 ms for 1 M parameters and 32 ms for 10 M, where the update and its digest take 4 and 18 ms. It has not been measured on a GPU.
With one or two trainers, or while half take part, there is none. Protocol 6: `Assignment` and `Status` have one more field each.

**What is left.** Most trainers may be *frozen* between submitting a gradient that counts and applying its update. Nothing was kept then, and a deadline that passes while they are still frozen undoes as much as before.
So it does if the stagers that kept the snapshot are restarted meanwhile.

Only a save in every round would end the first. No order of applying does: whoever goes first gives the old version up before anybody has confirmed the new one, and all the others may freeze just then.
By the figures above, that would make every update of every run with three trainers two to three times as long, and copy the whole state off a GPU in each step. So it is possible, and was not done.

**Test.** `test_a_deadline_undoes_only_the_step_that_is_unconfirmed` in `tests/protocol/test_minority.py`, with a right step, a wrong one and a change of leader. `test_a_deadline_does_not_make_it_the_last_checkpoint` still holds.
`tests/known/admitted/deadline_after_a_freeze_in_mid_step_undoes_all.py` shows what is left. `tests/model/Salvage.tla` has the rule, without the freeze.

**Tried by a second tester.** It held. Three real trainers with Adam and batch norm were starved, so that 377 of 425 updates had one gradient, and the stagers' memory and descriptors levelled off.
A deadline then committed the version before the last, whose exported weights were those that a trainer had held. So did 60 drawn stories with joiners, changes of leader and three kinds of stop.

**Ended.** A trainer whose peers are frozen now repeats its step from a copy, so a deadline finds the version confirmed. `test_a_deadline_that_finds_the_peers_frozen_undoes_nothing` shows it. In a run of over four nodes, all but one would have to freeze within one step. See [two computations](../two-computations.md).
