"""The soak's rule for growth, on real members: it must find a planted leak, and only that."""

import base64
import http.client
import json
import os
from contextlib import closing

import psutil
import pytest

from check.cluster.etcd_memory import EtcdMemory
from check.cluster.levels import MIB, Levels
from headrace.storage.etcd.settings import client_addresses
from tests.etcd.test_settings import metric

KEY_BYTES, BALLAST_BYTES = 16 << 10, 256 << 10


def call(cluster, method, **fields):
    request = {name: base64.b64encode(value).decode() for name, value in fields.items()}
    address = client_addresses(cluster.run)[0]
    with closing(http.client.HTTPSConnection(*address, context=cluster.context)) as connection:
        connection.request("POST", f"/v3/kv/{method}", json.dumps(request))
        reply = connection.getresponse()
        assert reply.status == 200
        return reply.read()


def leak_keys(cluster, mib):
    """Keys that nobody deletes."""
    for _ in range(int(mib * MIB) // KEY_BYTES):
        call(cluster, "put", key=b"leaked/" + os.urandom(KEY_BYTES))


def churn(cluster):
    """Reads that leave garbage, so that the collector runs as it does in a run."""
    for _ in range(20):
        assert len(call(cluster, "range", key=b"ballast")) > BALLAST_BYTES


@pytest.fixture
def cluster(trio):
    call(trio, "put", key=b"ballast", value=os.urandom(BALLAST_BYTES))
    (trio.run.directory / "run.toml").write_text(
        f"[run]\nkeepers = {json.dumps(trio.run.config.run.keepers)}"
    )
    return trio


@pytest.mark.parametrize("leak_mib", [0, 2])
def test_only_a_planted_leak_is_growth(cluster, leak_mib):
    levels, member = Levels(cluster.run.directory), psutil.Process(cluster.members[0].pid)
    for second in range(10):
        if second == 6:
            leak_keys(cluster, leak_mib)
        churn(cluster)
        levels.sample_etcd("keeper-0", member, second)
    grown = [(level.name, level.gauge) for level in levels.compare() if not level.flat]
    assert grown == [("keeper-0's etcd", "memory MiB")] * bool(leak_mib)


def test_a_young_members_queues_count_before_they_are_touched(cluster):
    member = psutil.Process(cluster.members[0].pid)
    resident = member.memory_info()
    allocated = metric(cluster, 0, "go_memstats_heap_alloc_bytes")
    assert resident.rss - resident.shared < allocated, "nothing makes them resident ahead of their use"
    assert EtcdMemory(cluster.run.directory).read("keeper-0", member) - resident.shared > allocated
