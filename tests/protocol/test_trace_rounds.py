from headrace.keeper.leader import Leader
from headrace.protocol.round.round import RoundPhase
from tests.protocol.script import story


def test_a_trace_that_begins_just_after_a_swap_gives_the_phase_to_its_own_round(monkeypatch):
    step, seen = Leader._step_rounds, []

    def looking(leader, event):
        current = leader._rounds.round
        if current.phase is RoundPhase.DECIDING and leader.commit_log.version > current.base:
            seen.append((leader._recorder._base(), current.base))
        return step(leader, event)

    monkeypatch.setattr(Leader, "_step_rounds", looking)
    with story() as run:
        run.until("a swap has landed before the round has heard", lambda: seen)
    assert all(recorded == own for recorded, own in seen)
