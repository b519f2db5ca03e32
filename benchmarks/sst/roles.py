"""The peer's rank and trainer for goodput. They do and write down what the harness's own do."""

import signal
import sys
import time
from pathlib import Path

import numpy as np

from benchmarks.harness.rank import Stopwatch
from benchmarks.harness.records import Delivery, Desk, Problem, Ready, Stepped, Weights, sleep_until
from benchmarks.harness.samples import Contents, Source, Verifier
from benchmarks.sst.launch import Tuning
from benchmarks.sst.loader import Loader
from benchmarks.sst.writer import Writer

QUEUED_STEPS = 8  # so that a reader's pause does not block the rank


def simulate(desk: Desk, name: str, rank: int) -> None:
    workload, notebook = desk.workload(), desk.notebook(name)
    source, stopwatch, first_counts = Source(workload, rank), Stopwatch(notebook), workload.counts(0)[rank]
    for kind, count in enumerate(first_counts.tolist()):
        with source.put(0, kind, count):
            pass  # allocates the arrays
    # It is told the keep rate that Headrace has to find out: all that the trainers could ever take.
    share = workload.capacity_bytes_s * workload.simulation.step_s / workload.step_bytes
    ranks, loads = workload.simulation.ranks, workload.counts(0).sum(1)
    share = min(1.0, share * (loads.mean() / loads[Tuning.at(desk).cohort_of(rank, ranks, ranks)].mean()))
    writer = Writer(desk, rank, QUEUED_STEPS * share * first_counts.sum() * workload.sample_bytes)
    notebook.write(Ready(rank))
    opens_at = desk.await_announcement()
    for step in range(workload.steps):
        counts = workload.counts(step)[rank].tolist()
        sleep_until(opens_at + step * workload.simulation.step_s)
        for kind, count in enumerate(counts):
            with source.put(step, kind, count) as arrays, stopwatch.timing(step):
                writer.put(step, kind, count, arrays, 1.0 if step < workload.peer.unshed_steps else share)
    signal.pause()  # the readers may still want what is queued


def train(desk: Desk, name: str, number: int) -> None:
    loader = Loader(desk, number)
    # Only now, so that neither the ranks nor the loader carry PyTorch.
    from benchmarks.harness.model import digest
    from benchmarks.sst.ddp import Replica

    workload, notebook = desk.workload(), desk.notebook(name)
    training, verifier, replica = workload.training, Verifier(workload), Replica(desk, name, number)
    contents = Contents(workload)
    loader.await_streams()
    notebook.write(Ready(number))
    asked = time.monotonic()
    for version, batch in enumerate(loader.batches(), start=1):
        served, cpu_before_s = time.monotonic(), time.thread_time()
        keys = np.concatenate([piece.keys for piece, _ in batch])
        fresh = np.concatenate([np.arange(len(piece.keys)) < count for piece, count in batch])
        notebook.write(Delivery(version, len(keys), keys.tobytes(), b"", fresh.tobytes()))
        for piece, _ in batch:
            for text in verifier.problems(piece.kind, piece.keys, piece.fields(workload.kinds)):
                notebook.write(Problem(text))
        notebook.write(Weights(version - 1, digest(replica.model.state_dict()), replica.updates))
        loss = replica.compute()
        nbytes = int(contents.nbytes(keys).sum()) if training.by_bytes else 0
        cpu_s = time.thread_time() - cpu_before_s
        sleep_until(served + workload.compute_s(number, version, len(keys), nbytes))
        offered = time.monotonic()
        replica.step(loss)
        ended = time.monotonic()
        notebook.write(Stepped(version, "applied", version, cpu_s, asked, served, offered, ended))
        asked = ended


def train_layered(desk: Desk, name: str, number: int) -> None:
    loader = Loader(desk, number)
    from benchmarks.sst.layered import Learner, with_ddp

    with_ddp(desk, number, loader, Learner(desk.workload(), desk.notebook(name), name))


if __name__ == "__main__":
    desk, (role, _, number) = Desk(Path(sys.argv[1])), sys.argv[2].partition("-")
    trainer = train_layered if desk.workload().training.layers else train
    {"rank": simulate, "trainer": trainer}[role](desk, sys.argv[2], int(number))
