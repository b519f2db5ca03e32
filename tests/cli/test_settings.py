import math
import re
from pathlib import Path

import msgspec
import pytest

import headrace
from headrace.core.settings.config import Config, parse_config
from headrace.core.settings.run import Run
from headrace.launch.rundir import NOTES, create_run, render
from headrace.ledger.source import pointers_on_disk

KEYS = [key for section in msgspec.to_builtins(Config()).values() for key in section]


def test_the_commented_values_are_the_defaults():
    uncommented = re.sub(r"(?m)^# (\w+ = )", r"\1", render({}))
    assert len(re.findall(r"(?m)^\w+ = ", uncommented)) == len(KEYS)
    assert parse_config(uncommented.encode()) == Config()


def test_every_setting_is_explained_in_the_file_and_in_the_docs():
    page = (Path(__file__).parents[2] / "docs/configuration.md").read_text()
    assert sorted(NOTES) == sorted(set(KEYS))
    assert [key for key in KEYS if f"| `{key}` |" not in page] == []


def test_given_settings_come_back():
    drops = {"policy": "weighted", "kind_weights": {'odd "kind"': 2.5}, "rank_weights": {"0-3": 2}}
    config = parse_config(render({"drops": drops, "run": {"keepers": ["a:1"]}}).encode())
    assert config.drops.weight(2, 'odd "kind"') == 5
    assert config.run.keepers == ("a:1",)
    assert parse_config(render({"drops": {"max_age_s": math.inf}}).encode()).drops.max_age_s == math.inf


@pytest.mark.parametrize(
    ("settings", "named"),
    [
        ({"staging": {"group": 4}}, "group"),
        ({"stagging": {}}, "stagging"),
        ({"group_size": 4}, "group_size"),
        ({"simulation": {"deadline_ms": 900}}, "deadline_ms"),
    ],
)
def test_a_wrong_setting_is_named(settings, named):
    with pytest.raises(headrace.HeadraceError, match=named):
        render(settings)


def test_a_byte_order_mark_changes_nothing():
    assert parse_config("# a note\r\n[run]\r\nseed = 7".encode("utf-8-sig")).run.seed == 7


@pytest.mark.parametrize(
    ("key", "choices"),
    [("wire_dtype", '"float32" or "bfloat16" or "int8"'), ("checkpoint_history_mb", '"auto" or a number')],
)
def test_a_bad_choice_lists_the_good_ones(key, choices):
    with pytest.raises(headrace.HeadraceError, match=f"training.{key}`, which takes {choices}"):
        render({"training": {key: "fp16"}})


@pytest.mark.parametrize("name", ["run.toml", "secret", "keeper-0/head.json"])
def test_a_file_of_absurd_size_is_named_and_not_read(tmp_path, name):
    create_run(tmp_path, {})
    (path := tmp_path / name).parent.mkdir(exist_ok=True)
    with path.open("ab") as file:
        file.truncate(1 << 40)
    with pytest.raises(headrace.HeadraceError, match=f"{name} .*it has 1,099,511,627,776 bytes"):
        pointers_on_disk(Run.open(tmp_path))
