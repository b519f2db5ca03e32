"""Which node takes over a lost node's keeper. Only the last of these needs Slurm."""

from itertools import count

import pytest

from headrace.launch.slurm import spare_keepers
from headrace.launch.slurm.placement import place
from headrace.launch.slurm.spare_keepers import SpareKeepers, read_orders
from tests.slurm.test_jobs import User, needs_mpi
from tests.system.rig import until

NODES = ["sim", "spare1", "spare2", "t1", "t2", "t3", "t4"]


class Job:
    def __init__(self, directory, nodes=NODES, trainers=4, spares=2):
        self.living, self.directory, ports = set(nodes), directory, count(7400, 3)
        self.placement = place(nodes, trainers, spares).with_keepers(3, nodes)
        self.spares = SpareKeepers(None, directory, lambda node: f"{node}:{next(ports)}")

    def look(self, silent, lost=()):
        """Returns the nodes that have orders."""
        self.living -= set(lost)
        self.placement = self.spares.tend(self.placement, self.living, silent)
        return {index: order.node for index, order in read_orders(self.directory).items()}


@pytest.fixture(autouse=True)
def voters(monkeypatch):
    nodes = set()
    monkeypatch.setattr(spare_keepers, "has_voted", lambda run, index, at: at.partition(":")[0] in nodes)
    return nodes


def test_all_three_are_replaced_in_turn_on_training_nodes_first(tmp_path, voters):
    job = Job(tmp_path)
    for index, successor in enumerate(["t4", "spare2", "spare1"]):
        assert job.look([index], lost=[job.placement.keepers[index]])[index] == successor
        voters.add(successor)
        job.look([])
    assert job.placement.keepers == ["t4", "spare2", "spare1"]


def test_it_takes_both_slurms_word_and_the_keepers_silence(tmp_path):
    job = Job(tmp_path)
    assert job.look([0]) == {} and job.spares.awaits_slurm(job.placement, job.living, [0])
    assert job.look([], lost=["t1"]) == {} and not job.spares.awaits_slurm(job.placement, job.living, [0])
    assert job.look([0]) == {0: "t4"}


def test_an_order_stands_until_its_own_node_is_lost(tmp_path):
    job = Job(tmp_path)
    job.look([0], lost=["t1"])
    first = read_orders(tmp_path)
    assert job.look([0]) and read_orders(tmp_path) == first
    assert job.look([0], lost=["t4"]) == {0: "spare2"}


def test_a_successor_counts_only_once_it_votes(tmp_path):
    job = Job(tmp_path)
    job.look([0], lost=["t1"])
    job.look([], lost=["t2"])
    assert not job.placement.has_most_keepers(job.living)


def test_no_keeper_goes_beside_another_or_where_the_simulation_runs(tmp_path):
    job = Job(tmp_path, ["sim", "spare", "t1", "t2", "t3"], trainers=3, spares=1)
    assert job.look([0], lost=["sim", "t1"]) == {}


def test_an_order_that_the_disk_refused_is_given_again(tmp_path):
    job = Job(tmp_path / "away")
    assert job.look([0], lost=["t1"]) == {}
    job.directory.mkdir()
    assert job.look([0]) == {0: "t4"}


@needs_mpi
def test_a_job_replaces_a_keeper_and_so_outlives_the_loss_of_a_second(site, tmp_path):
    user = User(site, tmp_path, nodes=5)
    user.stage_little()
    job = user.submit(5, *user.own_programs(), "--spare-nodes=3", "--ranks-per-node=1")
    user.see_training("trainer-node5-0")
    until(lambda: user.status()["committed"] >= 0, "for a commit")
    user.fail("node4")
    until(lambda: "Keeper 1 on node2 has caught up" in user.output(job), "for the new keeper's vote")
    user.fail("node3")
    user.see_training("trainer-node5-0")
    user.notes.flag("finish")
    state, said = user.await_end(job)
    assert state == "COMPLETED" and "Most keepers" not in said, said
    user.check_whatever_happened(user.bring_home(keepers=3))
