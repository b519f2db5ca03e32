"""Random events for one job, two jobs or an attached job, on a real Slurm. Every job must end, and truly.

python -m tests.slurm.draws 0 40 --jobs 3
"""

import shlex
import sys
import tempfile
import time
from argparse import ArgumentParser
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext
from pathlib import Path
from random import Random

import psutil

from tests.cli.programs import training
from tests.slurm.site import Site
from tests.system.rig import HEADRACE, until

RANK = """
import os, time, headrace, numpy as np
with headrace.Producer() as out:
    for step in range(100_000):
        out.put(step, x=np.ones((8, 2), "f4"))
        time.sleep(0.1)
        assert not os.path.exists("fail")
        if os.path.exists("finish") and step > 5:
            break
"""
STEP = "trainer.step(loss), time.sleep(0.02); import os\n    if os.path.exists('enough'): break"
STATUS = (
    "import headrace, sys; seen = headrace.overview(sys.argv[1]); print(*(seen[k] for k in sys.argv[2:]))"
)
OK, FAILED, CANCELLED = ENDED = "COMPLETED", "FAILED", "CANCELLED"

MISHAPS = "time limit", "requeue", "dead node"
# For each last event: how the job that simulates ends, and how the other does.
ENDINGS = {
    "one": {
        "finish": [OK], "fail": [FAILED], "early stopping": [OK], "stop": [OK], "stop in a pause": [OK],
        "cancel in a pause": [CANCELLED], "refusal": [FAILED],
    },
    "two": {
        "finish": [OK, OK], "fail": [FAILED, FAILED], "early stopping": [OK, OK], "stop": [OK, OK],
        "stop in a pause": [OK, OK], "cancel": [CANCELLED, FAILED], "cancel in a pause": [CANCELLED, FAILED],
        "refusal": [FAILED, FAILED], "cancel the training": [OK, CANCELLED],
    },
    "attached": {
        "finish": [OK, OK], "fail": [FAILED, FAILED], "early stopping": [OK, OK], "stop": [OK, OK],
        "stop in a pause": [OK, OK], "cancel": [CANCELLED, FAILED], "cancel in a pause": [CANCELLED, FAILED],
        "detach": [OK, OK], "detach in a pause": [OK, OK],
    },
}  # fmt: skip


def draw(seed):
    """Each ending comes in its turn, after mishaps that are random."""
    cases, random = [(layout, last) for layout in ENDINGS for last in ENDINGS[layout]], Random(seed)
    layout, last = cases[seed % len(cases)]
    mishaps = [(each, random.randrange(2)) for each in random.sample(MISHAPS, random.randrange(3))]
    members = 0 if last == "cancel the training" else random.choice((0, 0, 2))  # which would wait for another
    return layout, [] if last == "refusal" else mishaps, last, members


class Play:
    def __init__(self, site, layout, mishaps, last, members):
        self.site, self.jobs = site, []
        spares = sum(mishap == "dead node" for mishap, _ in mishaps)
        # The script's node simulates, so the one that dies is a second.
        size = 1 + spares * (2 if layout == "two" else 3)
        site.start(size + 1 + spares)  # a job that is requeued needs as many nodes as it first had
        site.run(*HEADRACE, "init", "run")
        text = (path := site.directory / "run/run.toml").read_text()
        settings = {
            "checkpoint_every_s = 30.0": 1,
            "wait_for_node_s = 60.0": 5,
            "ranks_per_member = 0": min(members, 1),
        }
        for line, value in settings.items():
            text = text.replace(f"# {line}", f"{line.split()[0]} = {value}")
        path.write_text(text)
        first = [
            f"--spare-nodes={spares}",
            f"--members={members}",
            *["--only=simulation"] * (layout == "two"),
        ]
        first += ["--simulation=./misspelt"] * (last == "refusal")
        if layout == "two":
            other = self.submit(1, "--only=training", "--wait-s=5")
            until(lambda: self.status("run", "live") == "True")
            self.jobs = [self.submit(size, *first), other]
        else:
            self.jobs = [self.submit(size, *first)]
            self.jobs += [self.submit(1, "--attach-as=second", "--wait-s=5")] if layout == "attached" else []
        # The job that keeps each run.
        self.runs = {"run": self.jobs[layout == "two"]} | (
            {"second": self.jobs[1]} if layout == "attached" else {}
        )
        for mishap, which in mishaps:
            self.see_training()
            self.strike(mishap, self.jobs[which % len(self.jobs)])
        if last != "refusal":
            self.see_training()
            self.end(last)
        until(lambda: all(self.state(job) in ENDED for job in self.jobs), "for every job to end")
        assert [self.state(job) for job in self.jobs] == ENDINGS[layout][last]
        if last in ("finish", "cancel the training"):
            assert ("were not trained on" in self.output(self.jobs[0])) == (last != "finish")
        for run, job in self.runs.items():
            is_open = (layout, last) == ("one", "refusal") or (
                self.state(job) == CANCELLED and "pause" not in last
            )
            assert self.status(run, "succeeded") == str(None if is_open else self.state(job) == OK), run

    def submit(self, nodes, *options):
        rank, trainer = shlex.join([sys.executable, "-c", RANK]), shlex.join(training(8, STEP))
        usual = "--simulation", rank, "--training", trainer, "--restarts=0", "--drain-s=5"
        return self.site.run("sbatch", "--parsable", f"--nodes={nodes}", "run/job.sbatch", *usual, *options)

    def field(self, job, name):
        return self.site.run("squeue", "--states=all", "--noheader", f"--jobs={job}", f"--Format={name}")

    def state(self, job):
        return self.field(job, "State")

    def status(self, run, *keys):
        time.sleep(0.5)  # it is polled, and each look starts a Python
        exists = (self.site.directory / run / "run.toml").exists()
        return self.site.run(sys.executable, "-c", STATUS, run, *keys) if exists else ""

    def output(self, job):
        return (self.site.directory / f"slurm-{job}.out").read_text()

    def see_training(self):
        def version(run):
            said = self.status(run, "live", "phase", "version")
            return int(said.split()[2]) if said.startswith("True running") else 0

        for run in self.runs:
            before = until(lambda run=run: max(0, version(run)), f"for {run} to train")
            until(lambda run=run, before=before: version(run) > before + 3, f"for {run} to train on")

    @contextmanager
    def paused(self, job, is_warned=True):
        self.site.run("scontrol", "update", "partition=all", "state=down")
        self.site.run(
            *(("scancel", "--batch", "--signal=USR1") if is_warned else ("scontrol", "requeue")), job
        )
        until(lambda: self.state(job) == "PENDING", "for the requeue")
        yield
        self.site.run("scontrol", "update", "partition=all", "state=up")

    def strike(self, mishap, job):
        def starts():
            return self.output(self.jobs[0]).count("HEADRACE_RESTARTS")

        before = starts()
        if mishap == "dead node":
            job = self.jobs[0]
            node = self.site.run("scontrol", "show", "hostnames", self.field(job, "NodeList")).split()[1]
            ranks = until(lambda: [each for each in self.site.processes(node) if RANK in _words(each)])
            for process in [each for each in self.site.processes(node) if _words(each) == ["slurmd"]] + ranks:
                process.kill()
            until(lambda: "does not answer" in self.output(job), "for the job to notice")
            self.site.power_off(node)
            self.site.run("scontrol", "update", f"nodename={node}", "state=down", "reason=test")
        else:
            with self.paused(job, is_warned=mishap == "time limit"):
                pass
        until(lambda: job != self.jobs[0] or starts() > before, "for the simulation to start again")

    def end(self, last):
        verb, _, pause = last.partition(" in a ")
        run = "second" if verb == "detach" else "run"
        with self.paused(self.jobs[0] if verb == "cancel" else self.runs[run]) if pause else nullcontext():
            if verb == "cancel":
                self.site.run("scancel", self.jobs[0])
            elif verb == "cancel the training":
                self.site.run("scancel", self.jobs[1])
                until(lambda: self.state(self.jobs[1]) == CANCELLED)
            elif verb in ("stop", "detach"):
                self.site.run(*HEADRACE, verb, run)
        if verb == "early stopping":
            (self.site.directory / "enough").touch()
            until(lambda: all(self.status(each, "trainers") == "0" for each in self.runs))
        if verb != "cancel":
            (self.site.directory / ("fail" if verb == "fail" else "finish")).touch()


def _words(process):
    try:
        return process.cmdline()
    except psutil.Error:
        return []


def try_seed(seed):
    with tempfile.TemporaryDirectory(prefix="draw-") as folder, closing(Site(Path(folder) / "site")) as site:
        try:
            Play(site, *draw(seed))
        except AssertionError as error:
            said = [
                line
                for path in sorted(site.directory.glob("slurm-*.out"))
                for line in path.read_text().splitlines()[-25:]
            ]
            print(seed, draw(seed), f"FAILED {error!r}", *said, sep="\n", flush=True)
            return False
    print(seed, draw(seed), "right", flush=True)
    return True


if __name__ == "__main__":
    parser = ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs=2, help="the first, and the one after the last")
    parser.add_argument("--jobs", type=int, default=1, help="draws at a time")
    arguments = parser.parse_args()
    with ThreadPoolExecutor(arguments.jobs) as pool:
        sys.exit(not all(list(pool.map(try_seed, range(*arguments.seeds)))))
