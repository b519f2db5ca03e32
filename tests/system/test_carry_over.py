"""Two jobs as real processes: what is saved, who may read it, and what the `Dataset` and the reports say."""

import os
import signal
import stat
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

import headrace

STEPS, COUNT, MARK = 30, 16, b"a sample's bytes"


def simulate(first):
    with headrace.Producer() as out:
        for step in range(first, first + STEPS):
            lengths, names = np.arange(COUNT) % 3, 100.0 * step + np.arange(COUNT)
            rows = headrace.Ragged(np.repeat(names, lengths), np.append(0, lengths.cumsum()))
            out.put(step, x=names[:, None], rows=rows, mark=np.tile(np.frombuffer(MARK, "u1"), (COUNT, 1)))


def simulate_pairs(first):
    with headrace.Producer() as out:
        out.declare("pairs", target_after=2 if first else 1, match="@row")
        for step in range(first, first + STEPS):
            for kind in "pairs", "probes":
                out.put(step, kind=kind, x=np.full((COUNT, 1), float(step)))


def train(_):
    import torch

    def x_of(batch):
        return torch.cat([samples["x"] for samples in batch.kinds.values()])

    model = torch.nn.Linear(1, 1, dtype=torch.float64)
    optimizer = torch.optim.SGD(model.parameters(), 1e-6)
    trainer = headrace.Trainer(model, optimizer, evaluate=lambda batch: x_of(batch).mean())
    for batch in trainer.batches(8):
        (loss := model(x_of(batch)).mean()).backward()
        trainer.step(loss)


def commands(number, simulation="simulate"):
    roles = {"simulation": simulation, "training": "train"}
    return {role: [sys.executable, __file__, name, str(number * STEPS)] for role, name in roles.items()}


def job(directory, number, nodes, members=0, **staging):
    settings = {
        "training": {"held_out_share": 0.2, "evaluate_every": 2},
        "staging": {"stock": "memory", **staging},
    }
    with headrace.LocalRun(
        directory, **commands(number), trainers=nodes, stagers=nodes, members=members, settings=settings
    ) as run:
        run.wait(120)
    return headrace.status(directory)


def headrace_says(*arguments):
    return subprocess.check_output([sys.executable, "-m", "headrace", *map(str, arguments)], text=True)


def files_with_samples(directory: Path):
    return [path for path in directory.rglob("*") if path.is_file() and MARK in path.read_bytes()]


@pytest.mark.parametrize("how", ["damaged", "deleted"])
def test_a_closed_run_is_resumed_though_its_only_commit_pointer_on_disk_is_lost(tmp_path, how):
    before, head = job(tmp_path / "run", 0, nodes=1), tmp_path / "run/keeper-0/head.json"
    head.write_bytes(head.read_bytes()[:-9]) if how == "damaged" else head.unlink()
    after = job(tmp_path / "run", 1, nodes=1)
    assert after["committed"] > before["committed"]
    assert after["samples"]["offered"] == 2 * before["samples"]["offered"]


def test_a_run_from_anew_loads_and_prunes_only_its_own_save_in_the_folder_that_it_once_shared(tmp_path):
    job(run := tmp_path / "run", 0, nodes=1, carry_over_dir=str(tmp_path / "scratch"))
    (own,) = files_with_samples(tmp_path)
    (predecessors := own.with_name("0" * 16 + own.name[16:])).touch()
    (settings := run / "run.toml").write_text(settings.read_text().replace("[run]", "[run]\nfounding = 9", 1))
    assert str(own) not in headrace_says("prune", run)
    status = job(run, 1, nodes=1, carry_over_dir=str(tmp_path / "scratch"))
    headrace_says("prune", run, "--delete")
    assert predecessors.exists() and not own.exists()
    assert len(headrace.SavedSamples(run)) == status["samples"]["used"]


def test_prune_spares_the_save_of_an_unclosed_copy_while_the_originals_keepers_answer(tmp_path):
    from tests.system.rig import until  # which this file cannot import as a script

    run, copy = tmp_path / "run", tmp_path / "copy"
    job(run, 0, nodes=1, carry_over_dir=str(tmp_path / "scratch"))
    (first,) = files_with_samples(tmp_path)
    with headrace.LocalRun(run, **commands(1)) as second:
        until(lambda: second.status()["live"])
        os.kill(keeper := second.pid("keeper-0"), signal.SIGSTOP)  # so the copy is as a crash leaves it
        try:
            subprocess.run(["cp", "-a", run, copy], check=False)
        finally:
            os.kill(keeper, signal.SIGCONT)
        second.wait(120)
    with headrace.LocalRun(run, simulation=["sleep", "600"]) as third:
        until(lambda: third.status()["live"])
        assert str(first) in headrace_says("prune", run)
        assert str(first) not in headrace_says("prune", run, copy)


def test_two_jobs_leave_one_private_save_of_every_sample_which_opens_as_a_dataset(tmp_path):
    import torch

    run, elsewhere = tmp_path / "run", tmp_path / "scratch"
    job(run, 0, nodes=2, carry_over_dir=str(elsewhere))
    status = job(run, 1, nodes=1, carry_over_dir=str(elsewhere))
    by_step = headrace.Ledger.open(run).used_by_step()
    held_out = [step for step in range(2 * STEPS) if not by_step[step][0]]
    scored = {step for first, last in status["held_out_steps"] for step in range(first, last + 1)}
    assert scored <= set(held_out) and min(scored) < STEPS <= max(scored) and not status["held_out_missing"]
    assert headrace.SavedSamples(run, held_out=True).steps == ((held_out[0], held_out[-1]),)
    assert (status["forgotten"], status["carry_over_errors"]) == ({}, [])
    assert status["copies"] == {"kept": 1, "independent": 1, "independent_at_most": 1}
    assert "on 1 keeper, with 1 independent copy" in headrace_says("audit", run)
    assert "would delete 2 file(s)" in headrace_says("prune", run) and len(files_with_samples(tmp_path)) == 3
    headrace_says("prune", run, "--delete")
    (file,) = files_with_samples(tmp_path)
    assert file.parents[1] == elsewhere
    assert [stat.S_IMODE(path.stat().st_mode) for path in (file, file.parent)] == [0o600, 0o700]

    ledger = headrace.Ledger.open(run)
    for state in "used", "held_out":
        items = list(headrace.SavedSamples(run, held_out=state == "held_out"))
        assert len({item["@id"] for item in items}) == len(items) == status["samples"][state]
        for item in items:
            name = 100.0 * item["@id"].step + item["@id"].index
            assert (item["x"].tolist(), item["rows"].tolist()) == ([name], [name] * (item["@id"].index % 3))
            assert ledger.fate(item["@id"]).state == state and item["@chance"] == 1

    whole = headrace.SavedSamples(run)
    assert len(next(iter(torch.utils.data.DataLoader(whole, 4, shuffle=True, collate_fn=list)))) == 4
    file.write_bytes(file.read_bytes()[: file.stat().st_size // 2])
    with pytest.raises(headrace.HeadraceError, match="cut short"):  # through a map, it would be SIGBUS
        list(whole)
    with pytest.warns(match="damaged"):
        half = headrace.SavedSamples(run)
    assert 0 < len(half) < len(whole)
    assert sum(1 / item["@chance"] for item in half) == pytest.approx(len(whole), rel=0.1)


def test_with_no_carry_over_no_sample_reaches_a_disk_and_every_report_says_what_is_forgotten(tmp_path):
    job(run := tmp_path / "run", 0, nodes=1, carry_over_mb=0)
    status = job(run, 1, nodes=1, carry_over_mb=0)
    assert not files_with_samples(tmp_path) and not (run / "carry-over").exists()
    assert status["held_out_steps"][0][0] >= STEPS
    by_step = headrace.Ledger.open(run).used_by_step()
    for use, is_used in ("evaluated", False), ("replayed", True):
        steps = [step for step in range(STEPS) if bool(by_step[step][0]) == is_used]
        [(first, last)] = status["forgotten"][use]["steps"]
        assert 0 <= first <= steps[0] and steps[-1] <= last < STEPS
        assert status["forgotten"][use]["samples"] == COUNT * len(steps)
    for verb in "status", "audit":
        said = subprocess.run([sys.executable, "-m", "headrace", verb, run], capture_output=True, text=True)
        assert f"steps {first} to {last} are no longer replayed" in " ".join(said.stdout.split())
    with pytest.raises(headrace.HeadraceError, match="no saved samples"):
        headrace.SavedSamples(run)


def test_saved_samples_claim_no_step_of_which_a_member_is_forgotten(tmp_path):
    job(run := tmp_path / "run", 0, nodes=1, members=1)
    lost = [{item["@id"].step for item in headrace.SavedSamples(run, held_out=h)} for h in (False, True)]
    for file in files_with_samples(run):
        file.unlink()
    (run / "run.toml").write_text((run / "run.toml").read_text().replace("\nranks = 1", "\nranks = 2"))
    with headrace.LocalRun(run, **commands(0), members=2) as second:
        second.wait(120)
    for held_out in False, True:
        with pytest.warns(match="Some members' samples were lost"):
            saved = headrace.SavedSamples(run, held_out=held_out)
        assert lost[held_out] and {item["@id"].rank for item in saved} == {1}
        assert not any(first <= step <= last for step in lost[held_out] for first, last in saved.steps)
    score = headrace.Ledger.open(run).held_out_losses()[-1]
    assert score.steps and score.missing == (("default", ((0, 0),), ((min(lost[1]), max(lost[1])),)),)


def test_a_score_says_which_kind_is_left_out(tmp_path):
    training = {"held_out_share": 0.3, "held_out_steps": 4, "evaluate_every": 1, "train_on_versions": 40}
    for number, settings in enumerate([{"training": training}, None]):
        with headrace.LocalRun(
            run := tmp_path / "run", **commands(number, "pairs"), settings=settings
        ) as launch:
            launch.wait(120)
    status = headrace.status(run)
    ((kind, members, steps),) = (each.values() for each in status["held_out_missing"])
    assert (kind, members) == ("pairs", [[0, 0]]) and steps[-1][1] < STEPS
    assert [each["kinds"] for each in status["forgotten"].values()] == [["pairs"]] * 2


def test_saved_samples_claim_no_step_whose_pairs_are_left_out(tmp_path):
    for number in 0, 1:
        with headrace.LocalRun(run := tmp_path / "run", **commands(number, "pairs")) as launch:
            launch.wait(120)
            assert not launch.failures()
    assert headrace.SavedSamples(run, kind="probes").steps == ((0, 2 * STEPS - 1),)
    assert headrace.SavedSamples(run, kind="pairs").steps == ((STEPS, 2 * STEPS - 1),)
    with pytest.warns(match="Outdated pairs"):
        assert headrace.SavedSamples(run).steps == ((STEPS, 2 * STEPS - 1),)


if __name__ == "__main__":
    {"simulate": simulate, "pairs": simulate_pairs, "train": train}[sys.argv[1]](int(sys.argv[2]))
