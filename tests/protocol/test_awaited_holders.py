"""Whom the leader waits for when no replica answers, on its machines alone (I20).

In a whole run several waits overlap, so that a story seldom shows what any one of them is for.
"""

from types import SimpleNamespace

import pytest

from headrace.core.layout import Layout, Member
from headrace.core.messages.assignment import RecoveryOrders
from headrace.core.settings.config import Config
from headrace.protocol.effects import Instant
from headrace.protocol.log.log_state import LogState
from headrace.protocol.recovery.absences import Absences
from headrace.protocol.recovery.restores import Restores
from headrace.protocol.recovery.schedule_events import Outlook, ReadCheckpoint
from headrace.protocol.run.membership import RESTART_S, AdoptLayout, DonorsNamed, Membership
from tests.protocol.rig import STATE, status

VERSION, SAVED = 9, 3
WAIT_FOR_NODE_S = Config().training.wait_for_node_s


class Leader:
    """Stager 1 answers, and has a trainer that needs the current version. Stager 2 has fallen silent."""

    def __init__(self, last_word, is_ruined=False):
        layout = Layout(1, (tuple(Member(n, f"node-{n}", "", "") for n in (1, 2)),))
        commit = SimpleNamespace(file=SimpleNamespace(number=SAVED, name="checkpoint"), state=STATE)
        commit_log = SimpleNamespace(
            log_state=LogState(layout=layout),
            pointer=SimpleNamespace(term=1, commit=commit, history=()),
            version=VERSION,
            states={SAVED: STATE},
        )
        commits = SimpleNamespace(
            newest_saved=SAVED,
            is_ruined=lambda _: is_ruined,
            donors=lambda _: [],
            is_backing_off=lambda _: False,
            **dict.fromkeys(("is_missing", "pauses_rounds", "saved", "is_under_way", "is_landing"), False),
        )
        vote = SimpleNamespace(is_stuck=False, is_abandoned=False)
        rounds = SimpleNamespace(vote=vote, is_stuck=False, disputes=SimpleNamespace(upheld=0))
        self.membership = membership = Membership(commit_log, Config(), 0.0)
        membership.step(AdoptLayout(layout), 0.0)
        membership.seen[2].status = status(2, replicas=0, heartbeat=membership.heartbeat, **last_word)
        self.absences = Absences(commit_log, membership, Config(), 0.0)
        self.restores = Restores(
            commit_log, membership, rounds, commits, self.absences, Config(), Instant(0.0, 0.0, 0.0)
        )
        self.at(0.0)

    def at(self, now, **answer):
        """Whether it sets about going back to the checkpoint."""
        statuses = [status(1, replicas=0, **answer or {"blank": 1})]
        self.absences.survey(statuses, has_replica=False, is_needed=True, past_deadline=False, now=now)
        outlook = Outlook(statuses, [0], None, frozen=False, final=False, past_deadline=False)
        effects = self.restores.consider(outlook, Instant(now, now, now))
        return any(isinstance(effect, ReadCheckpoint) for effect in effects)


@pytest.mark.parametrize("is_named", [False, True])
def test_a_node_with_blank_trainers_is_awaited_only_if_it_has_been_named_a_donor_since(is_named):
    leader = Leader({"blank": 1})
    if is_named:
        leader.membership.step(DonorsNamed(RecoveryOrders(snapshot_donors={2: 1})), 0.0)
    assert leader.at(WAIT_FOR_NODE_S - 1) is not is_named


def test_a_node_that_wakes_as_its_wait_runs_out_is_given_the_time_to_restart():
    leader = Leader({"holds": VERSION})
    leader.membership.woken[leader.membership.seen[2].node] = 2
    leader.at(WAIT_FOR_NODE_S + 1)
    assert [(each.version, each.left_s) for each in leader.absences.awaited] == [(VERSION, RESTART_S)]


def test_no_trainer_is_dismissed_for_a_ruined_checkpoint_while_a_silent_node_holds_a_later_version():
    leader = Leader({"blank": 1, "holds": SAVED + 1}, is_ruined=True)
    leader.at(WAIT_FOR_NODE_S - 1)
    assert not leader.restores.error
    leader.at(WAIT_FOR_NODE_S + 1)
    assert "damaged or missing" in leader.restores.error


def test_the_run_does_not_go_back_while_a_trainer_that_is_behind_has_yet_to_say_what_it_holds():
    leader = Leader({"trainers": 0, "active": 0})
    assert not leader.at(60.0, behind=((SAVED, 0),))
    assert leader.at(120.0, behind=((SAVED, STATE),))
