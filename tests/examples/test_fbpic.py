import shlex

import pytest

from headrace.launch.rundir import create_run, free_keepers
from tests.examples.rig import PATIENCE_S, Example
from tests.system.rig import samples


@pytest.mark.timeout(PATIENCE_S)
def test_fields_and_electrons_arrive_exact_and_teach_both_laws(tmp_path):
    example = Example("fbpic", tmp_path)
    simulation = shlex.join(example.witnessed(example.source / "simulate.py", "--steps", "250"))
    training = shlex.join(example.witnessed(example.source / "train.py"))
    with free_keepers(1) as keepers:
        # Or a busy machine, on which the trainers fall behind, would thin what the model learns from.
        settings = {"run": {"keepers": keepers}, "simulation": {"ranks": 2}, "staging": {"stock": "memory"}}
        example.directory.mkdir(mode=0o700)
        create_run(example.directory, settings)
        score, ledger = example.run("--simulation", simulation, "--training", training)
    assert "thinned" not in ledger.totals()["dropped"]
    assert score["charge"] < 0.1
    assert score["kick"] < score["electric_kick"] / 5  # so it has learnt the magnetic force too

    put, got = {tuple(note.id): note for note in example.notes.read("put")}, example.notes.read("got")
    assert len(put) == ledger.totals()["offered"]
    pairs = {tuple(note.id): note for note in example.notes.read("pair")}
    for sample in got:
        source = (pairs if sample.id[2] == "electrons" else put)[tuple(sample.id)]
        assert (sample.position, sample.fields) == (source.position, source.fields)
    assert {step for _, _, step, _, _ in samples(ledger, "no_target")} == {249}
    used = {(rank, step, kind, index) for rank, _, step, kind, index in samples(ledger, "used")}
    assert used <= {tuple(sample.id) for sample in got}
    assert {(rank, kind) for rank, _, kind, _ in used} == {
        (r, k) for r in (0, 1) for k in ("fields", "electrons")
    }

    tiles = [sample for sample in got if sample.id[2] == "fields"]
    assert {tile.fields["Ez"].split()[0] for tile in tiles} == {"complex128"}
    # The window moves at the speed of light, which is a cell a step, and a tile's position moves with it.
    assert all(abs(tile.position[0] - 32 * tile.id[3] - tile.id[1]) <= 1 for tile in tiles)
