"""Fixes that changed an expression, and so left no guard to remove. Each mutant puts the old bug back.

The text is looked for in the whole package, so it may move. If it is rewritten, it must be here as well.
"""

from typing import NamedTuple


class Reversal(NamedTuple):
    invariant: str
    why: str
    fixed: str
    before: str


REVERSALS = [
    Reversal(
        "I17",
        "a cut-off row that finds no relay to borrow joins another",
        fixed="if reached and may_join else ()",
        before="if False else ()",
    ),
    Reversal(
        "I18",
        "a silent node's last word that its trainers need a snapshot stands",
        fixed="return seen.stuck_at is not None and not absent",
        before="return not seen.may_have_trainers",
    ),
    Reversal(
        "I19",
        "a put that finds no record is `ring_full` on its receipt, as in the ledger, even after a stop",
        fixed="0, self, samples, RING_FULL, None,",
        before="0, self, samples, Reason.RUN_ENDED if self.writer.stopped else RING_FULL, None,",
    ),
    Reversal(
        "I18",
        "a stager is hungry by its fill alone, however small its trainers' batches have become",
        fixed="statuses[s].samples.fill < HUNGRY_FILL",
        before="statuses[s].samples.demand_weight > HUNGRY_FILL",
    ),
    Reversal(
        "I11",
        "a trainer that is ready is awaited after one miss, though it has not begun",
        fixed="is_ready and self.speed.misses <= 1",
        before="is_ready and not self.speed.misses",
    ),
    Reversal(
        "I1",
        "a run that has gone on from a backup cannot hide that by passing a witness's numbers",
        fixed="if self.is_of_a_lost_history(pointer.terms):",
        before="if False:",
    ),
    Reversal(
        "I1",
        "a witness of a run that never closed stops one that has begun anew",
        fixed="if self.is_of_another_run(pointer.founding):",
        before="if False:",
    ),
    Reversal(
        "I1",
        "only a close with all that it was told makes a witness a sleeper",
        fixed=" and all(map(int.__le__, self.extent, run.extent))",
        before="",
    ),
    Reversal(
        "I1",
        "a close does not excuse a backup of the same run",
        fixed="run_in(self.founding) != run_in(founding) and any(",
        before="any(",
    ),
    Reversal(
        "I1",
        "a witness of a term that is no longer listed is held only to the oldest that is",
        fixed="if mark in marks else terms",
        before="if mark in marks else ()",
    ),
    Reversal(
        "I1",
        "a term's first segment notes where the term began",
        fixed="if not self._has_filed:",
        before="if False:",
    ),
    Reversal(
        "I1",
        "a stager passes on what a trainer was told in a history that the run may lack",
        fixed=" or word.is_of_a_lost_history(run.terms)",
        before="",
    ),
    Reversal(
        "I1",
        "a stager that doubts its leader goes on calling the keepers",
        fixed="bool(self._doubted(run)) or any(",
        before="any(",
    ),
    Reversal(
        "I1",
        "a stager keeps its own testimony, though a leader calls it first",
        fixed="view.told_before.hear(view.testimony(self._member.name))",
        before="pass",
    ),
    Reversal(
        "I1",
        "a trainer's commit is paired only with the mark that came with it",
        fixed="self.departure.witnessed,",
        before="self.committed,",
    ),
    Reversal(
        "I18",
        "a sleeper keeps no keeper from taking charge",
        fixed='"" if peers.is_a_sleepers(self._testimony, pointer) else ',
        before="",
    ),
    Reversal(
        "I18",
        "no leader steps down for a sleeper",
        fixed=" if not self.is_a_sleepers(word))",
        before=")",
    ),
    Reversal(
        "I18",
        "the pointer lists the runs that closed, for those who did not see it",
        fixed="earlier=self._earlier)",
        before="earlier=())",
    ),
    Reversal(
        "I18",
        "a keeper whose bid is seen to be in says that it leads",
        fixed="has_won or self.phase",
        before="self.phase",
    ),
    Reversal(
        "I18",
        "a leader that is heard during a slow read is not replaced",
        fixed="UNHEARD_SILENCE_S and peers.leader_heard_at == self._heard_at",
        before="UNHEARD_SILENCE_S",
    ),
    Reversal(
        "I18",
        "a cut from everybody does not make a keeper unfit",
        fixed=" and now - self._alone_at > JOINING_S",
        before="",
    ),
    Reversal(
        "I18",
        "an unfit keeper does not bid for being called by more nodes",
        fixed="is_fit and self._callers.outnumber(",
        before="self._callers.outnumber(",
    ),
    Reversal(
        "I18",
        "an unfit keeper does not bid for being quicker",
        fixed="is_slow &= now - self._unfit_at > UNFIT_S",
        before="pass",
    ),
    Reversal(
        "I18",
        "a swap is tried for longer if etcd is slow",
        fixed="now - self._doubted_at > patience_s",
        before="now - self._doubted_at > GIVE_UP_AFTER_S",
    ),
    Reversal(
        "I18",
        "a donor that has failed a stager is named last",
        fixed="if not failed:\n            donor",
        before="if True:\n            donor",
    ),
    Reversal(
        "I18",
        "a snapshot stands in for updates that only failed donors have",
        fixed="0 if has_untried and",
        before="0 if False and",
    ),
    Reversal(
        "I18",
        "a commit is not asked again of a donor that has lately failed",
        fixed="self._suspects |= dict.fromkeys(",
        before="self._suspects = dict.fromkeys(",
    ),
    Reversal(
        "I18",
        "after a failure, a commit is asked of a relay",
        fixed="if self._has_failed and donor.stager",
        before="if False and donor.stager",
    ),
    Reversal(
        "I18",
        "a drain gives up no samples that are on a live link",
        fixed="still_s = min(still_s, self._limit_s)",
        before="pass",
    ),
    Reversal(
        "I18",
        "a drain waits for a trainer that is catching up",
        fixed=" or (s.node.active and not s.catch_up.failed)",
        before="",
    ),
    Reversal(
        "I18",
        "a drain gives up no samples while their number changes",
        fixed="held != self._stuck[0] or ",
        before="",
    ),
    Reversal(
        "I18",
        "a drain gives up no samples while no trainer could take them",
        fixed="or not usable or any(usable)",
        before="or any(usable)",
    ),
    Reversal(
        "I18",
        "a drain gives up no feeder's samples while no stager has room",
        fixed=" or not any(each.samples.fill < HUNGRY_FILL for each in takers)",
        before="",
    ),
    Reversal(
        "I18",
        "a wait for samples that are out of reach is no stall of training on",
        fixed="min(self._still_s(now), now.awake - self._cut_off_at)",
        before="self._still_s(now)",
    ),
    Reversal(
        "I18",
        "a drain counts a stager's answer however late it comes",
        fixed="are_used and all(seen.status for seen in awaited.values())",
        before="are_used and self._membership.silent(now.awake).isdisjoint(awaited)",
    ),
    Reversal(
        "I16",
        "all keepers stay while one is sending the last checkpoint",
        fixed=" or self._peers.any_needed(since=now - LONGEST_LINGER_S)",
        before="",
    ),
    Reversal(
        "I16",
        "the keepers stay for a lost node that sees none of their directories",
        fixed=" or bool(is_awaiting)",
        before="",
    ),
    Reversal(
        "I18",
        "a stream ends once its ranks have long been gone",
        fixed="(counts.finished >= ranks or is_deserted)",
        before="counts.finished >= ranks",
    ),
    Reversal(
        "I18",
        "a keeper that exits leaves a Farewell to those who asked",
        fixed="while self._awaiting_farewell:",
        before="while False:",
    ),
    Reversal(
        "I18",
        "no Farewell is left of a close that came before the asker",
        fixed=" and not self._knows_of_a_close:",
        before=":",
    ),
    Reversal(
        "I11",
        "one pause sidelines nobody, though it holds up the round",
        fixed="is_both and not is_one_pause",
        before="(is_both and not is_one_pause) or is_held_up",
    ),
    Reversal(
        "I11",
        "the far slower of two nodes does not set the pace",
        fixed="len(computes_s) == 2 and max(computes_s)",
        before="False and max(computes_s)",
    ),
    Reversal(
        "C6",
        "a retrain that was called off stays so under the next leader",
        fixed="self.log_state = LogState.unpack(keys)",
        before="self.log_state = LogState.unpack(keys); self.log_state.called_off = ()",
    ),
    Reversal(
        "C6",
        "only a retrain's trainer saves the retrain's source",
        fixed="replace(request, is_retrain=self._newcomer.takes_over(run))",
        before="replace(request, is_retrain=True)",
    ),
    Reversal(
        "C3",
        "a disk that is short of room for a moment does not thin the history",
        fixed="committed_at - self._short_since >= FULL_FOR_S",
        before="True",
    ),
    Reversal(
        "I18",
        "a stager that is left out of rounds hands its samples over in a drain",
        fixed="if last_samples and rounds.suspected else []",
        before="if False else []",
    ),
    Reversal(
        "I18",
        "a link that is silent has no room",
        fixed="not (self.down or self._is_silent)",
        before="not self.down",
    ),
    Reversal(
        "I18",
        "a drain takes back the batches of a trainer that has yet to apply what it was sent",
        fixed="each.replica.version < view.version - 1",
        before="each.replica.sent < view.version - 1",
    ),
    Reversal(
        "I18",
        "a drain takes back a laggard's batches for its neighbour",
        fixed=" or any(each not in behind for each in self.active())",
        before="",
    ),
    Reversal(
        "I17",
        "a row that is cut off from the leader alone is lent a relay",
        fixed=" + self._lend_relays(join.member, relays, now)",
        before="",
    ),
    Reversal(
        "I12",
        "new weights, and not only a retrain's, outdate a snapshot on its way",
        fixed="restored_at, _ = run.assignment.recovery.restore if run.assignment else (0, 0)",
        before="restored_at = run.assignment.joining.weights.retraining.version if run.assignment else 0",
    ),
    Reversal(
        "I16",
        "training on outlasts an outage of its nodes",
        fixed="if self.waiting_for or self._absences.awaited:",
        before="if self.waiting_for:",
    ),
    Reversal(
        "I16",
        "training on that no trainer chose to leave is said to be cut short",
        fixed="has_left = self._log_state.left_with >= max(0, self._commit_log.version)",
        before="has_left = True",
    ),
    Reversal(
        "I16",
        "training on that was asked for, and that never began, is said to be cut short",
        fixed="if self._is_training_on_cut(now):",
        before="if self._log_state.training_on_from and self._is_training_on_cut(now):",
    ),
    Reversal(
        "I16",
        "time in which no trainer was at hand does not count as training on",
        fixed="has_trainer = any(",
        before="has_trainer = True or any(",
    ),
    Reversal(
        "I18",
        "a trainer that is seldom there waits for the last fresh samples, in place of replays",
        fixed="if is_visiting and is_short and",
        before="if False and",
    ),
]
