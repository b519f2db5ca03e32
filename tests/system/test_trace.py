"""`headrace trace` on a real run, from a directory that has only run.toml and the secret."""

import json
import shutil
import subprocess
from collections import defaultdict

from tests.system.rig import HEADRACE, Rig

CHAIN = ["step", "Gradient", "partial sum sealed", "DECIDING", "swapped", "update delivered", "optimizer"]


def test_a_trace_of_a_live_run_has_every_process_in_causal_order(tmp_path):
    rig, elsewhere = Rig(tmp_path), tmp_path / "elsewhere"
    with rig.launch(trainers=2, stagers=2) as run:
        rig.see_training("trainer-0", "trainer-1")
        elsewhere.mkdir()
        for name in ("run.toml", "secret"):
            shutil.copy(rig.directory / name, elsewhere)
        argv = [*HEADRACE, "trace", str(elsewhere), "--rounds", "4"]
        summary = subprocess.run(argv, check=True, capture_output=True, text=True).stdout
        rig.finish(run)
    for line in ("next Begin", "optimizer: done", "swapped", "All processes were on one clock."):
        assert line in summary
    assert "no timeline" not in summary

    events = json.loads((elsewhere / "trace.json").read_text())["traceEvents"]
    titles = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert [title.split()[0] for title in titles.values()] == ["leader", *["trainer"] * 2, *["stager"] * 2]
    chains = [each for node in (0, 1) for each in chains_on(node, titles, events)]
    assert len({number for number, _ in chains}) >= 4
    assert [(number, times) for number, times in chains if times != sorted(times)] == []
    for number, times in chains:  # nor is a node whose own gradient has missed the round ahead of the swap
        updates = (e for e in events if e["name"] in CHAIN[-2:] and e["args"]["round"] == number)
        assert min(event["ts"] for event in updates) >= times[CHAIN.index("swapped")]


def chains_on(node, titles, events):
    """For each round with a gradient from that node, if it was recorded from that gradient's beginning.

    Each process starts to record at another moment, so one node's events tell nothing of another's.
    """
    own, rounds = ("leader", f"trainer trainer-{node}", f"stager stager-{node}"), defaultdict(dict)
    for event in sorted((event for event in events if event["ph"] != "M"), key=lambda event: event["ts"]):
        times = rounds[event["args"]["round"]]
        if titles[event["pid"]] in own and (times or event["name"] == "Begin"):
            times.setdefault(event["name"], event["ts"])
    whole = {
        number: times for number, times in rounds.items() if times.keys() >= {*CHAIN, "verdict: applied"}
    }
    return [(number, [times[name] for name in CHAIN]) for number, times in whole.items()]
