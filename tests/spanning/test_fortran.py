"""The table of cases, through Fortran: each is written out as a user would declare and put it."""

import ctypes
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from tests.clients.build import need, run
from tests.spanning.cases import CASES, KIND
from tests.spanning.others import Stage, at_once, make_run, with_ring

TYPES = {"f4": "real(4)", "f8": "real(8)", "c8": "complex(4)", "i8": "integer(8)", "i2": "integer(2)"}
SOURCE = """
module ranks
    use headrace
    implicit none
    type(headrace_producer) :: out(0:15)
contains
    subroutine open_rank(rank) bind(c)
        integer, value :: rank
        call out(rank)%open(rank=rank)
        call out(rank)%declare("{kind}", &
            {declared})
    end subroutine

    integer function put_box(rank, step, origin, attempt, time, {arguments}) bind(c)
        integer, value :: rank, step
        integer(8), intent(in) :: origin({axes}), attempt
        real(8), intent(in) :: time
        {arrays}
        type(headrace_receipt) :: receipt
        call out(rank)%put(step, {named}, "attempt", attempt, "time", time, kind="{kind}", &
            origin=origin, complex_arrays={complex}, empty=size({first}) == 0, receipt=receipt)
        put_box = int(receipt%offered)
    end function

    subroutine close_rank(rank) bind(c)
        integer, value :: rank
        call out(rank)%close()
    end subroutine
end module
"""
REFUSALS = """
use headrace
type(headrace_producer) :: out
real :: u(6, 4) = 0
integer :: stat
character(300) :: said
call out%open(rank=3)
call out%declare("f", domain=[8, 6], stat=stat, errmsg=said); print *, trim(said)
call out%declare("f", tile=[2, 2], domain=[8], stat=stat, errmsg=said); print *, trim(said)
call out%declare("f", tile=[2, 2], domain=[0, 0], stat=stat, errmsg=said); print *, trim(said)
call out%declare("f", tile=[2, 2], domain=[8, 6], coarsen=0, stat=stat, errmsg=said); print *, trim(said)
call out%declare("f", tile=[2, 2], domain=[8, 6], halo=[1], periodic=[.true.], origin=[4, 0])
call out%put(5, "u", u, kind="f", stat=stat, errmsg=said); print *, trim(said)
call out%close()
end
"""


def in_fortran(name, value):
    """Its lists are the other way round, and `axes` count from 1."""
    if name == "axes":
        value = [-axis for axis in value]
    if name in ("domain", "tile", "halo", "ghosts", "periodic", "axes"):
        return f"[{', '.join(in_fortran('', each) for each in np.atleast_1d(value).tolist()[::-1])}]"
    return f".{value}." if isinstance(value, bool) else repr(value)


def source_of(case):
    arrays = []
    for name, (dtype, components) in case.fields.items():
        axes = len(case.domain) + len(components)
        bounds = ", ".join(f"n{name}({axis + 1})" for axis in range(axes))
        arrays += [f"integer(8), intent(in) :: n{name}({axes})", f"{TYPES[dtype]} :: {name}({bounds})"]
    return SOURCE.format(
        kind=KIND,
        declared=", &\n".join(f"{name}={in_fortran(name, value)}" for name, value in case.declared.items()),
        arguments=", ".join(f"n{name}, {name}" for name in case.fields),
        axes=len(case.domain),
        arrays="\n".join(arrays),
        named=", ".join(f'"{name}", {name}' for name in case.fields),
        complex=sum(dtype[0] == "c" for dtype, _ in case.fields.values()),
        first=next(iter(case.fields)),
    )


def compiled(clients, directory, source, *options):
    need("gfortran", "pkg-config")
    (directory / "rank.f90").write_text(source)
    run("gfortran", *options, "rank.f90", "-o", "rank", *clients.flags("headrace-fortran"), cwd=directory)
    return directory / "rank"


@pytest.mark.parametrize("name", CASES)
def test_every_sample_is_as_numpy_cuts_it(name, clients, tmp_path, monkeypatch, capfd):
    """Fortran has no unsigned integers."""
    fields = {field: (dtype.replace("u1", "i2"), rest) for field, (dtype, rest) in CASES[name].fields.items()}
    case = replace(CASES[name], fields=fields)
    monkeypatch.setenv("HEADRACE_RUN", str(tmp_path))
    library = ctypes.CDLL(compiled(clients, tmp_path, source_of(case), "-shared", "-fPIC"))
    stage = Stage(case, make_run(tmp_path))
    for rank in range(case.ranks):
        stage.attach(rank, with_ring(partial(library.open_rank, rank))[1])

    def put(rank, calls):
        for step, origin, values, owned in calls:
            given = [origin[::-1], values["attempt"], values["time"]]
            given += [each for field in fields for each in (values[field].shape[::-1], values[field])]
            arrays = [np.ascontiguousarray(each) for each in given]
            assert library.put_box(rank, step, *(array.ctypes for array in arrays)) == len(owned)

    stage.play(put)
    at_once(partial(library.close_rank, rank) for rank in range(case.ranks))
    assert capfd.readouterr().err == ""
    stage.check_that_all_arrived()


def test_what_is_wrong_is_refused(clients, tmp_path, monkeypatch):
    make_run(tmp_path)
    monkeypatch.setenv("HEADRACE_RUN", str(tmp_path))
    said = run(compiled(clients, tmp_path, REFUSALS)).splitlines()
    words = "a `tile` too", "8 axes, `domain`", "a size for each axis", "from 1", "has the cell (0, 8)"
    assert [part in line for part, line in zip(words, said, strict=True)] == [True] * 5
