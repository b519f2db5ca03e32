"""The table, through Python, C, both together, and Fortran. tests/plugin has the plugin's part."""

import ctypes
from functools import partial

import numpy as np
import pytest

from headrace import Producer
from tests.clients.build import need, run
from tests.clients.native import NativeProducer
from tests.puts.cases import CASES, KIND
from tests.puts.play import play
from tests.spanning.others import make_run

FORTRAN = """
module ranks
    use headrace
    implicit none
    type(headrace_producer) :: out(0:2)
contains
    subroutine open_rank(rank) bind(c)
        integer, value :: rank
        call out(rank)%open(rank=rank)
        call out(rank)%declare("{kind}" {declared})
    end subroutine

    integer function is_wanted(rank, step) bind(c)
        integer, value :: rank, step
        is_wanted = merge(1, 0, out(rank)%wants(step, "{kind}"))
    end function

    subroutine put_box(rank, step, at, rows, n, u, p, weight, cell, v, id, position) bind(c)
        integer, value :: rank, step, at, rows, n
        real(4), intent(in) :: u(20, rows)
        real(8), intent(in) :: p(3, 2), weight{weights}, v(3, n)
        integer, intent(in) :: cell(2, n)
        integer(8), intent(in) :: id(n), position(1, rows)
        call out(rank)%put(step, "u", u {fields}, &
            kind="{kind}", empty=(n == 0 .or. rows == 0) {origin})
    end subroutine

    subroutine put_boxes(rank, step, boxes, origins, u, p) bind(c)
        integer, value :: rank, step, boxes
        integer(8), intent(in) :: origins(2, boxes)
        real(4), intent(in) :: u(20, 4, boxes)
        real(8), intent(in) :: p(3, 2)
        call out(rank)%put(step, "u", u, "p", p, kind="{kind}", origins=origins(2:1:-1, :))
    end subroutine

    subroutine close_rank(rank) bind(c)
        integer, value :: rank
        call out(rank)%close()
    end subroutine
end module
"""
NAMES = {"p": "p", "weight": "weight", "e/cell": "cell", "e/v": "v", "e/id": "id", "@position": "position"}


def as_fortran(rule, value):
    if text := {"shared": "p", "particles": "e/cell", "match": "id"}.get(rule):
        return f'"{text}"'
    words = [f".{str(each).lower()}." if each is True else str(each) for each in np.ravel(value).tolist()]
    return f"[{', '.join(words[::-1])}]" if np.ndim(value) else words[0]


def compiled(case, clients, directory):
    has = case["shared"], case.weight, case["particles"], case["particles"], case["match"], not case.declared
    shape = ", ".join(str(len(each)) for each in case.corners[::-1])
    source = FORTRAN.format(
        kind=KIND,
        declared="".join(f", &\n{rule}={as_fortran(rule, value)}" for rule, value in case.declared.items()),
        weights=f"({shape})" * (case.weight == "each"),
        fields="".join(f', "{n}", {NAMES[n]}' for n, is_put in zip(NAMES, has, strict=True) if is_put),
        origin=", origin=[0, at]" * bool(case["domain"]),
    )
    (directory / "ranks.f90").write_text(source)
    flags = [*clients.flags("headrace-fortran"), f"-Wl,-rpath,{clients.prefix}/lib"]
    run("gfortran", "-shared", "-fPIC", "ranks.f90", *flags, "-o", "ranks.so", cwd=directory)
    return ctypes.CDLL(directory / "ranks.so")


class FortranRank:
    def __init__(self, module, rank):
        self.module, self.rank = module, rank
        module.open_rank(rank)

    def declare(self, kind, **rules):
        """It is in the source."""

    def wants(self, step, kind):
        return bool(self.module.is_wanted(self.rank, step))

    def put(self, step, kind, origin=(0, 0), **values):
        cell = values["e/cell"] = values.get("e/cell", np.zeros((0, 2), "i4"))[:, ::-1]
        arrays = [np.array(values.get(name, 0), order="C") for name in ("u", *NAMES)]
        sizes = origin[0], len(values["u"]), len(cell)
        self.module.put_box(self.rank, step, *sizes, *(array.ctypes for array in arrays))

    def put_boxes(self, step, kind, origins, u, p):
        arrays = [np.array(each, order="C") for each in (origins, u, p)]
        self.module.put_boxes(self.rank, step, len(u), *(array.ctypes for array in arrays))

    def close(self):
        self.module.close_rank(self.rank)


def in_boxes(opener, case, rank):
    """A rank that puts its mesh in one call, as a box for each row of tiles."""
    out, (rows, _), (height, _) = opener(rank=rank), case.corners, case["tile"]
    out.put = lambda step, kind, u, p: out.put_boxes(
        step, kind, [(row, 0) for row in rows], u=np.stack([u[row : row + height] for row in rows]), p=p
    )
    return out


@pytest.mark.parametrize("client", ["python", "c", "fortran"])
@pytest.mark.parametrize("name", [*CASES, "shared, in boxes", "shared in a window, in boxes"])
def test_each_sample_is_exact_and_has_its_true_chance(name, client, clients, tmp_path, monkeypatch):
    name, is_in_boxes, _ = name.partition(", in boxes")
    case, config = CASES[name], make_run(tmp_path, "ring_mb = 32\ndeadline_ms = 400")
    monkeypatch.setenv("HEADRACE_RUN", str(tmp_path))
    if client == "fortran":
        need("gfortran")
        openers = [partial(FortranRank, compiled(case, clients, tmp_path))]
    else:  # with a domain, a Python rank lies between two of C's
        openers = [partial(NativeProducer, clients.library, tmp_path), partial(Producer, tmp_path)]
    if is_in_boxes:
        openers = [partial(in_boxes, opener, case) for opener in openers]
    play(case, config, openers[client == "python" :], is_reversed=client == "fortran")


@pytest.mark.parametrize("name", [name for name, case in CASES.items() if case["domain"] and not case.asks])
def test_a_put_that_is_joined_in_parts_gives_the_same(name, tmp_path, monkeypatch):
    monkeypatch.setenv("HEADRACE_START", "1")
    monkeypatch.setattr("headrace.feeder.assembly.BOOKKEEPING_BYTES", 2000)
    play(CASES[name], make_run(tmp_path), [partial(Producer, tmp_path)])
