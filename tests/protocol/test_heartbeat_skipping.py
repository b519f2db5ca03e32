from types import SimpleNamespace

import pytest

from headrace.protocol.run.membership import LARGE_GRID, HeartbeatSkipping, LeaderTicked

HEARTBEAT_S, GAP_S = 0.16, 0.32


def heartbeats(stagers, versions_until_s, suspected=()):
    """When heartbeats go out in 10 s, if a version is decided every GAP_S until then."""
    seen = dict.fromkeys(range(stagers), SimpleNamespace(status=None))
    membership = SimpleNamespace(seen=seen, heartbeat_s=HEARTBEAT_S, needy=set())
    skipping, sent, due_at = HeartbeatSkipping(0.0), [], 0.0
    for now in (tick / 50 for tick in range(500)):
        tick = LeaderTicked((), min(now, versions_until_s) // GAP_S * GAP_S, all_take_part=not suspected)
        if now >= due_at and not skipping.can_skip(membership, tick, due_at, now):
            sent.append(now)
            due_at = now + HEARTBEAT_S - 1e-9
    return sent


def test_a_large_grid_on_time_gets_few_heartbeats_and_all_during_compute():
    sent = [at for at in heartbeats(512, versions_until_s=10) if at > 1]
    assert 8 <= len(sent) <= 15
    assert all(0.25 < at % GAP_S / GAP_S < 0.55 for at in sent)


def test_every_heartbeat_is_sent_again_once_a_version_is_late():
    last_version_at = 16 * GAP_S
    sent = [at for at in heartbeats(512, last_version_at + 0.01) if at > last_version_at + GAP_S]
    assert sent[0] < last_version_at + GAP_S + HEARTBEAT_S
    assert sent[10] - sent[0] == pytest.approx(10 * HEARTBEAT_S)


def test_a_version_is_late_just_as_soon_after_a_standstill():
    membership = SimpleNamespace(seen=dict.fromkeys(range(512)), heartbeat_s=HEARTBEAT_S, needy=set())
    skipping = HeartbeatSkipping(0.0)
    for decided_at in GAP_S, 2 * GAP_S, 60.0:
        tick = LeaderTicked((), decided_at, all_take_part=True)
        skipping.can_skip(membership, tick, decided_at, decided_at)
    assert not skipping.can_skip(membership, tick, 61.0, 61.0)


@pytest.mark.parametrize(("stagers", "suspected"), [(LARGE_GRID, ()), (512, (7,))])
def test_a_small_grid_or_one_with_a_suspected_member_misses_none(stagers, suspected):
    assert len(heartbeats(stagers, 10, suspected)) == 63
