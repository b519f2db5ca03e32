"""A team meets although each trainer has a user namespace of its own, as in a rootless container."""

import subprocess
import sys

import pytest

from headrace.launch.team import team_command

CONTAINER = ["unshare", "--user", "--map-current-user", "--mount"]
CLOSING = [sys.executable, "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]))"]
MEET = [sys.executable, "-c", "import headrace; print('size', headrace.team_mesh(device='cpu').size())"]


def start(*wrappers):
    if subprocess.run([*CONTAINER, "true"]).returncode:
        pytest.skip("this machine allows no user namespace")
    return subprocess.run(team_command(2, [*wrappers, *MEET]), capture_output=True, text=True)


@pytest.mark.parametrize("wrapper", [CONTAINER, CLOSING], ids=["container", "closing"])
def test_a_team_meets_behind_a_wrapper(wrapper):
    assert (done := start(*wrapper)).stdout.count("size") == done.stdout.count("2") == 2, done.stderr


def test_a_container_that_closes_its_descriptors_is_named():
    assert "is in a container that closed" in start(*CONTAINER, *CLOSING).stderr
