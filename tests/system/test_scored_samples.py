"""As real processes: what a held-out loss of large samples rests on, and which checkpoint is the best."""

import json
import sys
import time
from pathlib import Path

import numpy as np

import headrace
from tests.system.rig import until

SAMPLE_MB = 9  # seven fit in the room that small samples get


def simulate(top):
    """It stays until the test has seen enough."""
    values = np.zeros((1, SAMPLE_MB * 250_000), "f4")
    with headrace.Producer() as out:
        for step in range(60):
            values[0, 0] = (1 + step) ** 2
            out.put(step, x=values)
            until(lambda step=step: arrived(top) > step - 8)
        until((top / "finish").exists)


def arrived(top):
    return headrace.status(top / "run").get("samples", {}).get("staged", 0)


def train(top):
    """Its loss falls with each version, by far less than the samples differ."""
    import torch

    def evaluate(batch):
        with (top / "scored").open("a") as file:
            file.write(
                json.dumps([trainer.version, batch.is_repeat, batch.kinds["default"].step.tolist()]) + "\n"
            )
        return batch["x"][:, 0].double().mean() * (1 + 1 / (1000 + trainer.version))

    model = torch.nn.Linear(1, 1)
    trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 1e-6), evaluate=evaluate)
    for _ in trainer.batches(2):
        (loss := model(torch.ones(1)).sum()).backward()
        time.sleep(0.02)
        trainer.step(loss)


def test_a_loss_rests_on_enough_large_samples_names_their_steps_and_the_best_is_found(tmp_path):
    commands = {
        role: [sys.executable, "-m", "tests.system.test_scored_samples", name, str(tmp_path)]
        for role, name in (("simulation", "simulate"), ("training", "train"))
    }
    training = {"held_out_share": 0.4, "evaluate_every": 4, "checkpoint_every_s": 0.3, "max_replays": 1e6}
    settings = {"training": training, "staging": {"memory_mb": 4000, "stock": "memory", "carry_over_mb": 0}}
    env = {"PYTHONPATH": str(Path(__file__).parents[2])}
    with headrace.LocalRun(tmp_path / "run", **commands, settings=settings, env=env) as run:
        until(lambda: run.status().get("held_out_samples", 0) >= 16, "for a loss on enough samples")
        version = run.status()["version"]
        until(
            lambda: any(e["best"] and e["version"] > version for e in run.status()["checkpoints"]),
            "for the best",
        )
        (tmp_path / "finish").touch()
        run.wait(120)
    calls = [json.loads(line) for line in (tmp_path / "scored").read_text().splitlines()]
    assert any(is_repeat for _, is_repeat, _ in calls) and max(len(steps) for *_, steps in calls) == 2
    for score in headrace.Ledger.open(tmp_path / "run").held_out_losses():
        own = [
            step for at, is_repeat, steps in calls if at == score.version and not is_repeat for step in steps
        ]
        assert sorted(own) == [step for first, last in score.steps for step in range(first, last + 1)]
        assert (score.samples, score.missing) == (len(own), ())
    assert score.samples >= 16


if __name__ == "__main__":
    {"simulate": simulate, "train": train}[sys.argv[1]](Path(sys.argv[2]))
