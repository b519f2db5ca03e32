"""The relay that stands in for a shared file system when the peer runs on separate machines."""

import multiprocessing
import socket
import subprocess
import sys
import time

import pytest

from benchmarks.harness.records import Desk
from benchmarks.harness.workload import WORKLOADS, load_workload
from benchmarks.scaling import peer


def test_a_training_machine_gets_the_contact_files_and_follows_the_counters(tmp_path, request):
    workload = load_workload(WORKLOADS / "machines.toml")
    ranks, simulation, training = workload.simulation.ranks, Desk(tmp_path / "a"), Desk(tmp_path / "b")
    for desk in simulation, training:
        desk.set_up(workload)
    listener = socket.create_server(("127.0.0.1", 0))
    ends = (peer.serve_streams, simulation, listener), (peer.mirror_streams, training, listener.getsockname())
    for work, desk, where in ends:  # threads would poll for ever, and later tests' trainers would notice
        end = multiprocessing.get_context("fork").Process(target=work, args=(desk, range(ranks), where))
        end.start()
        request.addfinalizer(end.kill)
    for rank in range(ranks):
        draft = simulation.directory / "draft"
        draft.write_text(f"contact {rank}")
        draft.rename(simulation.directory / f"stream-{rank}.sst")

    for pieces in 3, 8:
        simulation.counters("published", ranks)[5] = pieces
        while training.counters("published", ranks)[5] != pieces:
            time.sleep(0.01)
    copies = [(training.directory / f"stream-{rank}.sst").read_text() for rank in range(ranks)]
    assert copies == [f"contact {rank}" for rank in range(ranks)]


def test_the_peers_ranks_carry_no_pytorch_and_its_trainers_can():
    pytest.importorskip("adios2")
    code = "import sys, benchmarks.sst.roles; assert 'torch' not in sys.modules; import torch"
    subprocess.run([sys.executable, "-c", code], cwd=WORKLOADS.parents[1], check=True)
