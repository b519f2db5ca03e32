import numpy as np
import pytest
import torch

from headrace.core.columns import Columns, encode_schema
from headrace.core.messages import BatchRef, Part
from headrace.core.samples import Permutation, PutId, SampleId, Span
from headrace.core.settings.config import Config, RunSettings
from headrace.trainer.batch import Batch

SEED, COUNT = 5, 11
RECORD = np.dtype([("a", "<i2"), ("b", ">f8")])
SCHEMA = encode_schema(
    [
        ("record", RECORD, (), False),
        ("tile", np.dtype("f4"), (2, 3), False),
        ("xv", np.dtype("i8"), (2,), True),
    ]
)
OTHER = encode_schema([("cloud", np.dtype("c8"), (3,), True), ("tile", np.dtype("u1"), (0,), False)])


def staged(put):
    """Every value of sample i is 100 * rank + i, and it has i % 3 particles."""
    index = Permutation(SEED, put).indices(0, put.count)
    value, lengths = 100 * put.rank + index, index % 3
    record = np.zeros(put.count, RECORD)
    record["b"] = value
    columns = [lengths.astype("<u4"), record, np.repeat(value, 6).astype("f4"), np.repeat(value, 2 * lengths)]
    return Columns(SCHEMA, put.count, np.frombuffer(b"".join(c.tobytes() for c in columns), np.uint8))


def served(schemas, place=None):
    memory, parts = bytearray(b"odd"), []
    for rank, lo, hi, fresh in [(1, 2, 7, True), (2, 0, 3, False), (1, 9, 11, True)]:
        put = PutId(rank, 1 << 61, 4, "mixed", COUNT)
        columns = staged(put)
        extents = [(len(memory) + a, len(memory) + b) for a, b in columns.extents(lo, hi)]
        parts.append(Part(Span(put, lo, hi), fresh, extents))
        memory += columns.data.tobytes()
    shared = np.frombuffer(memory, np.uint8)
    batch = Batch(BatchRef(1, parts, schemas), shared, Config(RunSettings(seed=SEED)), place)
    shared[:] = 255  # the stager reuses its memory
    return batch


def test_every_field_belongs_to_the_sample_that_its_identity_names():
    batch = served({"mixed": SCHEMA})
    samples = batch.kinds["mixed"]
    assert len(batch) == len(set(samples.ids)) == 10
    assert samples.fresh.tolist() == [True] * 5 + [False] * 3 + [True] * 2
    for i, sample in enumerate(samples.ids):
        value = 100 * sample.rank + sample.index
        assert sample == SampleId(sample.rank, 1 << 61, 4, "mixed", sample.index)
        assert torch.equal(batch["tile"][i], torch.full((2, 3), float(value)))
        assert torch.equal(batch["xv"][i], torch.full((sample.index % 3, 2), value))
        assert batch["record"][i]["b"] == value
    assert batch["record"].dtype == RECORD and batch["record"].flags.writeable
    assert batch["tile"].is_contiguous()


def test_an_absent_kind_is_empty_and_a_shared_name_needs_its_kind():
    batch = served({"mixed": SCHEMA, "other": OTHER})
    other = batch.kinds["other"]
    assert len(other) == len(batch["cloud"]) == len(other.ids) == 0
    assert batch["cloud"].values.shape == (0, 3) and batch["cloud"].values.dtype == torch.complex64
    assert "cloud" in batch and "rain" not in batch
    with pytest.raises(ValueError, match=r"batch\.kinds"):
        batch["tile"]
    with pytest.raises(KeyError, match="rain"):
        batch["rain"]


def test_a_batch_says_which_of_all_its_samples_are_fresh():
    batch = served({"mixed": SCHEMA, "other": OTHER})
    assert batch.fresh.dtype == bool and batch.fresh.tolist() == [True] * 5 + [False] * 3 + [True] * 2
