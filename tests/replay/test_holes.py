"""HDF5 files that lack what they claim to have are refused, whatever reads that. Whole ones are read."""
# ruff: noqa: E501

import ctypes
import os
import resource
from pathlib import Path

import h5py
import numpy as np
import openpmd_api
import pytest
from h5py import h5d, h5p, h5s, h5t

from headrace import HeadraceError
from tests.replay.test_files import AXIS, KIND, STEPS, U, crashed, cut_short, h5, here, linked, read  # noqa: F401

EACH_READ = KIND + 'scalars = ["t"]\nshared = ["p"]\nmax_weight = 2\nweight = "w"\n'
DATASETS = {"u": U, "t": np.ones(3), "p": np.ones((3, 2)), "w": np.ones((3, 2, 3)), "n": np.array(STEPS)}


@pytest.mark.parametrize("holed", DATASETS)
def test_every_read_is_checked(holed):
    with h5py.File("a.h5", "w") as file:
        for name, values in DATASETS.items():
            dataset = file.create_dataset(name, values.shape, values.dtype, chunks=(1, *values.shape[1:]))
            dataset[: 3 - (name == holed)] = values[: 3 - (name == holed)]
    with pytest.raises(HeadraceError, match=f"'{holed}' in a.h5 was never written at \\(2,"):
        read("a.h5", kinds='step = "n"\n' + EACH_READ, step_axis=0)


def edited(edit):
    def save():
        with h5py.File("a.h5", "w") as file:
            edit(file)

    return save


def halves(save_second, rows=(slice(2), slice(2, 4))):
    """A virtual dataset, with a source for each half of the mesh."""

    def edit(file):
        layout = h5py.VirtualLayout(U.shape, U.dtype)
        for part, own in enumerate(rows):
            layout[:, own] = h5py.VirtualSource(f"part{part}.h5", "u", (3, 2, 6))
        file.create_virtual_dataset("u", layout)
        h5("part0.h5", u=U[:, rows[0]])
        with h5py.File("part1.h5", "w") as second:
            save_second(second)

    return edited(edit)


def by_pattern(steps_written):
    """A virtual dataset that grows by a file for each step."""

    def edit(file):
        space, properties = h5s.create_simple(U.shape, (h5s.UNLIMITED, 4, 6)), h5p.create(h5p.DATASET_CREATE)
        space.select_hyperslab((0, 0, 0), (h5s.UNLIMITED, 1, 1), (1, 1, 1), (1, 4, 6))
        properties.set_virtual(space, b"part%b.h5", b"u", h5s.create_simple((4, 6)))
        h5d.create(file.id, b"u", h5t.NATIVE_FLOAT, space, properties)
        for place in range(3):
            with h5py.File(f"part{place}.h5", "w") as part:
                dataset = part.create_dataset("u", (4, 6), "f4")
                if place < steps_written:
                    dataset[:] = U[place]

    return edited(edit)


def external(missing_bytes):
    def edit(file):
        Path("u.bin").write_bytes(U.tobytes()[: U.nbytes - missing_bytes])
        file.create_dataset("u", U.shape, U.dtype, external=[("u.bin", 0, h5py.h5f.UNLIMITED)])

    return edited(edit)


def with_attribute(**attributes):
    return edited(lambda file: file.create_dataset("u", data=U).attrs.update(attributes))


def two_steps(file, **options):
    file.create_dataset("u", (3, 2, 6), "f4", **options)[:2] = U[:2, 2:]


def with_undefined_fill(file):
    """h5py has no call for this."""
    properties, number = h5p.create(h5p.DATASET_CREATE), ctypes.c_int64
    assert not ctypes.CDLL(h5p.__file__).H5Pset_fill_value(number(properties.id), number(h5t.NATIVE_FLOAT.id), None)  # fmt: skip
    h5d.create(file.id, b"u", h5t.NATIVE_FLOAT, h5s.create_simple(U.shape), properties)
    file["u"][:] = U


def integers(dtype, **attributes):
    return edited(lambda file: file.create_dataset("u", data=U.astype(dtype)).attrs.update(attributes))


HOLED = {
    r"never written at \(0, 2, 0\)": edited(lambda f: f.create_dataset("u", U.shape, "f4", chunks=(1, 2, 6)).write_direct(U, np.s_[:, :2], np.s_[:, :2])),
    "only zeros after 2 of its 3 steps": lambda: crashed(2),
    "only zeros after 1 of its 3 steps": lambda: crashed(1, chunks=(3, 4, 6)),
    "its fill value 9.9": lambda: crashed(2, fillvalue=9.96921e36),
    "its fill value 30": with_attribute(_FillValue=30.0),
    "its fill value 7": integers("u1", missing_value=7.0),
    "its fill value 1.0": edited(lambda f: f.create_dataset("u", data=np.full(U.shape, 1e20, "f4")).attrs.update(missing_value=1e20)),
    r"part1.h5, which is a part of 'u' in a.h5, was never written at \(2, 0, 0\)": halves(lambda f: two_steps(f, chunks=(1, 2, 6))),
    "part1.h5, which is a part of 'u' in a.h5, is missing": halves(lambda f: None),
    r"has only the shape \(2, 2, 6\)": halves(lambda f: f.update(u=U[:2, 2:])),
    "its fill value -1": halves(lambda f: two_steps(f, fillvalue=-1)),
    "cells that no source gives": halves(lambda f: None, rows=[slice(2)]),
    "part2.h5, which is a part of 'u' in a.h5, was never written": by_pattern(2),
    "u.bin, which is missing or cut short": external(4),
    "HDF5's filter 32015: set HDF5_PLUGIN_PATH": edited(lambda f: f.create_dataset("u", U.shape, "f4", chunks=U.shape, compression=32015, allow_unknown_filter=True).id.write_direct_chunk((0, 0, 0), b"packed")),
}  # fmt: skip
WHOLE = {
    "unchunked": lambda: crashed(3),
    "with a fill value that no cell has": with_attribute(_FillValue=np.nan, missing_value=-9999, scale_factor=1),
    "with a fill value that is undefined": edited(with_undefined_fill),
    "bytes, with a missing value that no byte can hold": integers("u1", missing_value=-999),
    "integers, with NaN as their missing value": integers("i2", missing_value=np.nan),
    "virtual, in alternate rows": halves(lambda f: f.update(u=U[:, 1::2]), rows=(np.s_[::2], np.s_[1::2])),
    "virtual, by a pattern": by_pattern(3),
    "external": external(0),
}  # fmt: skip


@pytest.mark.parametrize("sentence", HOLED)
def test_what_was_not_written_is_refused(sentence):
    HOLED[sentence]()
    with pytest.raises(HeadraceError, match=sentence):
        read("a.h5", **AXIS)


@pytest.mark.parametrize("way", WHOLE)
def test_what_was_written_is_read(way):
    WHOLE[way]()
    np.testing.assert_equal([fields["u"] for _, fields in read("a.h5", **AXIS)], list(U))


def test_a_last_step_with_chunks_of_its_own_may_be_zero():
    h5("a.h5", (), {"chunks": (1, 4, 6)}, u=(u := U * np.array([1, 1, 0], "f4")[:, None, None]))
    np.testing.assert_equal([fields["u"] for _, fields in read("a.h5", **AXIS)], list(u))


def test_so_may_a_last_step_of_records():
    (records := np.zeros(U.shape, [("a", "f4")]))["a"][:2] = U[:2]
    h5("a.h5", (), {"chunks": (1, 4, 6)}, u=records)
    np.testing.assert_equal([fields["u/a"] for _, fields in read("a.h5", **AXIS)], list(records["a"]))


def test_sources_are_found_beside_the_file_that_a_symbolic_link_leads_to(here, monkeypatch):  # noqa: F811
    halves(lambda file: file.update(u=U[:, 2:]))()
    (here / "elsewhere").mkdir()
    monkeypatch.chdir(here / "elsewhere")
    Path("b.h5").symlink_to(here / "a.h5")
    np.testing.assert_equal([fields["u"] for _, fields in read("b.h5", **AXIS)], list(U))


def test_numbered_datasets_that_are_packed_are_refused():
    with h5py.File("a.h5", "w") as file:
        for step in STEPS:
            file.create_dataset(f"u_{step}", data=U[0].astype("i2")).attrs["scale_factor"] = 0.1
    with pytest.raises(HeadraceError, match="packed with a scale_factor"):
        read("a.h5", group="u_%T")


@pytest.mark.parametrize("damage", [os.remove, cut_short])
def test_a_broken_link_is_refused_if_it_is_needed(damage):
    linked()
    with h5py.File("all.h5", "a") as file:
        file["out/5/v"] = file["notes"] = h5py.ExternalLink("gone.h5", "/")
    assert len(read("all.h5", group="out/%T")) == 3
    damage("part5.h5")
    with pytest.raises(HeadraceError, match=r"'out/5/u' in all\.h5 is a link that cannot be followed"):
        read("all.h5", group="out/%T")


def test_an_index_may_link_to_more_files_than_can_be_open():
    count = len(os.listdir("/proc/self/fd")) + 40
    with h5py.File("all.h5", "w") as file:
        for step in range(count):
            h5(f"{step}.h5", u=U[0])
            file[f"s{step}"] = h5py.ExternalLink(f"{step}.h5", "/")
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (count - 10, limits[1]))
    try:
        assert len(read("all.h5", group="s%T")) == count
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


@pytest.mark.parametrize(
    ("name", "size", "sentence"), [("u", 512, "never written at"), ("u_lvl1", 8, "is a refined level")]
)
def test_openpmd_that_was_written_in_part_is_refused(name, size, sentence):
    series = openpmd_api.Series("a.h5", openpmd_api.Access.create)
    mesh = series.iterations[0].meshes[name]
    mesh.reset_dataset(openpmd_api.Dataset(np.dtype("f8"), [size, size]))
    mesh.store_chunk(np.ones((4, 4)), [0, 0], [4, 4])
    series.close()
    with pytest.raises(HeadraceError, match=sentence):
        read("a.h5", kinds="[kinds.k]")
