"""What it costs a process to hold a ledger that has an archive."""

import subprocess
import sys

import pytest

from headrace.ledger.parquet import ENGINE_THREADS, Engine, write_claims

COUNT = """
import os
from headrace.ledger.parquet import Engine

before = len(os.listdir("/proc/self/task"))
database = Engine()._database
print(len(os.listdir("/proc/self/task")) - before)
"""


def test_an_engine_has_few_threads_however_many_cores_the_machine_has():
    assert int(subprocess.check_output([sys.executable, "-c", COUNT])) <= 2 * ENGINE_THREADS


@pytest.mark.parametrize("name", ["scan\\[1\\]", "a\\*", "it's [?]"])
def test_an_engine_takes_a_path_for_itself_and_not_for_a_pattern(tmp_path, name):
    (path := tmp_path / name / "claims").parent.mkdir()
    write_claims(path, [])
    assert Engine().puts([path]) == []
