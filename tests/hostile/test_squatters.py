"""Somebody takes a dead role's name or port, so its restarts fail. The launcher ends nothing for that."""

import os
import signal
import socket
import subprocess

import pytest

from headrace import HeadraceError
from headrace.core.settings.run import Run
from headrace.launch.rundir import claim_secret, create_run
from headrace.launch.supervisor import STRIKES
from tests.system.rig import Rig, until


def take_name(local, run):
    squatter = socket.socket(socket.AF_UNIX)
    return "stager-0", squatter, run.local_address("stager", "stager-0").replace("@", "\0", 1)


def take_standbys_port(local, run):
    status = until(lambda: (answer := local.status()).get("keeper") is not None and answer)
    standby = (status["keeper"] + 1) % 3
    host, _, port = run.config.run.keepers[standby].rpartition(":")
    squatter = socket.socket()
    squatter.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"keeper-{standby}", squatter, (host, int(port))


@pytest.mark.parametrize(("take", "keepers"), [(take_name, 1), (take_standbys_port, 3)])
def test_a_role_that_a_squatter_keeps_from_starting_does_not_end_the_simulation(tmp_path, take, keepers):
    rig = Rig(tmp_path)
    with rig.launch(["--step-s=0.1"], keepers=keepers) as local:
        rig.see_training("trainer-0")
        name, squatter, address = take(local, Run.open(rig.directory))
        rank, role = local.pid("rank-0"), local._child(name)
        local.hold(name)
        os.kill(local.pid(name), signal.SIGKILL)
        until(lambda: name in local.exit_codes())
        with squatter:
            squatter.bind(address)
            squatter.listen()
            starts = role.starts
            local.release(name)
            # `closed` is where the launcher would give up, and raise.
            until(lambda: local.closed or role.starts > starts + STRIKES, "for a start after the crash loop")
            assert not local.closed and role.strikes >= STRIKES

        until(lambda: local.closed or not role.keeps_failing, f"for {name} to come back")
        rig.see_training("trainer-0")
        assert rank and local.pid("rank-0") == rank


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can start a process as another user")
def test_a_stranger_who_binds_the_launchers_name_does_not_keep_the_run_from_starting(tmp_path):
    create_run(tmp_path, {})
    run = Run.open(tmp_path)
    with claim_secret(run) as claim:
        name = claim.getsockname()
        with pytest.raises(HeadraceError, match="same secret"):
            claim_secret(run)
    with socket.socket(socket.AF_UNIX) as squatter:
        squatter.bind(name)
        stranger = subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[squatter.fileno()], user=65534)
    with stranger, claim_secret(run), pytest.raises(HeadraceError, match="same secret"):
        claim_secret(run)


def test_a_stranger_cannot_forge_a_row_that_calls_one_of_our_sockets_a_launchers(tmp_path):
    """A socket's name may have a newline in it, which /proc/net/unix shows as it is."""
    create_run(tmp_path, {})
    run = Run.open(tmp_path)
    with claim_secret(run) as claim:
        seen = claim.getsockname()[1:].decode()
    with socket.socket() as ours, socket.socket(socket.AF_UNIX) as forger:
        forger.bind(f"\0\n0 0 0 0 0 0 {os.fstat(ours.fileno()).st_ino} @{seen}")
        claim_secret(run).close()
