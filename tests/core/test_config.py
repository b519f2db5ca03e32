import math

import pytest
from hypothesis import given
from hypothesis import strategies as st

from headrace.core.errors import HeadraceError
from headrace.core.settings.config import Config, parse_config

WEIGHTED = '[drops]\npolicy = "weighted"\n'


def test_an_empty_file_means_the_defaults():
    assert parse_config(b"") == Config()


def test_weights_multiply_and_the_least_is_one():
    text = WEIGHTED + 'kind_weights = {tiles = 0.5}\nrank_weights = {"0-3" = 4, "9" = 2}'
    weight = parse_config(text.encode()).drops.weight
    assert [weight(4, "tiles"), weight(4, "dust"), weight(3, "tiles"), weight(9, "dust")] == [1, 2, 4, 4]


@pytest.mark.parametrize(
    ("text", "named"),
    [
        ("[run]\nsede = 1", "sede"),
        ('[run]\nkeepers = ["a:1", "b:1"]', "1, 3 or 5"),
        ('[run]\nkeepers = ["a"]', "host:port"),
        ("[run]\nlost_after_s = nan", "run.lost_after_s"),
        ("[simulation]\ndeadline_ms = 500", "simulation.deadline_ms"),
        ("[simulation]\nranks = 2_000_000_000", "simulation.ranks"),
        ("[drops]\nkind_weights = {a = 2}", "weighted"),
        (WEIGHTED + 'rank_weights = {"1-" = 2}', "0-63"),
        (WEIGHTED + 'rank_weights = {"9-3" = 2}', "0-63"),
        (WEIGHTED + 'kind_weights = {a = 1e-200}\nrank_weights = {"1" = 1e-200}', "weights"),
        ("[training\n", "line 1"),
    ],
)
def test_a_mistake_gets_one_line_that_names_it(text, named):
    with pytest.raises(HeadraceError, match=named) as raised:
        parse_config(text.encode(), "my.toml")
    assert "my.toml" in str(raised.value) and "\n" not in str(raised.value)


keys = [
    f"{section}.{key}"
    for section in Config.__struct_fields__
    for key in getattr(Config(), section).__struct_fields__
]
values = st.recursive(
    st.sampled_from(["true", '"weighted"', '"a:1"', "1979-05-27", "9" * 5000])
    | st.integers().map(str)
    | st.floats().map(str),
    lambda inner: inner.map("[{}]".format) | inner.map('{{"1" = {}}}'.format),
    max_leaves=2,
)
files = st.dictionaries(st.sampled_from(keys), values, max_size=3).map(
    lambda settings: "".join(f"{key} = {value}\n" for key, value in settings.items()).encode()
)


@given(files | st.binary())
def test_any_file_is_either_usable_or_the_users_error(text):
    try:
        config = parse_config(text)
    except HeadraceError as error:
        assert str(error).startswith("Correct run.toml")
    else:
        assert 1 <= config.drops.weight(1, "1") < math.inf
