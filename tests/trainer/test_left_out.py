"""A Loader's transform is refused if it leaves samples out, and never for the shape that it gives them."""

import pytest
import torch

from headrace import HeadraceError
from headrace.core.columns import Ragged
from headrace.trainer.loop.left_out import transformed


class Square:
    """A batch whose every axis is as long as the one over its samples."""

    _masks = ()

    def __init__(self):
        self._fields, self.kinds = {"x": torch.arange(64.0).view(4, 4, 4)}, {"default": self}

    def __len__(self):
        return 4


def late(x):
    return x.mean((1, 2)) > 20


def flips_some(x):
    (y := x.clone())[late(x)] = x[late(x)].flip(-1)
    return y


def filled_in(x):
    both = x[:1].repeat(8, 1, 1)
    both[:4] = x
    return both


LEAVING_OUT = {
    "a mask": lambda x: x[late(x)],
    "none": lambda x: x[x[:, 0, 0] < 0],
    "a slice": lambda x: x[:2],
    "a list": lambda x: x[[0, 0, 3]],
    "NumPy's mask": lambda x: x[late(x).numpy()],
    "index_select": lambda x: x.index_select(0, torch.tensor([1])),
    "scaled and cropped": lambda x: ((x.double() - 1) / 2)[:, None][late(x), :, :2].sin(),
    "several parts": lambda x: {"pair": (x[late(x)], x[late(x), 0] * 2), "name": "late"},
}
KEEPING = {
    "all pass": lambda x: x[x[:, 0, 0] >= 0],
    "both sides": lambda x: (x[late(x)], x[~late(x)]),
    "with a mask": lambda x: (x, late(x)),
    "beside the whole": lambda x: (x.mean(), x[:1]),
    "pairs mixed": lambda x: x[::2] + x[1::2],
    "differences": lambda x: x[1:] - x[:-1],
    "time first": lambda x: x.transpose(0, 1)[:-1],
    "packed": lambda x: x.view(2, -1),
    "less the first": lambda x: x[None] - x[:1],
    "cropped": lambda x: x[:, :2],
    "some flipped": flips_some,
    "through NumPy": lambda x: (x[:1], x.numpy() * 2),
    "back from NumPy": lambda x: torch.from_numpy(x.numpy().reshape(16, 4)) / x[:1, 0].add(1),
    "filled in": filled_in,
    "a list of slices": lambda x: x[[slice(None), slice(1, -1)]],
    "one by one": lambda x: torch.stack([*x]).sum(0),
    "compiled": lambda x: torch.compile(lambda y: y[:, :2].sin(), backend="eager", fullgraph=True)(x),
}


@pytest.mark.parametrize("transform", LEAVING_OUT.values(), ids=LEAVING_OUT)
def test_it_is_refused(transform):
    with pytest.raises(HeadraceError, match=r"transform kept [0-3] of 4 samples"):
        transformed(lambda batch: transform(batch._fields["x"]), Square())


def test_a_ragged_field_may_be_scaled_by_the_first_samples_value():
    (batch := Square())._fields["cloud"] = cloud = Ragged(torch.ones(9, 4), torch.tensor([0, 1, 2, 3, 9]))
    assert len(transformed(lambda _: cloud.values * batch._fields["x"][:1, 0], batch)) == 9


@pytest.mark.filterwarnings("ignore:Using a non-tuple sequence")
@pytest.mark.parametrize("transform", KEEPING.values(), ids=KEEPING)
def test_it_gives_what_it_would_unwatched(transform):
    got = transformed(lambda batch: transform(batch._fields["x"]), Square())
    torch.testing.assert_close(got, transform(Square()._fields["x"]), rtol=0, atol=0)
