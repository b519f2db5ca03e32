"""A race that few seeds reach, set up by hand on the simulator's store and disk."""

import msgspec

from headrace.core.settings.config import TrainingSettings
from headrace.core.stored.records import CommitPointer, Decision
from headrace.keeper.log_writer import LogWriter
from headrace.keeper.peers import PeerLinks
from headrace.protocol.log.commit_log_events import Confirm, Decide, RecordDigest
from headrace.protocol.log.swap import POINTER_KEY
from headrace.storage.blobs import BlobStore
from tests.simulator.network import Network
from tests.simulator.storage import Consensus, Disk, Platter, Store
from tests.simulator.world import Process, World


def test_whoever_shares_a_swap_with_a_version_finds_it_in_the_log_state():
    def nothing(*_):
        pass

    world = World(seed=0, trace=False)
    network = Network(world, latency_s=1e-3)
    host, consensus = Process(network, "keeper", "keeper", nothing), Consensus(network, 1, nothing)
    consensus.swap(
        0, {POINTER_KEY: msgspec.msgpack.encode(CommitPointer(decision=Decision(0, restores=0)))}, []
    )
    disk = Disk(Platter(), host, nothing)
    peers = PeerLinks(host, disk, ("keeper:7400",), 0)
    store, blobs = Store(consensus, host), BlobStore(host, disk, peers)
    writer = LogWriter(host, store, blobs, peers, consensus.read(""), TrainingSettings(), nothing, nothing)
    commit_log, seen = writer.commit_log, []

    writer.submit(Confirm(), nothing)  # while this is in flight, the next two queue up for one swap
    writer.submit(
        RecordDigest(0, 7),
        lambda: seen.append((commit_log.pointer.decision.version, commit_log.log_state.uncommitted[:])),
    )
    writer.submit(Decide(Decision(1, base_state=7), [], 0), nothing)
    world.run(1.0)
    assert seen == [(1, [(1, 0)])]
