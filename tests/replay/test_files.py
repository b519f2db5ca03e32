"""Files as people save them: each gives the same steps and arrays, or a sentence that names the cause."""
# ruff: noqa: E501

import json
from pathlib import Path

import adios2
import h5py
import numpy as np
import openpmd_api
import pytest

from headrace import HeadraceError
from headrace.bridge.service import run_bridge
from headrace.launch.rundir import create_run
from headrace.replay.service import Replay, ReplayOptions
from headrace.replay.throttle import losses, with_counts

STEPS = [0, 5, 10]  # by their names, 10 sorts before 5
U = np.arange(3 * 4 * 6, dtype="f4").reshape(3, 4, 6)
KIND = '[kinds.k]\ntake = ["u"]\ntile = [2, 2]\ntarget_after = 5\n'
TIMED, NUMBERED = KIND + 'scalars = ["t"]\n', 'step = "n"\n' + KIND


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return tmp_path


def read(*files, kinds=KIND, **options):
    with open("kinds.toml", "w", newline="") as file:
        file.write(kinds)

    replay = Replay(ReplayOptions(files=list(files), declare=Path("kinds.toml"), **options))
    return [(frame.step, replay.read(frame)["k"].fields) for frame in replay.series.frames()]


def h5(name, attributes=(), options=(), **datasets):
    with h5py.File(name, "a") as file:
        file.attrs.update(attributes)
        for key, values in datasets.items():
            file.create_dataset(key, data=values, **dict(options))


def crashed(written, **options):
    with h5py.File("a.h5", "w") as file:
        dataset = file.create_dataset("u", U.shape, U.dtype, **options)
        for place in range(written):
            dataset[place] = U[place]


def virtual(parts):
    layout = h5py.VirtualLayout(U.shape, U.dtype)
    for part, rows in enumerate([slice(2), slice(2, 4)]):
        layout[:, rows] = h5py.VirtualSource(f"part{part}.h5", "u", (3, 2, 6))
        if part < parts:
            h5(f"part{part}.h5", u=U[:, rows])
    with h5py.File("a.h5", "w") as file:
        file.create_virtual_dataset("u", layout)


def each_step(save):
    for step, u in zip(STEPS, U, strict=True):
        save(step, u)


def bp(name):
    with adios2.Stream(name, "w") as stream:
        for step, u in zip(STEPS, U, strict=True):
            stream.begin_step()
            stream.write("u", u, u.shape, [0, 0], u.shape)
            stream.write("n", np.array(step))
            stream.write("t", np.array(step / 2))
            stream.end_step()


def openpmd(name, encoding=None):
    series = openpmd_api.Series(
        name, openpmd_api.Access.create, json.dumps({"iteration_encoding": encoding} if encoding else {})
    )

    def save(step, u):
        iteration = series.write_iterations()[step]
        iteration.set_attribute("t", step / 2)
        iteration.meshes["u"].set_attribute("fine", np.array([0.5], np.longdouble))
        iteration.meshes["u"].reset_dataset(openpmd_api.Dataset(u.dtype, u.shape))
        iteration.meshes["u"].store_chunk(u)
        iteration.close()

    each_step(save)
    series.close()


def linked():
    each_step(lambda step, u: h5(f"part{step}.h5", u=u))
    with h5py.File("all.h5", "w") as file:
        for step in STEPS:
            file[f"out/{step}/u"] = h5py.ExternalLink(f"part{step}.h5", "u")
        file["out/loop"] = file["out"]


def records():
    table = np.zeros(U.shape, [("u", ">f4"), ("other", "i2")])
    table["u"] = U
    np.save("a.npy", table)


AXIS, FIVES = {"step_axis": 0, "every": 5}, {"every": 5}
T = np.array(STEPS) / 2
WAYS = {
    "an attribute for the time": (lambda: each_step(lambda s, u: h5(f"a{s}.h5", {"t": s / 2, "by": "me"}, u=u)), ["a%T.h5"], {"kinds": TIMED}),
    "padded, and a time of one cell": (lambda: each_step(lambda s, u: h5(f"a [1] {s:04}.HDF", u=u, t=[s / 2])), ["./a [1] %04T.HDF"], {"kinds": TIMED}),
    "big-endian and compressed": (lambda: h5("a.h5", (), {"compression": "gzip"}, u=U.astype(">f4"), t=T, x=np.ones(4)), ["a.h5"], AXIS | {"kinds": TIMED}),
    "steps last": (lambda: h5("a.nc", u=np.moveaxis(U, 0, -1), n=np.array(STEPS, float)), ["a.nc"], {"step_axis": -1, "kinds": NUMBERED}),
    "steps in the middle": (lambda: h5("a.h5", u=np.moveaxis(U, 0, 1)), ["a.h5"], FIVES | {"step_axis": 1}),
    "a job to a file": (lambda: (h5("b.h5", u=U[:2], n=STEPS[:2]), h5("a.h5", u=U[2:], n=STEPS[2:])), ["*.h5"], {"step_axis": 0, "kinds": NUMBERED}),
    "named in any way": (lambda: each_step(lambda s, u: h5(f"{99 - s}.h5", {"n": s}, u=u)), ["*.h5"], {"kinds": NUMBERED}),
    "groups": (lambda: each_step(lambda s, u: h5("a.h5", **{f"s{s}/u": u, f"s{s}/t": s / 2})), ["a.h5"], {"group": "s%T", "kinds": TIMED}),
    "numbered datasets": (lambda: each_step(lambda s, u: h5("a.h5", **{f"f/u_{s}": u})), ["a.h5"], {"group": "/f/u_%T"}),
    "links": (linked, ["all.h5"], {"group": "out/%T"}),
    "npy in Fortran's order": (lambda: np.save("u.npy", np.asfortranarray(U)), ["u.npy"], AXIS),
    "npy by field": (lambda: each_step(lambda s, u: (np.save(f"u_{s}", u), np.save(f"t_{s}", s / 2))), ["u_%T.npy", "t_%T.npy"], {"kinds": TIMED}),
    "each field with its coordinates": (lambda: each_step(lambda s, u: (h5(f"u{s}.h5", u=u, x=u[0]), h5(f"v{s}.h5", v=u, x=u[0]))), ["u%T.h5", "v%T.h5"], {}),
    "a folder for each job": (lambda: each_step(lambda s, u: (Path(f"job{s // 10}").mkdir(exist_ok=True), np.savez(f"job{s // 10}/s{s}", u=u))), ["job0/s%T.npz", "job1/s%T.npz"], {}),
    "named after its rank": (lambda: each_step(lambda s, u: np.save(f"u_0_0_{s}", u)), ["u_{member}_{rank}_%T.npy"], {}),
    "all steps named after their rank": (lambda: np.save("u.0.npy", U), ["*.{rank}.npy"], AXIS),
    "npy of records": (records, ["a.npy"], AXIS | {"kinds": KIND.replace('"u"]', '"a/u"]\nrename = {"a/u" = "u"}')}),
    "npz": (lambda: np.savez_compressed("a", u=U, t=T, note="text", inputs={"a": 1}), ["a.npz"], AXIS | {"kinds": TIMED}),
    "kinds from Notepad": (lambda: np.savez("a", u=U), ["a.npz"], AXIS | {"kinds": "\ufeff" + KIND.replace("\n", "\r\n")}),
    "BP, counted": (lambda: bp("a.bp"), ["a.bp/"], FIVES | {"kinds": TIMED}),
    "BP, numbered": (lambda: bp("a.bp"), ["a.bp"], {"kinds": NUMBERED}),
    "openPMD by file": (lambda: openpmd("a_%T.h5"), ["a_%T.h5"], {"kinds": TIMED}),
    "openPMD by group": (lambda: openpmd("a.json"), ["a.json"], {}),
    "openPMD under another suffix": (lambda: (openpmd("a.h5"), Path("a.h5").rename("a.hdf5")), ["a.hdf5"], {"kinds": TIMED}),
    "openPMD by file, in BP4": (lambda: openpmd("a_%T.bp4"), ["a_%T.bp4"], {"kinds": TIMED}),
    "openPMD by variable": (lambda: openpmd("a.bp5", "variable_based"), ["a.bp5"], {"kinds": TIMED}),
}  # fmt: skip


@pytest.mark.parametrize("way", WAYS)
def test_every_way_of_saving_gives_the_same(way):
    save, files, options = WAYS[way]
    save()
    found = read(*files, **options)
    assert [step for step, _ in found] == STEPS
    for (step, fields), u in zip(found, U, strict=True):
        assert fields["u"].dtype == u.dtype and np.array_equal(fields["u"], u)
        assert fields.keys() == {"u"} if options.get("kinds") != TIMED else fields["t"] == step / 2


def cut_short(name):
    with open(name, "r+b") as file:
        file.truncate(file.seek(0, 2) - 40)


def packed():
    h5("a.nc", u=U.astype("i2"))
    with h5py.File("a.nc", "a") as file:
        file["u"].attrs["scale_factor"] = 0.1


def by_step():
    each_step(lambda step, u: h5(f"run2_{step}.h5", u=u))


REFUSED = {
    r"does not say what a step is: if the number in its name is, give run2_%T.h5": (by_step, ["*.h5"], {}),
    "give --step-axis": (lambda: np.save("u.npy", U), ["u.npy"], {}),
    "There is no file b%T.h5": (by_step, ["b%T.h5"], {}),
    "leave --every out": (by_step, ["run2_%T.h5"], FIVES),
    "Both run2_0?5.h5 and run2_0?5.h5 reach step 5": (lambda: (by_step(), h5("run2_05.h5", u=U[0])), ["run2_%T.h5"], {}),
    "reach step 0: set `step`": (lambda: (h5("a.h5", u=U), h5("b.h5", u=U)), ["*.h5"], AXIS),
    "have the steps 0, 1, 2: `target_after` counts in those": (lambda: h5("a.h5", u=U), ["a.h5"], {"step_axis": 0}),
    r"same steps along axis 0: 'u \(3, 4, 6\)', 'x \(4,\)'": (lambda: h5("a.h5", u=U, x=np.ones(4)), ["a.h5"], AXIS | {"kinds": "[kinds.k]"}),
    "'n' is 2.5": (lambda: h5("a.h5", u=U, n=T), ["a.h5"], {"step_axis": 0, "kinds": NUMBERED}),
    "Both 's0?5' and 's0?5' in a.h5 are step 5": (lambda: h5("a.h5", **{"s5/u": U[0], "s05/u": U[0]}), ["a.h5"], {"group": "s%T"}),
    "has no number 't'": (by_step, ["run2_%T.h5"], {"kinds": TIMED}),
    "lacks 'u' and has 'v'": (lambda: (by_step(), h5("run2_15.h5", v=U[0])), ["run2_%T.h5"], {}),
    "only one has step 5": (lambda: (by_step(), np.save("v_0", U[0]), np.save("v_10", U[0])), ["run2_%T.h5", "v_%T.npy"], {}),
    "Two of the files have 'u'": (lambda: (by_step(), each_step(lambda s, u: np.save(f"u_{s}", u))), ["run2_%T.h5", "u_%T.npy"], {}),
    "Cannot read run2_5.h5 .*truncated": (lambda: (by_step(), cut_short("run2_5.h5")), ["run2_%T.h5"], {}),
    "Cannot read u.npy": (lambda: (np.save("u", U), cut_short("u.npy")), ["u.npy"], AXIS),
    "packed with a scale_factor": (packed, ["a.nc"], AXIS),
    "none of the formats": (lambda: np.savetxt("u.csv", U[0]), ["u.csv"], {}),
    "is a directory, with 'kinds.toml'": (lambda: None, ["."], {}),
    "has steps of its own": (lambda: bp("a.bp"), ["a.bp"], AXIS),
    "no group like 'step%T', but 's0'": (lambda: h5("a.h5", **{"s0/u": U[0]}), ["a.h5"], {"group": "step%T"}),
    "`weight` needs a `max_weight`": (by_step, ["run2_%T.h5"], {"kinds": KIND + 'weight = "t"'}),
    r"never written at \(2, 0, 0\) of its \(3, 4, 6\)": (lambda: crashed(2, chunks=(2, 2, 6), compression="gzip"), ["a.h5"], AXIS),
    "never written: leave that file out": (lambda: crashed(0), ["a.h5"], AXIS),
    "has a part in part1.h5": (lambda: virtual(1), ["a.h5"], AXIS),
    "give it 3 steps along axis 0": (lambda: h5("a.h5", u=U, p=U[0]), ["a.h5"], {**AXIS, "kinds": KIND + 'shared = "p"'}),
    "unknown field `tiles`": (by_step, ["run2_%T.h5"], {"kinds": KIND.replace("tile", "tiles")}),
}  # fmt: skip


@pytest.mark.parametrize("sentence", REFUSED)
def test_what_is_ambiguous_or_broken_gets_a_sentence(sentence):
    save, files, options = REFUSED[sentence]
    save()
    with pytest.raises(HeadraceError, match=sentence):
        read(*files, **options)


@pytest.mark.parametrize("save", [lambda: virtual(2), lambda: crashed(3, chunks=(2, 2, 6))])
def test_a_file_with_no_holes_is_read(save):
    save()
    np.testing.assert_equal([fields["u"] for _, fields in read("a.h5", **AXIS)], list(U))


@pytest.mark.parametrize(
    ("kinds", "sentence"),
    [
        (KIND.replace("[2, 2]", "[2, 2, 2]"), "at step 0"),
        (KIND + 'particles = {e = "cell"}', "at step 0"),
        (KIND, "at step 10"),
    ],
)
def test_a_check_raises_where_a_put_would(kinds, sentence):
    each_step(lambda step, u: h5(f"s{step}.h5", u=u.astype("f8" if step == 10 else "f4")))
    Path("kinds.toml").write_text(kinds)
    with pytest.raises(HeadraceError, match=f"cannot go in {sentence}"):
        list(Replay(ReplayOptions(files=["s%T.h5"], declare=Path("kinds.toml"))).dry_run())


RICH = '[kinds.k]\ntake = ["u", "e", "p"]\ntile = [2, 2]\ndomain = true\nshared = ["p"]\nmax_weight = 4\nweight = "w"\nparticles = {e = "cell"}\n'
P, W = np.array([0.5, 1.5, 2.5]), np.arange(1, 19).reshape(3, 2, 3)  # P is as long as there are steps
CELLS, V = np.random.default_rng(0).integers(0, 4, (3, 9, 2)), np.arange(27.0).reshape(3, 9)


def rich(at):
    return {"u": U[at], "w": W[at], "e/cell": CELLS[at], "e/v": V[at]}


RICH_FILES = {
    "attribute": (lambda: [h5(f"s{n}.h5", {"p": P}, **rich(n)) for n in range(3)], ["s%T.h5"], {}),
    "npz": (lambda: [np.savez(f"s{n}.npz", p=P, **rich(n)) for n in range(3)], ["s%T.npz"], {}),
    "axis": (lambda: h5("a.h5", p=P, **rich(slice(None))), ["a.h5"], {"step_axis": 0}),
    "axis-too": (lambda: h5("a.h5", p=np.tile(P, (3, 1)), **rich(slice(None))), ["a.h5"], {"step_axis": 0}),
    "groups": (lambda: h5("a.h5", p=P, **{f"s{n}/{k}": v for n in range(3) for k, v in rich(n).items()}), ["a.h5"], {"group": "s%T"}),
}  # fmt: skip


@pytest.mark.parametrize(("rank", "ranks"), [(0, 1), (0, 2), (1, 2)])
@pytest.mark.parametrize("layout", RICH_FILES)
def test_ranks_share_the_mesh_and_its_particles_but_not_parameters_or_weights(
    layout, rank, ranks, monkeypatch
):
    monkeypatch.setenv("HEADRACE_RANK", str(rank))
    monkeypatch.setenv("HEADRACE_RANKS", str(ranks))
    save, files, options = RICH_FILES[layout]
    save()
    got, rows = read(*files, kinds=RICH, **options), range(4 * rank // ranks, 4 * (rank + 1) // ranks)
    assert [step for step, _ in got] == [0, 1, 2]
    for n, fields in got:
        own = np.isin(CELLS[n, :, 0], rows)
        due = {"u": U[n, rows], "p": P, "weight": W[n], "e/cell": CELLS[n, own], "e/v": V[n, own]}
        np.testing.assert_equal(fields, due)


def test_a_tile_s_particles_may_be_matched_by_id():
    for n in range(3):
        h5(f"s{n}.h5", {"p": P}, **rich(n), **{"e/id": np.arange(9)})
    read("s%T.h5", kinds=RICH + 'match = "id"\ntarget_after = 1\nhalo = 1\nperiodic = true')
    replay = Replay(ReplayOptions(files=["s%T.h5"], declare=Path("kinds.toml")))
    assert {replay.read(frame)["k"].declared.cut.match for frame in replay.series.frames()} == {"id"}


def test_each_rank_may_have_its_own_files_and_origin(monkeypatch):
    monkeypatch.setenv("HEADRACE_RANK", "1")
    monkeypatch.setenv("HEADRACE_RANKS", "2")
    h5("r1.h5", {"corner": [4, 0]}, u=U)
    with pytest.raises(HeadraceError, match="Several ranks would each put all"):
        read("r1.h5", **AXIS)
    read("r{rank}.h5", kinds=KIND + 'domain = [8, 6]\norigin = "corner"', **AXIS)
    replay = Replay(ReplayOptions(files=["r{rank}.h5"], declare=Path("kinds.toml"), **AXIS))
    assert {replay.read(frame)["k"].declared.origin for frame in replay.series.frames()} == {(4, 0)}


@pytest.mark.parametrize("rank", range(3))
def test_ghosts_are_no_part_of_a_domain(rank, monkeypatch):
    monkeypatch.setenv("HEADRACE_RANK", str(rank))
    monkeypatch.setenv("HEADRACE_RANKS", "3")
    np.save("u.npy", u := np.arange(2 * 10 * 6.0).reshape(2, 10, 6))
    Path("kinds.toml").write_text("[kinds.k]\ndomain = true\ntile = [2, 2]\nghosts = [2, 1]")
    replay = Replay(ReplayOptions(files=["u.npy"], declare=Path("kinds.toml"), step_axis=0))
    put = next(replay.dry_run())["k"]
    assert (put.declared.cut.domain, put.declared.origin) == ((6, 4), (2 * rank, 0))
    np.testing.assert_equal(put.fields["u"][2:-2], u[0, 2 + 2 * rank : 4 + 2 * rank])


@pytest.mark.parametrize(
    ("pattern", "variables", "member", "rows"),
    [
        ("m{member}.h5", {"RANK": 3}, 1, slice(2, 4)),
        ("m{member}.h5", {"RANK": 1, "MEMBER": 2}, 2, slice(2, 4)),
        ("m{member}r{rank}.h5", {"RANK": 5}, 21, slice(4)),
        ("m{rank}.h5", {"RANK": 2}, 2, slice(4)),
        ("m0.h5", {"RANK": 0}, None, None),
    ],
)
def test_each_member_of_one_job_reads_its_own_files(pattern, variables, member, rows, here, monkeypatch):
    (here / "run").mkdir(mode=0o700)
    create_run(here / "run", {"simulation": {"ranks": 6, "ranks_per_member": 2}})
    for name, value in ({"RUN": here / "run", "RANKS": 6} | variables).items():
        monkeypatch.setenv(f"HEADRACE_{name}", str(value))
    for name, number in {"m0": 0, "m1": 1, "m2": 2, "m2r1": 21}.items():
        h5(f"{name}.h5", u=U + 100 * number)
    if member is None:
        with pytest.raises(HeadraceError, match=r"give each its own files, by \{member\}"):
            read(pattern, kinds=KIND + "domain = true", **AXIS)
    else:
        got = read(pattern, kinds=KIND + "domain = true", **AXIS)
        np.testing.assert_equal([fields["u"] for _, fields in got], list(U[:, rows] + 100 * member))


@pytest.mark.parametrize("name", ["run2_5.h5", "run2_%T.h5", "a.bp"])
def test_a_bridge_that_is_given_a_file_points_here(name):
    by_step()
    bp("a.bp")
    with pytest.raises(HeadraceError, match=f"use `headrace replay {name} --declare kinds.toml`"):
        run_bridge(name, Path("kinds.toml"), None, None, None, None, None)


def test_only_new_losses_fail_a_replay_that_is_to_lose_nothing():
    def status(processes=1, **dropped):
        return {"samples": {"dropped": dropped}, "lost_processes": processes}

    before = status(thinned=4, lost=None)
    assert losses(before, status(thinned=4, lost=7, no_target=9, skipped=1)) == []
    assert losses(before, status(thinned=5, lost=None, link_lost=None)) == ["thinned", "link_lost"]
    for earlier, later in (None, None), (None, 7), (7, None):  # a count may be unknown for good
        assert losses(status(lost=earlier), status(2, lost=later)) == ["lost"]
    assert losses(status(), status(lost=None)) == losses(status(lost=7), status(2, lost=7)) == []


def test_a_count_that_a_status_leaves_unknown_is_read_from_the_ledger(monkeypatch):
    unknown = {"samples": {"dropped": {"thinned": 4, "link_lost": None}}, "lost_processes": 0}

    def when_the_ledger_has(count):
        exact = {"samples": {"dropped": {"thinned": 3} | ({"link_lost": count} if count else {})}}
        monkeypatch.setattr("headrace.replay.throttle.status_of", lambda *_, **__: exact)
        return with_counts(None, unknown)

    for count in 0, 2:
        first = when_the_ledger_has(count)
        assert losses(first, unknown) == losses(first, when_the_ledger_has(count)) == []
        assert losses(first, when_the_ledger_has(count + 1)) == ["link_lost"]
