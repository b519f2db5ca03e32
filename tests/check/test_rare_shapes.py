"""A batch that a rare shape cannot fill counts in a held-out loss as a whole one, and the judge can tell."""

from check import story
from check.judge.verdict import examine
from check.records import read, until
from tests.check import rig

pytestmark = rig.needs_namespaces

SIZE = 128
MIX = {"shapes": True, "held_out": True, "stagers": 1, "trainers": [[0, "plain", SIZE]] * 2, "step_s": 0.3}
MIX |= {
    "settings": {"training.evaluate_every": 1, "training.held_out_steps": 6, "training.max_replays": 1000}
}


def short_batches_beside_whole_ones(c):
    def met():
        one, other = (
            {
                e["v"]: len(e["samples"])
                for e in read(c.records / t.life)
                if e["e"] == "score" and not e["repeat"]
            }
            for t in c.trainers
        )
        return sum((one[v] == SIZE) != (other[v] == SIZE) for v in one.keys() & other.keys())

    with c.down(c.ranks):
        c.start()
        c.demand("R1", until(lambda: c.seen.status.get("trainers") == 2, 90), "no trainers came")
    c.demand("check", until(met, 90, 0.2), "no batch was short")
    with c.paused(c.ranks):  # with more samples no shape would be rare, so training goes on with replays
        c.demand("check", until(lambda: met() >= 14, 180, 0.5), "too few batches were short")
    story.close(c)


def test_a_loss_that_weights_a_short_batch_by_its_samples_is_caught(tmp_path):
    record = rig.record(tmp_path, short_batches_beside_whole_ones, **MIX)
    ev = examine(record)
    assert ev.found == {} and ev.figures["short_batches"]["counted_as_whole"] >= 8

    for row in record.claims["final"]["scores"]:
        batches = [e for e in ev.events["score"] if e["v"] == row[0] and not e["repeat"]]
        if sum(len(e["samples"]) for e in batches) == row[2]:
            row[1] = sum(len(e["samples"]) * e["loss"] for e in batches) / row[2]
    assert ["short batch" in text for text in examine(record).found["H4"]] == [True]

    record.claims["final"]["scores"][-1][1] = 1.01  # no trainer's loss is over 1
    assert any("held-out loss is 1.01" in text for text in examine(record).found["H4"])
