"""Files that pass their checksums and are hostile all the same. Mere damage is tested with each reader."""

import io
import json
import os
import pickle
import tracemalloc
import zlib
from random import Random

import msgspec
import pytest
import safetensors.torch
import torch

from headrace import HeadraceError, Ledger
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run, create_secret
from headrace.core.stored.records import EventBatch, Segment
from headrace.launch.rundir import render
from headrace.storage import snapshot

TAGS = [
    "dict",
    "counter",
    "ordered",
    "list",
    "tuple",
    "set",
    "frozenset",
    "local",
    "float",
    "complex",
    "bytes",
    "range",
    "deque",
    "numpy",
]
TAGS += ["tensor", "complex_tensor", "sparse", "__import__"]
ATOMS = [None, True, -1, 0, 1, 2**62, 1e308, "", "O", "<f8", "V0", "00" * 8, "torch.sparse_coo"]


def hostile_tree(random, depth=0):
    if depth > 3 or random.random() < 0.3:
        return random.choice(ATOMS)
    items = [hostile_tree(random, depth + 1) for _ in range(random.randrange(5))]
    return random.choice([items, [random.choice(TAGS), items], [random.choice(TAGS), random.choice(ATOMS)]])


def checkpoint(text):
    tensors = [torch.ones(1, 2, dtype=torch.int64), torch.ones(2)]
    contents = snapshot._Contents(snapshot._checksum(text, tensors), msgspec.Raw(text))
    metadata = {snapshot.METADATA_KEY: msgspec.json.encode(contents).decode()}
    return safetensors.torch.save({str(n): tensor for n, tensor in enumerate(tensors)}, metadata)


def test_a_checkpoint_with_a_hostile_tree_is_refused_or_is_small_plain_data():
    assert snapshot.loads(checkpoint(b'["tuple",[["tensor",1]]]'))[0].tolist() == [1, 1]
    random, refused = Random(0), 0
    texts = [json.dumps(hostile_tree(random)).encode() for _ in range(3000)]
    texts += [b'["list",[' * 50_000 + b"]]" * 50_000, b'["numpy",["O",[1],"4141414141414141"]]']
    texts += [b'["set",["range",[0,4611686018427387904,1]]]', b'["numpy",["<f8",[4611686018427387904],""]]']
    tracemalloc.start()
    for text in texts:
        try:
            state = snapshot.loads(checkpoint(text))
        except ValueError:
            refused += 1
        else:
            assert len(repr(state)) < 10_000
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert peak < 32 << 20 and 1000 < refused < len(texts) - 500


def test_a_pickle_in_a_checkpoints_place_is_not_run(tmp_path):
    class Trap:
        def __reduce__(self):
            return os.mkdir, (str(tmp_path / "sprung"),)

    torch.save({"model": Trap()}, saved := io.BytesIO())
    for data in (pickle.dumps(Trap()), saved.getvalue(), (2**63).to_bytes(8, "little") + b"{}"):
        with pytest.raises(ValueError, match="not a saved state"):
            snapshot.loads(data)
    assert not (tmp_path / "sprung").exists()


@pytest.mark.parametrize(
    "rows", [b"junk", zlib.compress(b"junk"), zlib.compress(bytes(32 << 20))], ids=["raw", "packed", "bomb"]
)
def test_a_senseless_batch_fails_the_audit_and_leaves_the_ledger_readable(rows, monkeypatch):
    """Keepers file event batches unopened, so one bad writer must not cost a run all of its records."""
    monkeypatch.setattr("headrace.core.stored.records.MAX_BATCH_BYTES", 1 << 20)
    segment = Segment(1, None, 0.0, [EventBatch(7, 1, rows, {}, [], [], False)])
    tracemalloc.start()
    ledger = Ledger([segment], Config(), read_checkpoint=None)
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert ["event batch 1" in str(violation) for violation in ledger.audit()] == [True]
    assert peak < 8 << 20


def test_a_mangled_run_directory_opens_or_gets_one_sentence(tmp_path):
    good = render(msgspec.to_builtins(Config())).encode()
    create_secret(tmp_path)
    random, opened = Random(0), 0
    texts = [b"a = " + b"[" * 100_000, b"a = " + b"{a = " * 100_000, good.decode().encode("utf-16")]
    for _ in range(1000):
        at, piece = random.randrange(len(good)), random.choice([b"", b"\n", b'"', b"\0", b"\xff", b"[", b"-"])
        texts.append(good[:at] + piece + good[at + random.randrange(4) :])
    for text in texts:
        (tmp_path / "run.toml").write_bytes(text)
        try:
            Run.open(tmp_path)
        except HeadraceError as error:
            assert "run.toml" in str(error) and "\n" not in str(error)
        else:
            opened += 1
    assert 100 < opened < 900

    (tmp_path / "run.toml").write_bytes(good)
    (tmp_path / "secret").chmod(0o644)
    with pytest.raises(HeadraceError, match="chmod 600"):
        Run.open(tmp_path)
