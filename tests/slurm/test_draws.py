"""The cases of draws.py that no faster test has."""

import pytest

from tests.slurm.draws import Play


@pytest.mark.parametrize(
    ("layout", "mishaps", "last", "members"),
    [
        ("two", [], "refusal", 0),
        ("two", [], "cancel the training", 0),
        ("two", [], "early stopping", 2),
        ("one", [("dead node", 0)], "cancel in a pause", 0),
    ],
)
def test_every_job_ends_with_its_true_status(site, layout, mishaps, last, members):
    Play(site, layout, mishaps, last, members)
