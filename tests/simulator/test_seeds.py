import os
import subprocess
import sys
from unittest.mock import patch

import pytest

from headrace.protocol.recovery import replays
from headrace.protocol.round.attempt import Attempt
from tests.simulator.scenario import GREY, IN_PARTS, INT8
from tests.simulator.story import check_seeds, simulate

SEEDS, CHUNK = 500, 10
EVERY_TRAINER_LOST = range(18, 29)  # in about half of these

# Each found a bug in journal/bugs.md. A seed's sizes and kinds of fault stay the same as the code changes,
# though the timing of its events does not. So tests/protocol/ has each race as a scripted story as well.
REGRESSIONS = {
    1: "a stager in a group that is all suspected",
    12: "a replay of rolled-back samples",
    17: "a version announced before the log state had it",
    23: "a snapshot older than the trainer's own version",
    44: "rewinds with the ring's table full",
    113: "a tally after the run has stopped",
    199: "a trainer half as fast, whose batches cannot shrink",
    274: "a tally that was still in the ring when its feeder signed off",
    286: "the checkpoint named for a joiner after the run had moved on",
    425: "an older checkpoint offered as the current version",
    466: "a share thrown away just before its digest went on record",
    1878: "samples stranded beside trainers with shrunken batches",
    1899: "a trainer that always starts late in rounds that wait for samples",
    2188: "a joiner that went on asking a donor which a restore had left behind",
    2407: "healthy stagers expelled as the heartbeat quickened",
    2943: "a round whose only partial sum is from diverged weights",
    3321: "the only trainer leaving at a restored version",
    17063: "a feeder that woke to the close, and signed off before it took a waiting ring",
    20147: "the only trainer leaving just after its replica went wrong",
    200832: "feeders that were given up before the close, and heard of it afterwards",
    201664: "undeclared ranks whose feeders never reached a keeper",
    413857: "a burst of wrong steps that was taken for a step that is not reproducible",
    900095: "a rank that ended while its last incarnations waited for a slot",
    943364: "a restore that began as a joiner was sent for a snapshot that its stager had kept",
    1250105: "a trainer far behind, whose digest neither its stager nor the leader had seen",
    1500025: "two layouts of one epoch, as a tick both admitted stagers and expelled others",
    2050021: "a start that came and went before a resumed run's feeder",
    2050264: "a second start before a resumed run's feeder",
    2050429: "a third start before a resumed run's feeder",
    2500177: "a dead stager that the monitor counted as answering",
    2676396: "a restore that waited for a failed trainer, as a new one shared its node",
    3014622: "a loop that fetches ahead and has missed, holding the last fresh samples of a drain",
    3122400: "loops that fetch ahead, timed at nothing, whose peers' batches were cut to match",
    3500143: "a mean that was decided with one copy, as the other stagers were suspected in haste",
}


@pytest.mark.parametrize("first", range(0, SEEDS, CHUNK))
def test_every_promise_holds(first):
    check_seeds(range(first, first + CHUNK), must_see=("used", "versions", "faults"))


@pytest.mark.parametrize("seeds", GREY, ids=["with misses", "plain"])
def test_every_promise_holds_under_grey_faults(seeds):
    check_seeds(seeds[:CHUNK], must_see=("used", "versions", "faults"))


@pytest.mark.parametrize("seeds", INT8, ids=["with misses and grey faults", "plain"])
def test_every_promise_holds_on_an_int8_wire(seeds):
    check_seeds(seeds[:CHUNK], must_see=("used", "versions", "faults"))


@pytest.mark.parametrize("first", IN_PARTS[: 3 * CHUNK : CHUNK])
def test_every_promise_holds_where_slices_have_parts(first):
    with patch.object(Attempt, "_take_part", autospec=True, side_effect=Attempt._take_part) as take_part:
        check_seeds(range(first, first + CHUNK), must_see=("used", "versions", "faults"))
    assert take_part.called


def test_every_promise_holds_where_lost_versions_are_made_again():
    begin, offers = replays.Replays.begin, []

    def note(self, statuses):
        offers.append(begin(self, statuses))
        return offers[-1]

    with patch.object(replays.Replays, "begin", note):
        check_seeds(EVERY_TRAINER_LOST, must_see=("used", "versions", "faults"))
    assert any(offers)


def test_every_promise_holds_where_they_cannot_be(monkeypatch):
    """As if their updates had not fitted in the stagers. Few other seeds have a restore that undoes any."""
    monkeypatch.setattr(replays, "MOST_REPLAYS", 0)
    check_seeds(EVERY_TRAINER_LOST, must_see=("used", "versions", "faults", "undone"))


@pytest.mark.parametrize("seed", REGRESSIONS, ids=REGRESSIONS.values())
def test_a_seed_that_once_failed(seed):
    assert simulate(seed).violations == []


def test_a_seed_replays_exactly_whatever_ran_before_and_whatever_the_hash_seed(request):
    here = [simulate(seed).fingerprint for seed in (5, 4, 3)][::-1]
    code = "from tests.simulator.story import simulate; print([simulate(s).fingerprint for s in (3, 4, 5)])"
    for hash_seed in ("1", "2"):
        there = subprocess.check_output(
            [sys.executable, "-c", code],
            cwd=request.config.rootpath,
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            text=True,
        )
        assert there.strip() == str(here)
    assert len(set(here)) == 3
