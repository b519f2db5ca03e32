"""Runs the code in the README, the tutorial and the guides, as it is printed there.

Where a page shows only a fragment, the rest of the program is supplied here. The code for C, ensembles, the
ADIOS2 plugin and the ledger's queries is run beside the tests of those parts.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from textwrap import indent

import pytest
import tomlkit

import headrace
from headrace.launch.rundir import free_keepers
from tests.docs.pages import Page, shell

TUTORIAL, PYTHON = Page("docs/tutorial.md"), Page("docs/guides/python.md")
FRAMEWORKS, HABITS = Page("docs/guides/frameworks.md"), Page("docs/guides/habits.md")
RUN = 'headrace run my-run --simulation "python simulate.py" --training "python train.py"'

IMPORTS = "import math, random, time, numpy as np, torch, headrace\n"
MODEL = """
model = torch.nn.Conv2d(1, 1, 5, padding=2, dtype=torch.float64)
optimizer, loss_fn = torch.optim.Adam(model.parameters(), 0.01), torch.nn.functional.mse_loss
"""
PAIRS = """
with headrace.Producer() as out:
    out.declare("state", tile=(16, 16), target_after=1)
    for step in range(11):
        receipt = out.put(step, kind="state", phi=np.random.rand(64, 64))
        first = receipt if step == 0 else first
"""
UNTIL_STAGED = (
    "    while not first.staged: time.sleep(0.1)"  # or so short a rank could end before its feeder starts
)
PAIRS_USED = 10 * 16
TRANSFORM = FRAMEWORKS.block_with("def transform").partition("\n\n")[0] + "\n"


def totals(run_dir):
    ledger = headrace.Ledger.open(run_dir)
    assert ledger.closed and ledger.audit() == [] and ledger.committed > 0
    return ledger.totals()


def run(here, simulation, training, commands=RUN):
    """Returns what was printed, and how many samples were used."""
    (here / "simulate.py").write_text(IMPORTS + simulation)
    (here / "train.py").write_text(IMPORTS + training)
    return shell(commands, here), totals(here / "my-run")["used"]


def readme(here):
    page = Page("README.md")
    solver = "steps, advance = 10, lambda: np.random.rand(2, 64, 64)\n"
    model = MODEL + "model = torch.nn.Linear(32, 32, dtype=torch.float64)\n"
    model += "optimizer = torch.optim.Adam(model.parameters())\n"
    simulation, training = page.blocks("python")
    _, used = run(here, solver + simulation, model + training, page.block_with("headrace run"))
    assert used == 2 * 10 * 4 and (here / "model.pt").exists()


def tutorial_and_its_results(here):
    TUTORIAL.save_files(here)
    said = shell("".join(TUTORIAL.blocks("sh")[:-1]), here)
    assert totals(here / "first")["offered"] == 19_200 and "The audit passed" in said
    found = re.search(r"diffusion (\S+), wind (\S+)", said).groups()
    assert list(map(float, found)) == pytest.approx([0.15, 0.1], abs=0.025)

    results = Page("docs/guides/results.md")
    (here / "ask.py").write_text(results.block_with("Ledger.open") + "assert losses and len(share) == 150")
    shell("".join(results.blocks("sh")) + "python ask.py", here)
    assert list((here / "tables").rglob("*.parquet"))

    offline = Page("docs/guides/long-runs.md").block_with("SavedSamples")
    (here / "offline.py").write_text(offline + "assert weights.min() >= 1 and steps.max() < 150")
    assert "samples of steps ((0, 148),)" in shell("python offline.py", here)


def tutorials_drill(here):
    TUTORIAL.save_files(here)
    assert "The audit passed" in shell(TUTORIAL.blocks("sh")[-1], here)
    assert totals(here / "second")["offered"] == 19_200


def evaluation(here):
    page = Page("docs/guides/evaluation.md")
    TUTORIAL.save_files(here)
    page.save_files(here)
    make, train = page.blocks("sh")
    with free_keepers(1) as keepers:  # another test may have the default port
        shell(f"{make.strip()} --keepers {keepers[0]}", here)
        settings = tomlkit.parse((here / "scored/run.toml").read_text())
        settings["training"].update(tomlkit.parse(page.block_with("[training]"))["training"].unwrap())
        (here / "scored/run.toml").write_text(tomlkit.dumps(settings))
        losses = re.findall(r"(?m)^version \d+: (\S+) on", shell(train, here))
    assert totals(here / "scored")["held_out"] > 0
    assert float(losses[-1]) == pytest.approx(1, abs=0.2)  # the variance of the dye that is added


def python_guide(here):
    PYTHON.save_files(here)
    shell(PYTHON.block_with("headrace run"), here)
    assert totals(here / "my-run")["offered"] == 6400


def whole_fields(here):
    page = Page("docs/guides/whole-fields.md")
    page.save_files(here)
    shell(page.block_with("headrace run"), here)
    found = totals(here / "my-run")
    assert (found["used"], found["dropped"]) == (59, {"no_target": 1})


def rich_puts(here):
    page = Page("docs/guides/rich-puts.md")
    page.save_files(here)
    shell(page.block_with("headrace run"), here)
    found = totals(here / "my-run")
    assert (found["used"], found["dropped"]) == (640, {})


def python_guides_rollouts(here):
    declare, reserve = PYTHON.block_with("halo=6").splitlines()
    simulation = (
        f"with headrace.Producer() as out:\n  phi = np.random.rand(64, 64)\n  {declare}\n  {reserve}\n"
    )
    simulation += "  for step in range(16): out.put(step, kind='state', phi=phi)"
    loss = indent(PYTHON.block_with("unbind"), "    ")
    training = re.sub(r"    now, later = .*\n.*\n", loss, PYTHON.block_with("headrace.Trainer"))
    assert "unbind" in training
    assert run(here, simulation, training)[1] == (16 - 6) * 4


def loader(here):
    assert run(here, PAIRS, MODEL + FRAMEWORKS.block_with("def transform"))[1] == PAIRS_USED


def lightning(here):
    assert run(here, PAIRS, TRANSFORM + FRAMEWORKS.block_with("LightningModule"))[1] == PAIRS_USED


def teams(here):
    page = Page("docs/guides/teams.md")
    simulation = PYTHON.block_with("headrace.Producer").replace("range(200)", "range(12)")
    assert run(here, simulation, page.block_with("fully_shard"), page.block_with("--team 2"))[1] == 10 * 16
    assert (here / "model.pt").exists()


def accelerate(here):
    (diff,) = FRAMEWORKS.blocks("diff")
    after = "".join(line[1:] for line in diff.splitlines(keepends=True) if line[0] != "-")
    scheduler = "scheduler = torch.optim.lr_scheduler.StepLR(optimizer, 5)\n"
    assert run(here, PAIRS, MODEL + scheduler + TRANSFORM + after)[1] == PAIRS_USED


def habits(here):
    """All in one loop, so each fragment's own `Trainer` gives way to one that has all their arguments."""
    fragments = [HABITS.block_with(words) for words in ("def on_version", "ProgressLR")]
    training = f"""
{HABITS.block_with("RunningNorm")}
model, smooth_model = Surrogate(), Surrogate()
optimizer = torch.optim.Adam(model.parameters())
{re.sub(r"(?m)^trainer = .*", "", "".join(fragments))}
trainer = headrace.Trainer(model, optimizer, scheduler, on_version=on_version, ema_decay=0.999)
for batch in trainer.batches(16):
    target = batch["phi"][:, None].expand(-1, 3, -1, -1).float()
    prediction = model(target)
    loss = (prediction - target).square().mean()
    loss.backward()
{indent(HABITS.block_with("metrics={"), "    ")}
{HABITS.block_with("ema_state_dict").splitlines()[-1]}
"""
    said, used = run(here, PAIRS, training)
    assert used == PAIRS_USED and re.search(r"\| \d+ {'loss': \S+, 'error': ", said)


def separate_machines(here):
    """This machine plays them all."""
    make, start, *_ = Page("docs/guides/machines.md").blocks("sh")
    keeper, simulate, train = (line.partition("#")[0] for line in start.splitlines())
    (here / "simulate.py").write_text(IMPORTS + PAIRS + UNTIL_STAGED)
    (here / "train.py").write_text(IMPORTS + MODEL + FRAMEWORKS.block_with("def transform"))
    with free_keepers(3) as addresses:
        commands = [
            re.sub(r"alpha\S+", ",".join(addresses), make),
            "sed -i 's/^# ranks = 0/ranks = 1/' run/run.toml",
            *(keeper.replace("--index 0", f"--index {index}") + "&" for index in range(3)),
            f"{simulate} &",
            train,
            "wait",
        ]
        shell("\n".join(commands), here)
    assert totals(here / "run")["used"] == PAIRS_USED


def bridge(here):
    page = Page("docs/guides/adios2-and-openpmd.md")
    for name in ("sim.py", "openpmd.toml", "bridge.toml", "train.py"):
        (here / name).write_text(re.search(rf"(?ms)^`{name}`.*?```\w+\n(.*?)```", page.text)[1])
    assert "1e+19 [0.5, 0.5]" in shell(page.block_with("runs/first --ranks"), here)
    assert totals(here / "runs/first")["used"] == 20 * 16


def following(here):
    (page := Page("docs/guides/following.md")).save_files(here)
    with free_keepers(1) as keepers:
        shell(f"headrace init guessing --keepers {keepers[0]}", here)
        settings = tomlkit.parse((here / "guessing/run.toml").read_text())
        settings["training"].update(tomlkit.parse(page.block_with("[training]"))["training"].unwrap())
        (here / "guessing/run.toml").write_text(tomlkit.dumps(settings))
        said = shell(*page.blocks("sh"), here)
    first, *_, last = map(int, re.findall(r"(\d+) iterations", said))
    assert last < first and "Traceback" not in said
    assert totals(here / "guessing")["held_out"] and (here / "now.safetensors").exists()


def sizing(here):
    assert "set by what the trainers take" in shell(*Page("docs/guides/sizing.md").blocks("sh"), here)


# The longest come first.
WALKS = [
    *(tutorial_and_its_results, tutorials_drill, evaluation, python_guide, lightning, accelerate, readme),
    *(following, teams, separate_machines, bridge, python_guides_rollouts, loader, habits, sizing),
    *(whole_fields, rich_puts),
]


def test_the_documents_code_does_what_they_say(tmp_path):
    """A page mostly waits for a paced simulation or a starting process, so several are run at once."""
    with ThreadPoolExecutor(4) as pool:
        walks = []
        for walk in WALKS:
            (tmp_path / walk.__name__).mkdir()
            walks.append(pool.submit(walk, tmp_path / walk.__name__))
    if failures := [walk.exception() for walk in walks if walk.exception()]:
        raise ExceptionGroup("The code in the documents failed", failures)
