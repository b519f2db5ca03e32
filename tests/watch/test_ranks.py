"""What the verdict says of ranks whose story the records do not tell in full (bugs 331 and 753)."""

import pytest

from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run
from headrace.core.stored.records import EventBatch
from headrace.watch.overview import compose

IN_DOUBT = {"opened_ranks": [3], "failed_ranks": (3,), "latest": ((3, 7),), "unordered_ranks": (3,)}
DOUBT = "rank 3 had two starts whose order is not known, so the worse one counts"


def verdict(directory, phase, *batches):
    history, empty = MetricsHistory(), {"opened_ranks": [], "finished_ranks": [], "counts": {}}
    for number, fields in enumerate(batches, 1):
        history.since_opened.enter(EventBatch(1, number, b"", last=False, **(empty | fields)))
    samples = {"offered": 100, "used": 100, "unaccounted": 0}
    status = {"live": phase == "running", "phase": phase, "samples": samples, "exact": False, "loss": 0.5}
    status |= {"trainers": 1, "ranks": 1}
    return compose(Run(directory, Config(), b""), status, history, 1.0)["verdict"]


def about_ranks(verdict):
    return [each["sentence"] for each in verdict["incidents"] if each["code"] == "ranks"]


def test_a_rank_in_doubt_is_named_with_what_to_do_until_a_later_start_settles_it(tmp_path):
    another_ranks = {"finished_ranks": [4], "latest": ((4, 8),)}
    assert about_ranks(verdict(tmp_path, "running", IN_DOUBT, another_ranks)) == [
        f"1 rank in doubt: {DOUBT}; run it again, or end the run with `headrace stop`."
    ]
    run_again = {"finished_ranks": [3], "latest": ((3, 9),)}
    assert not about_ranks(verdict(tmp_path, "running", IN_DOUBT, run_again))


def test_a_run_that_fails_by_a_rank_in_doubt_says_so(tmp_path):
    seen = verdict(tmp_path, "closed", IN_DOUBT)
    assert f"rank 3 ended without closing a Producer ({DOUBT})" in seen["sentence"]


@pytest.mark.parametrize("phase", ["running", "closed"])
def test_a_rank_that_no_feeder_read_is_told_of(tmp_path, phase):
    assert not about_ranks(verdict(tmp_path, phase, {}))
    (sentence,) = about_ranks(verdict(tmp_path, phase, {"counts": {"unread_starts": 1}}, {}))
    assert sentence.startswith("a rank never read") and "whatever it put is lost" in sentence
