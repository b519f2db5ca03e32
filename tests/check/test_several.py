"""The judge of several runs can fail. Each violation is planted in a copy of two sound runs' records."""

import pickle

from check.judge.evidence import Evidence
from check.judge.verdict import examine
from tests.check import rig

pytestmark = rig.needs_namespaces


def relabel_used(record, *new):
    for _, parts in record.claims["final"]["fates"]:
        for fate, _ in parts:
            fate[:2] = new if fate[0] == "used" else fate[:2]


def deny_an_offer(r):
    ev = Evidence(r.attached[0])
    ev.final["asked"].append([next(key for key in ev.puts if key in ev.fates), "not_offered"])


def lose_an_early_put(r):
    next(row for row in r.attached[0].claims["final"]["asked"] if row[1] == "not_offered")[1] = "unaccounted"


def lag_for_anothers_fault(r):
    r.lives["cluster"].append({"e": "another run was struck", "began": 0, "t": r.claims["final"]["t"] + 9})
    relabel_used(r, "dropped", "lagged")


def hold_out_other_steps(r):
    rank, incarnation, step, *_ = next(iter(Evidence(r).used))
    lot = [rank, incarnation, step, "other", 1]
    r.attached[0].claims["final"]["fates"].append([lot, [[["held_out", None, None, None], [0]]]])


def test_an_attached_run_is_judged_by_itself_and_beside_the_first(tmp_path):
    record = rig.record(tmp_path, rig.an_attached_run, attached=1, stagers=1, trainers=[[0, "plain", 16]])
    sound = examine(record)
    assert sound.found == {} and {"M1", "M3", "M4"} <= set(+sound.checked)
    for plant, promise, words in [
        (deny_an_offer, "M1", "after the run joined"),
        (lose_an_early_put, "M1", "before the run joined"),
        (lag_for_anothers_fault, "M2", "lagged"),
        (hold_out_other_steps, "M3", "attached-0: "),
        (lambda r: relabel_used(r.attached[0], "dropped", "lagged"), "F2", "attached-0: "),
    ]:
        plant(spoilt := pickle.loads(pickle.dumps(record)))
        assert any(words in text for text in examine(spoilt).found[promise]), promise
