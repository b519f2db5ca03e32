"""A machine remembers which runs have closed on it, and a new run from the same files learns of them."""

import shutil

import headrace
from headrace.core.settings.run import Run
from headrace.ledger.source import pointers_on_disk


def test_each_run_from_one_run_toml_and_secret_knows_of_those_that_closed_before(tmp_path):
    foundings = []
    for name in "first", "second", "stranger":
        (directory := tmp_path / name).mkdir()
        for file in ("run.toml", "secret") if name == "second" else ():
            shutil.copy(tmp_path / "first" / file, directory)
        with headrace.LocalRun(directory):
            headrace.stop(directory)
        pointer = pointers_on_disk(Run.open(directory))[0]
        assert [run.founding for run in pointer.earlier] == (foundings if name == "second" else [])
        foundings.append(pointer.founding)
