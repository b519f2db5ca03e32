"""Random histories of a run and its copies, against a plain model of what must be saved and may be fresh.

A history is a few jobs. Each trains, perhaps with retrains and restores, and then closes, closes on a full
disk or is killed. Between jobs the run may be copied, backed up or put back. Every sample fits in a save.

A job is played by in_process.py or real.py. Samples are (step, index), and no step is put twice.
"""

import re
import shutil
from collections import defaultdict
from copy import deepcopy
from dataclasses import dataclass, field
from itertools import count, islice
from pathlib import Path
from random import Random

from headrace.launch.rundir import create_run, free_keepers

ROWS = 12  # of a step, which takes several batches


@dataclass
class Run:
    directory: Path
    steps: set = field(default_factory=set)  # that its own simulations have put
    uses: dict = field(default_factory=lambda: defaultdict(list))  # each sample's that count, as versions
    saved: set = field(default_factory=set)


def history_of(version, forks):
    """`forks` gives the version before each restore and retrain."""
    versions = set()
    while version >= 0:
        versions.add(version)
        version = forks.get(version, version - 1)
    return versions


def change(run, **settings):
    text = (path := run.directory / "run.toml").read_text()
    for key, value in settings.items():
        text = re.sub(rf"(?m)^(# )?{key} = .*$", f"{key} = {value!r}", text)
    path.write_text(text)


class History:
    def __init__(self, seed, top, player):
        self.random, self.top, self.player, self.steps = Random(seed), top, player, count()
        for name in "run", "scratch":
            (top / name).mkdir(0o700)
        with free_keepers(1) as keepers:
            create_run(top / "run", {"run": {"keepers": keepers}, "training": {"checkpoint_every_s": 0.5}})
        self.runs, self.backup, self.story = [Run(top / "run")], None, []

    def play(self, jobs):
        run = self.runs[0]
        for _ in range(jobs):
            self.job(run)
            run = self.random.choice([self.pick, self.pick, self.copy, self.back_up])(run)

    def pick(self, _):
        return self.random.choice(self.runs)

    def copy(self, run):
        self.runs.append(copy := deepcopy(run))
        copy.directory = self.top / f"copy-{len(self.runs)}"
        shutil.copytree(run.directory, copy.directory)
        if has_new_secret := self.random.random() < 0.7:
            (copy.directory / "secret").write_text(self.random.randbytes(32).hex())
        self.story.append(f"copy {run.directory.name}, {has_new_secret=}")
        return self.pick(run)

    def back_up(self, run):
        """Or puts the last backup back."""
        kept = self.top / "backup"
        if self.backup is None:
            self.story.append(f"back up {run.directory.name}")
            self.backup = deepcopy(run)
            shutil.copytree(run.directory, kept / "run")
            shutil.copytree(self.top / "scratch", kept / "scratch")
            return run
        run, self.backup = self.backup, None
        self.story.append(f"put {run.directory.name} back")
        shutil.rmtree(run.directory)
        shutil.move(kept / "run", run.directory)
        shutil.copytree(kept / "scratch", self.top / "scratch", dirs_exist_ok=True)
        shutil.rmtree(kept)
        self.runs = [run if each.directory == run.directory else each for each in self.runs]
        return run

    def job(self, run):
        random = self.random
        nodes, replays = random.choice([1, 1, 2]), random.random() < 0.8
        if random.random() < 0.5:
            change(run, carry_over_dir=(place := random.choice(["", "../scratch/a", "../scratch/b"])))
            self.story.append(f"set {place=}")
        change(run, replay_share=0.5 if replays else 0)
        self.story.append(f"launch {run.directory.name}, {nodes=}, {replays=}")
        with self.player(run.directory, nodes, Random(random.random())) as job:
            committed = self.train(run, job)
            for event in random.choices(["train", "crash", "scratch", "back"], k=random.randrange(4)):
                self.story.append(event)
                if event == "train":
                    committed |= self.train(run, job)
                elif event == "crash":
                    job.crash()
                else:
                    job.retrain(random.random() if event == "back" else None)
            self.story.append(ending := random.choice(["drain", "drain", "stop", "kill", "fill"]))
            getattr(job, ending)()
        self.judge_uses(run, job)
        if is_whole := replays and ending in ("drain", "stop"):
            run.saved = run.saved | committed
        if replays and ending == "drain":
            history = history_of(job.version, job.forks)
            assert not [each for each in run.saved if history.isdisjoint(run.uses[each])], "not served again"
        self.judge_disk()
        if is_whole and not any(line.startswith(("copy", "put")) for line in self.story):
            files = (self.top / "run").rglob("*-*-*.*")
            assert sum(path.suffix in (".samples", ".partial") for path in files) <= nodes, "old files stay"

    def train(self, run, job):
        run.steps.update(steps := list(islice(self.steps, 4)))
        job.train(steps)
        return {(step, index) for step in steps for index in range(ROWS)}

    def judge_uses(self, run, job):
        for version, batch in sorted(job.batches):
            history = history_of(version, job.forks)
            for sample, is_fresh in batch:
                assert sample[0] in run.steps, "another run's sample was served"
                stands = any(each in history for each in run.uses[sample])
                assert not (is_fresh and stands), "a sample was fresh twice"
                assert not (is_fresh and sample in run.saved), "a saved sample was called fresh"
                is_redone = sample in run.saved and run.uses[sample] and not stands
                assert is_fresh or stands or is_redone, "an undone sample was replayed"
                run.uses[sample] += [version] * bool(is_fresh or is_redone)

    def judge_disk(self):
        for run in self.runs:
            found = self.player.saved(run.directory)
            assert run.saved <= found, f"{run.directory.name} has lost {len(run.saved - found)} saved samples"
            assert {step for step, _ in found} <= run.steps, f"{run.directory.name} has another run's samples"
            run.saved = found


def play(seed, top, player, jobs):
    history = History(seed, top, player)
    try:
        history.play(jobs)
    except Exception as error:
        error.add_note(f"Seed {seed}: " + "; ".join(history.story))
        raise
