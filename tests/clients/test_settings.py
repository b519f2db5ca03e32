"""The C library reads run.toml by itself, and must understand it just as the Python processes do."""

from contextlib import closing
from random import Random

import numpy as np
import pytest

from headrace import HeadraceError
from headrace.core.samples import Permutation, PutId
from headrace.core.settings.config import MB, parse_config
from headrace.core.settings.memory_budget import ring_bytes
from headrace.core.settings.run import Run
from headrace.launch.rundir import render
from headrace.ring.reader import RingReader
from headrace.transport import sockets
from headrace.transport.machine import local_ranks, node_bytes
from tests.clients.native import NativeProducer

KINDS = ["plain", "a.b", 'φ "😀"', "c\\d"]
WEIGHTS = {
    "kind_weights": dict(zip(KINDS, [2, 0.5, 3.25, 1e1], strict=True)),
    "rank_weights": {"1-9": 0.25, "0": 3},
}
SPELLINGS = [
    "",
    render({}),
    render(
        {
            "run": {"seed": (1 << 63) - 1},
            "simulation": {"ring_mb": 1.5},
            "drops": {"policy": "weighted", **WEIGHTS},
        }
    ),
    "\ufeff# As Notepad saves it\r\nrun.seed = 7",
    "simulation = { memory_mb = 200, ring_mb = 0 }",
    "simulation = { memory_mb = 2e3, ring_mb = 100 }",
    "run.seed = 0xff_ff\r\nsimulation = { 'ring_mb' = +1_0e-1, deadline_ms = 450 }\r\n",
    r'''
    [ "run" ]  # seed = 1
    keepers = [ "a]#\":1",  # ]
        """
[simulation]
ring_mb = 1 "" :2""", 'c\:3', ]
    seed = 0o17
    [drops . kind_weights]
    plain = 0b11
    "a.b" = 2.5
    "\u03c6 \"\U0001F600\"" = 4
    'c\d' = 1E-2
    [drops]
    policy = 'weighted'
    max_age_s = inf
    rank_weights.0-5 = 2
    rank_weights."0" = 7
    ''',
]


@pytest.mark.parametrize("text", SPELLINGS, ids=range(len(SPELLINGS)))
def test_every_spelling_means_what_it_does_in_python(world, text):
    (world.directory / "run.toml").write_bytes(text.encode())
    config = parse_config(text.encode())
    out, path = world.producer_and_ring()
    reader = RingReader(memory := np.memmap(path))
    data_at = reader.geometry.data_at
    assert len(memory) - data_at == ring_bytes(
        config, node_bytes(), local_ranks(), reader.geometry.attached_at
    )
    reader.steer(0.0003, stopped=False)
    reader.next()
    for kind in KINDS:
        receipt = out.put(0, kind=kind, x=np.ones(30_000, "u1"))
        permutation = Permutation(config.run.seed, PutId(0, out.incarnation, 0, kind, 30_000))
        share = min(1, 0.0003 * config.drops.weight(0, kind))
        assert reader.next()[1].keep_share == share
        assert receipt.indices().tolist() == sorted(permutation.indices(0, permutation.kept(share)))


KEEPERS = ["'a:1'", r'"\u0061:1"', '"""\r\na\\\r\n  :1"""', "'" * 4 + "a:1" + "'" * 3]


@pytest.mark.parametrize("text", [*SPELLINGS, *(f"run.keepers = [{each}]" for each in KEEPERS)], ids=len)
def test_a_rank_of_a_run_with_no_id_calls_where_its_feeder_listens(world, text):
    (world.directory / "run.toml").write_bytes(text.encode())
    with closing(sockets.listen(Run.open(world.directory).local_address("feeder", "node"))) as feeder:
        _out = world.producer()
        feeder.settimeout(60)
        feeder.accept()[0].close()


@pytest.mark.parametrize(
    ("variable", "value"), [("MPI_LOCALNRANKS", "8"), ("SLURM_STEP_TASKS_PER_NODE", "8(x3),4")]
)
def test_the_ranks_of_a_node_divide_its_memory(world, monkeypatch, variable, value):
    (world.directory / "run.toml").write_text("simulation.memory_mb = 1024")
    monkeypatch.setenv(variable, value)
    _out, path = world.producer_and_ring()
    geometry = RingReader(memory := np.memmap(path)).geometry
    assert len(memory) - (geometry.data_at - geometry.attached_at) == (1024 - 128) * MB // 8


def test_a_damaged_file_is_opened_or_refused_but_never_when_python_would_read_it(make_world):
    world = make_world("id = 5")  # so that damage to the keepers does not move the feeder
    start, rest = SPELLINGS[-1].split("# seed = 1")
    world.spawn()  # or each producer would spend its deadline looking for a feeder as it closes
    world.until(lambda: world.keeper.reports)
    refused = 0
    for seed in range(1500):
        random, text = Random(seed), list(rest)
        for _ in range(random.randint(1, 3)):
            text[random.randrange(len(text))] = random.choice(
                [*"[]{}\"'\\#=.,\n 1", "", "[" * 99, "a" * 2000]
            )
        text = text[: random.choice([None, random.randrange(len(text))])]
        data = "".join([start, "\nid = 5\n", *text]).encode()
        (world.directory / "run.toml").write_bytes(data)
        try:
            world.producer()
        except HeadraceError as error:
            assert "Correct line" in str(error)
            refused += 1
            if b"a" * 1000 not in data:
                with pytest.raises(HeadraceError):
                    parse_config(data)
    assert 300 < refused < 1400


def test_the_run_the_rank_the_node_and_the_secret_come_from_the_environment(world, monkeypatch):
    secret = world.directory / "secret"
    variables = {"HEADRACE_RUN": world.directory, "HEADRACE_NODE": "node", "SLURM_PROCID": 9, "PMIX_RANK": 5}
    for name, value in (variables | {"HEADRACE_SECRET": f" {secret.read_text()}"}).items():
        monkeypatch.setenv(name, str(value))
    secret.unlink()
    world.feeder()
    receipt = NativeProducer(world.library).put(0, x=np.ones(3))
    world.until(lambda: receipt.staged)
    assert receipt.rank == 5


@pytest.mark.parametrize(
    ("spoil", "words"),
    [
        (lambda run, _: (run / "run.toml").unlink(), "No such file.*headrace init"),
        (lambda run, _: (run / "run.toml").write_text("\n[simulation]\ndeadline_ms = 451"), "line 3 of"),
        (lambda run, _: (run / "secret").unlink(), "copy it from"),
        (lambda run, _: (run / "secret").chmod(0o640), "chmod 600"),
        (lambda run, _: (run / "secret").write_text(" short " + " " * 20), "too short"),
        (lambda _, variables: variables.setenv("HEADRACE_RANK", "one"), "Set HEADRACE_RANK"),
    ],
)
def test_a_wrong_run_is_refused_with_its_fix(world, monkeypatch, spoil, words):
    spoil(world.directory, monkeypatch)
    with pytest.raises(HeadraceError, match=words):
        NativeProducer(world.library, world.directory)
