"""BP files and openPMD series as codes leave them: restarted, compressed, cut short, or not standard."""

import json
import os
import shutil
import struct
from pathlib import Path

import adios2
import h5py
import numpy as np
import openpmd_api
import pytest

from headrace import HeadraceError
from headrace.replay.service import Replay, ReplayOptions
from tests.replay.test_files import KIND, STEPS, U, here, read  # noqa: F401

ENGINES = ["bp4", "bp5"]
BLOSC = {"adios2": {"dataset": {"operators": [{"type": "blosc"}]}}}


def series(name, values, access="create_linear", encoding="variable_based", options=None):
    """Each value is an iteration's time and all its cells, and its whole part is the iteration's number."""
    options = {"iteration_encoding": encoding} | (options or {})
    written = openpmd_api.Series(name, getattr(openpmd_api.Access, access), json.dumps(options))
    for value in values:
        iteration = written.iterations[int(value)] if access == "create" else written.snapshots()[int(value)]
        iteration.time, u = float(value), np.full((32, 32), float(value))
        iteration.meshes["u"].reset_dataset(openpmd_api.Dataset(u.dtype, u.shape))
        iteration.meshes["u"].store_chunk(u)
        iteration.close()
    written.close()


def puts_of(name, kinds):
    Path("kinds.toml").write_text(kinds)
    return [puts["k"] for puts in Replay(ReplayOptions(files=[name], declare=Path("kinds.toml"))).dry_run()]


def times_and_cells(name):
    puts = puts_of(name, '[kinds.k]\nscalars = ["time"]')
    assert all((put.fields["u"] == put.fields["time"]).all() for put in puts)
    return [float(put.fields["time"]) for put in puts], [put.layout[0] for put in puts]


@pytest.mark.parametrize("encoding", ["group_based", "variable_based"])
@pytest.mark.parametrize("engine", ENGINES)
def test_a_restarted_series_gives_each_attempt_apart(engine, encoding):
    series(name := f"a.{engine}", [0, 1, 2], encoding=encoding)
    series(name, [1.5, 2.5], "append_linear", encoding)
    series(name, [2.25, 3.25], "append_linear", encoding)
    assert times_and_cells(name) == ([0, 1, 2, 1.5, 2.5, 2.25, 3.25], [0, 0, 0, 1, 1, 2, 2])


@pytest.mark.parametrize(
    ("stem", "access", "encoding"),
    [
        ("a%T", "create", "file_based"),
        ("a", "create", "group_based"),
        ("a", "create_linear", "variable_based"),
    ],
)
@pytest.mark.parametrize("engine", ENGINES)
def test_a_series_may_be_compressed(engine, stem, access, encoding):
    series(name := f"{stem}.{engine}", STEPS, access, encoding, BLOSC)
    assert times_and_cells(name)[0] == STEPS


@pytest.mark.parametrize("options", [{}, BLOSC], ids=["plain", "compressed"])
@pytest.mark.parametrize("engine", ENGINES)
def test_an_iteration_s_file_may_have_a_step_for_each_array(engine, options):
    written = openpmd_api.Series(f"a%T.{engine}", openpmd_api.Access.create_linear, json.dumps(options))
    for record, value in {"position": 1.0, "positionOffset": 20.0}.items():
        component = written.iterations[0].particles["e"][record]["x"]
        component.reset_dataset(openpmd_api.Dataset(np.dtype("f8"), [999]))
        component.store_chunk(np.full(999, value))
        written.flush(json.dumps({"adios2": {"engine": {"preferred_flush_target": "new_step"}}}))
    written.close()
    [(_, fields)] = read(f"a%T.{engine}", kinds='[kinds.k]\nspecies = "e"')
    assert fields["position/x"].tolist() == [21] * 999


def in_pieces(name, access, options=None, meshes="uv", target="new_step"):
    options = {"iteration_encoding": "group_based"} | (options or {})
    written = openpmd_api.Series(name, getattr(openpmd_api.Access, access), json.dumps(options))
    for step in STEPS:
        iteration = written.snapshots()[step] if "linear" in access else written.iterations[step]
        iteration.time = float(step)
        for mesh in meshes:
            iteration.meshes[mesh].reset_dataset(openpmd_api.Dataset(np.dtype("f8"), [32, 32]))
            iteration.meshes[mesh].store_chunk(np.full((32, 32), float(step + ord(mesh))))
            written.flush(json.dumps({"adios2": {"engine": {"preferred_flush_target": target}}}))
        iteration.close()
    written.close()


@pytest.mark.parametrize("options", [{}, BLOSC], ids=["plain", "compressed"])
@pytest.mark.parametrize("access", ["create", "create_linear", "append"])
def test_a_series_in_one_file_may_have_a_step_for_each_array(access, options):
    if access == "append":
        in_pieces("a.bp5", "create", options=options, meshes="u", target="disk")
        in_pieces("a.bp5", access, options=options, meshes="v", target="disk")
    else:
        in_pieces("a.bp5", access, options=options)
    got = [
        {name: np.unique(values).tolist() for name, values in put.fields.items()}
        for put in puts_of("a.bp5", '[kinds.k]\nscalars = ["time"]')
    ]
    assert got == [{"u": [step + ord("u")], "v": [step + ord("v")], "time": [step]} for step in STEPS]


def test_pieces_that_cannot_be_joined_are_not_left_out():
    in_pieces("a.bp5", "create_linear")
    in_pieces("a.bp5", "append_linear")
    with pytest.raises(HeadraceError, match="was flushed to a step apart"):
        times_and_cells("a.bp5")


def test_a_compressed_iteration_is_never_given_for_its_repeat():
    series("a.bp5", [0, 1], options=BLOSC)
    series("a.bp5", [1.5], "append_linear", options=BLOSC)
    with pytest.raises(HeadraceError, match="compressed by blosc: install"):
        times_and_cells("a.bp5")


@pytest.mark.parametrize("engine", ENGINES)
def test_a_species_may_be_empty_in_some_steps(engine):
    options, counts = {"iteration_encoding": "variable_based"}, [0, 10, 10, 4]
    written = openpmd_api.Series(f"a.{engine}", openpmd_api.Access.create_linear, options)
    for step, count in enumerate(counts):
        momentum = written.snapshots()[step].particles["e"]["momentum"]["z"]
        momentum.reset_dataset(openpmd_api.Dataset(np.dtype("f8"), [count]))
        if count:
            momentum.store_chunk(np.full(count, float(step)))
        written.snapshots()[step].close()
    written.close()
    got = [
        fields["momentum/z"].tolist() for _, fields in read(f"a.{engine}", kinds='[kinds.k]\nspecies = "e"')
    ]
    assert got == [[step] * count for step, count in enumerate(counts)]


@pytest.mark.parametrize("options", [{}, BLOSC], ids=["plain", "compressed"])
@pytest.mark.parametrize("engine", ENGINES)
def test_a_file_that_is_cut_anywhere_is_refused(engine, options):
    series(whole := f"whole.{engine}", STEPS, options=options)
    for part in set(os.listdir(whole)) - {"profiling.json"}:
        size = Path(whole, part).stat().st_size
        # At the end of a BP4 file's data is a copy of its last metadata, and its index has 64 bytes a step.
        for kept in {0, size // 2} | (set() if part == "data.0" else {size - 5, size - 41, size - 64}):
            shutil.copytree(whole, "cut.bp", dirs_exist_ok=True)
            os.truncate(Path("cut.bp", part), kept)
            with pytest.raises(HeadraceError, match=f"cut.bp/{part}.*copied whole"):
                times_and_cells("cut.bp")


@pytest.mark.parametrize("engine", ENGINES)
def test_the_steps_that_a_killed_writer_finished_are_read(engine):
    series(name := f"a.{engine}", STEPS)
    with open(f"{name}/md.idx", "r+b") as index, open(f"{name}/md.0", "ab") as metadata:
        index.seek(38 + (engine == "bp5"))
        index.write(struct.pack("?", True))  # it is still open
        metadata.write(bytes(100))
    assert times_and_cells(name)[0] == STEPS


def test_each_step_of_bp4_has_its_own_attributes():
    io = (library := adios2.Adios()).declare_io("output")
    io.set_engine("BP4")
    with adios2.Stream(io, "a.bp", "w") as stream:
        for step, u in zip(STEPS, U, strict=True):
            stream.begin_step()
            io.remove_attribute("t")
            stream.write_attribute("t", float(step))
            stream.write("u", u, u.shape, [0, 0], u.shape)
            stream.end_step()
    del library
    assert [fields["t"] for _, fields in read("a.bp", kinds=KIND + 'scalars = ["t"]', every=5)] == STEPS


def test_every_format_gives_the_same_attributes():
    for suffix in (suffixes := ["h5", "json", *ENGINES]):
        series(f"a%T.{suffix}", [0], encoding="file_based")
    [given] = {puts_of(f"a%T.{suffix}", "[kinds.k]")[0].declared.attributes for suffix in suffixes}
    assert json.loads(given)["u"]["gridSpacing"] == [1.0]


def test_a_moving_mesh_has_no_domain():
    series("a%T.h5", STEPS, encoding="file_based")
    with pytest.raises(HeadraceError, match="Remove `domain` or `moving`"):
        read("a%T.h5", kinds="[kinds.k]\nmoving = true\ndomain = true")


@pytest.mark.parametrize("meshes_path", ["", ".", "./"])
def test_smileis_fields_lie_in_the_iteration_itself(meshes_path):
    with h5py.File("Fields0.h5", "w") as file:
        texts = {"openPMD": b"1.0.0", "meshesPath": meshes_path.encode(), "date": b"\xff", "author": b"\xe9"}
        file.attrs.update({name: np.bytes_(text) for name, text in texts.items()})
        for step, u in zip(STEPS, U, strict=True):
            file.create_dataset(f"data/{step:010}/u", data=u.astype(">f4")).attrs["unitSI"] = 2.0
    for options in {}, {"group": "data/%T"}:
        got = [(step, fields["u"]) for step, fields in read("Fields0.h5", **options)]
        np.testing.assert_equal(got, list(zip(STEPS, U, strict=True)))
    attributes = json.loads(puts_of("Fields0.h5", KIND)[0].declared.attributes)
    assert attributes == {"/": {"openPMD": "1.0.0", "author": None}, "u": {"unitSI": 2.0}}


@pytest.mark.parametrize("shape", [{"shape": [1]}, {}])
def test_a_constant_has_a_row_for_each_particle_and_needs_no_further_attributes(shape):
    with h5py.File("a.h5", "w") as file:
        file.attrs.update(openPMD="1.1.0", particlesPath="particles/")
        file["data/0/particles/e/position/x"] = np.arange(3.0)
        file.create_group("data/0/particles/e/positionOffset/x").attrs.update({"value": 100.0} | shape)
    [(_, fields)] = read("a.h5", kinds='[kinds.k]\nspecies = "e"')
    assert fields["position/x"].tolist() == [100, 101, 102]


def test_a_constant_that_is_taken_alone_lies_as_the_arrays_beside_it():
    with h5py.File("a.h5", "w") as file:
        file.attrs["openPMD"] = "1.1.0"
        file["data/0/meshes/E/x"], file["data/0/meshes/E"].attrs["dataOrder"] = U[0], "F"
        file.create_group("data/0/meshes/E/y").attrs.update(value=2.0, shape=[6, 4])
    assert read("a.h5", kinds='[kinds.k]\ntake = ["E/y"]')[0][1]["E/y"].shape == (4, 6)
