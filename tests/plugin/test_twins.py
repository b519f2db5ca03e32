"""One table of writers goes through the plugin, the bridge and a replay, which must give the same samples."""

import json
import os
import shlex
import subprocess
import sys

import numpy as np
import pytest

from headrace.core.columns import parse_attributes, parse_schema
from headrace.core.stored.records import Dropped, Offered, RankClosed
from tests.bridge.rig import LOOPBACK
from tests.plugin.rig import PLUGIN, build
from tests.plugin.twins import CASES
from tests.producer.rig import World, _samples
from tests.system.rig import ENV, HEADRACE

WRITER = [sys.executable, "-m", "tests.plugin.twins"]


def plugin(name, top, directory):
    def text(value):
        return ", ".join(map(text, value)) if isinstance(value, list) else json.dumps(value).strip('"')

    kind = {f"kinds.k.{key}": text(value) for key, value in CASES[name].kind.items()}
    return [*WRITER, name, "plugin", json.dumps(PLUGIN | top | kind)]


def write_kinds(path, tables):
    with path.open("w") as file:
        for head, table in tables.items():
            print(head, *(f"{key} = {json.dumps(table[key])}" for key in table), sep="\n", file=file)


def bridge(name, top, directory):
    write_kinds(directory / "bridge.toml", {"": top, "[sst]": LOOPBACK, "[kinds.k]": CASES[name].kind})
    writer = shlex.join([*WRITER, name, "SST", json.dumps(LOOPBACK)])
    return [*HEADRACE, "bridge", "stream", "bridge.toml", "--writer", writer]


def replay(name, top, directory):
    write_kinds(directory / "kinds.toml", {"": top, "[kinds.k]": CASES[name].kind})
    (directory / "saved").mkdir()
    subprocess.run([*WRITER, name, "BP5", "{}"], env=os.environ | ENV, cwd=directory / "saved", check=True)
    (directory / "saved/stream").rename(directory / "saved/2.bp")
    return [*HEADRACE, "replay", "saved/{rank}.bp", "--declare", "kinds.toml"]


def arrived(world, rank):
    """Each sample's step, schema and bytes."""
    blocks = [pair for stager in world.stagers for pair in stager.blocks if pair[0].span.put.rank == rank]
    found = [
        (block.span.put.step, block.schema, one) for block, data in blocks for one in _samples(block, data)
    ]
    return sorted(found, key=lambda sample: sample[0])


def is_settled(world, rank):
    offered = sum(row.put.count for row in world.keeper.of(Offered) if row.put.rank == rank)
    dropped = sum(len(row.span) for row in world.keeper.of(Dropped) if row.span.put.rank == rank)
    has_closed = any(row.rank == rank for row in world.keeper.of(RankClosed))
    return has_closed and offered == dropped + len(arrived(world, rank))


def look_up(key, schema, sample):
    fields = {field.name: field for field in parse_schema(schema)}
    if key.startswith("@"):
        owner, _, name = key[1:].partition("/")
        return parse_attributes(schema)[owner or "/"][name]
    if key.startswith("#"):
        return fields[key[1:]].shape
    return np.unique(np.frombuffer(sample[key], fields[key].dtype)).item()


@pytest.mark.parametrize("name", CASES)
def test_every_way_gives_what_was_written(name, tmp_path, tmp_path_factory, request):
    case = CASES[name]
    variables = {"ADIOS2_PLUGIN_PATH": str(build(tmp_path_factory) / "lib"), "HEADRACE_NODE": "node"}
    world = World(tmp_path, "id = 1\n[training]\nheld_out_share = 0.1" * case.counts_steps)
    request.addfinalizer(world.close)
    feeder = world.feeder()
    world.until(lambda: feeder.id in world.keeper.reports)
    top = {} if case.is_series or case.counts_steps else {"step": "cycle"}
    ways = {rank: way for rank, way in enumerate([bridge, plugin, replay]) if way.__name__ != case.is_not_for}
    for rank, way in ways.items():
        env = os.environ | ENV | variables | {"HEADRACE_RUN": str(tmp_path), "HEADRACE_RANK": str(rank)}
        command = way(name, top, tmp_path)
        world.processes.append(
            subprocess.Popen(command, env=env, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
        )
    world.until(lambda: all(process.poll() is not None for process in world.processes))
    world.until(lambda: all(is_settled(world, rank) for rank in ways))

    for rank, process in zip(ways, world.processes, strict=True):
        said, samples = process.communicate()[1], arrived(world, rank)
        assert (case.says in said) if case.says else not said, said
        assert {row.how for row in world.keeper.of(RankClosed) if row.rank == rank} == {case.ending}
        assert [step for step, _, _ in samples] == [step for step, _ in case.samples]
        for (_, schema, sample), (_, expected) in zip(samples, case.samples, strict=True):
            assert {key: look_up(key, schema, sample) for key in expected} == expected
        assert samples == arrived(world, 1)
