"""LocalRun as a supervisor. The roles are swapped for `sleep`, since only their lives matter here."""

import os
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

import headrace
from headrace.core.settings.run import Run
from headrace.launch.children import THREAD_VARIABLES, ChildFactory
from headrace.launch.supervisor import LOG_LIMIT_BYTES

SLEEP = ["sleep", "300"]


def asleep(name, argv):
    return argv if name.startswith(("rank", "trainer")) else SLEEP


@pytest.fixture(autouse=True)
def _no_wait_for_sleeping_feeders(monkeypatch):
    monkeypatch.setattr("headrace.launch.local_launcher.ROLES_START_S", 0.1)


def until(condition, timeout_s=60):
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.02)
    return value


def is_gone(process):
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize(("given", "threads"), [({}, "5555"), ({"OMP_NUM_THREADS": "2"}, "2222")])
def test_every_library_gets_the_users_thread_count_or_else_its_share(tmp_path, monkeypatch, given, threads):
    for variable in THREAD_VARIABLES:
        monkeypatch.delenv(variable, raising=False)
    env = ChildFactory(tmp_path, 5, given).trainer("trainer-0", SLEEP, "node", 0).env
    assert "".join(env[variable] for variable in THREAD_VARIABLES) == threads


def test_openmps_binding_is_for_the_ranks_unless_it_is_given_for_all(tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_PROC_BIND", "spread")
    make = ChildFactory(tmp_path, 1, {"OMP_PLACES": "cores"})
    children = make.process("rank-0", SLEEP, "a", is_rank=True), make.trainer("trainer-0", SLEEP, "a", 0)
    bound = [(child.env.get("OMP_PROC_BIND"), child.env["OMP_PLACES"]) for child in children]
    assert bound == [("spread", "cores"), (None, "cores")]


def test_trainers_have_a_local_rank_each_and_a_newcomer_takes_one_that_is_free(tmp_path, monkeypatch):
    monkeypatch.setenv("LOCAL_RANK", "9")
    show = ["sh", "-c", "echo GPU $LOCAL_RANK; test $HEADRACE_NAME = trainer-1 || exec sleep 300"]
    with headrace.LocalRun(tmp_path, training=show, trainers=3, stagers=2, wrap=asleep) as run:
        until(lambda: run.exit_codes().get("trainer-1") == 0)
        names = [*(f"trainer-{index}" for index in range(3)), run.add_trainer(), run.add_trainer()]
        until(lambda: all("GPU" in run.log_tail(name) for name in names))
        assert [int(run.log_tail(name).split()[-1]) for name in names] == [0, 1, 2, 1, 3]


def test_each_process_is_told_who_and_where_it_is(tmp_path):
    show = ["sh", "-c", "echo $HEADRACE_NODE $HEADRACE_RANK $HEADRACE_RANKS $HEADRACE_NAME $X $HEADRACE_RUN"]
    sizes = {"ranks": 4, "feeders": 2, "trainers": 2, "stagers": 2}
    with headrace.LocalRun(
        tmp_path, simulation=show, training=show, env={"X": "x"}, wrap=asleep, **sizes
    ) as run:
        assert run.add_trainer(stager=1, name="trainer-0") == "trainer-2"
        until(lambda: len(run.exit_codes()) == 7)
        said = {name: run.log_tail(name).removesuffix(f" x {tmp_path}") for name in run.exit_codes()}
    assert said == {
        "rank-0": "feeder-0 0 4",
        "rank-1": "feeder-0 1 4",
        "rank-2": "feeder-1 2 4",
        "rank-3": "feeder-1 3 4",
        "trainer-0": "stager-0 trainer-0",
        "trainer-1": "stager-1 trainer-1",
        "trainer-2": "stager-1 trainer-0",
    }
    assert Run.open(tmp_path).config.simulation.ranks == 4


def test_a_killed_process_always_comes_back_unless_held_or_a_rank(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=SLEEP, training=SLEEP, wrap=asleep) as run:
        os.kill(run.pid("rank-0"), signal.SIGKILL)
        run.hold("stager-0")
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        for _ in range(8):
            pid = run.pid("trainer-0")
            os.kill(pid, signal.SIGKILL)
            until(lambda pid=pid: run.pid("trainer-0") not in (None, pid))
        assert set(run.pids()) == {"keeper-0", "feeder-0", "trainer-0"}
        run.release("stager-0")
        until(lambda: run.pid("stager-0"))
        assert not run.closed


@pytest.mark.parametrize("had_closed", [False, True])
def test_no_start_of_a_keeper_may_open_a_close_that_came_after_the_launch(tmp_path, had_closed):
    def echo(name, argv):
        return ["sh", "-c", 'echo "$@"; exec sleep 300', "sh", *argv]

    if had_closed:
        with headrace.LocalRun(tmp_path):
            headrace.stop(tmp_path, 0)
        (tmp_path / "logs/keeper-0.log").unlink()
    with headrace.LocalRun(tmp_path, wrap=echo) as run:
        until(lambda: run.log_tail("keeper-0"))
        os.kill(run.pid("keeper-0"), signal.SIGKILL)
        until(lambda: "\n" in run.log_tail("keeper-0"))
        told = [word for word in run.log_tail("keeper-0").split() if word.startswith("--resume")]
        assert told == ["--resume=1"] * 2 * had_closed


def test_a_crash_loop_ends_the_wait_with_the_logs_tail(tmp_path):
    training = ["sh", "-c", "echo no such column; exit 1"]
    with (
        headrace.LocalRun(tmp_path, training=training, wrap=asleep) as run,
        pytest.raises(headrace.HeadraceError, match=r"(?s)trainer-0 keeps exiting.*no such column"),
    ):
        run.wait()


def test_a_process_is_restarted_after_the_logs_were_deleted(tmp_path):
    with headrace.LocalRun(tmp_path, wrap=asleep) as run:
        shutil.rmtree(tmp_path / "logs")
        os.kill(first := run.pid("stager-0"), signal.SIGKILL)
        until(lambda: run.closed or run.pid("stager-0") not in (None, first))
        assert (tmp_path / "logs" / "stager-0.log").exists()


def test_logs_are_cut_back(tmp_path):
    flood = ["sh", "-c", f"head -c {5 * LOG_LIMIT_BYTES} /dev/zero; echo end"]
    with headrace.LocalRun(tmp_path, training=flood, wrap=asleep) as run:
        until(run.exit_codes)
        until(lambda: all(log.stat().st_size <= LOG_LIMIT_BYTES for log in (tmp_path / "logs").iterdir()))


def test_runs_that_start_together_get_different_ports_below_the_ephemeral_range(tmp_path):
    runs = [headrace.LocalRun(tmp_path / str(n), keepers=3, wrap=asleep) for n in range(4)]
    with ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        list(pool.map(stack.enter_context, runs))
        pool.shutdown()  # the processes must outlive the threads that asked for them
        time.sleep(0.3)
        assert all(len(run.pids()) == 5 and not run.exit_codes() for run in runs)
    keepers = [address for run in runs for address in Run.open(run.directory).config.run.keepers]
    ports = {int(address.rpartition(":")[2]) + offset for address in keepers for offset in range(3)}
    assert len(ports) == 36
    assert max(ports) < max(32768, int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0]))


def test_a_directory_takes_one_launcher_at_a_time(tmp_path):
    with (
        headrace.LocalRun(tmp_path, wrap=asleep),
        pytest.raises(headrace.HeadraceError, match="in use"),
        headrace.LocalRun(tmp_path, wrap=asleep),
    ):
        pass


def test_a_copy_of_a_run_is_not_launched_beside_it(tmp_path):
    with headrace.LocalRun(tmp_path / "first", wrap=asleep):
        copy = shutil.copytree(tmp_path / "first", tmp_path / "copy")
        with pytest.raises(headrace.HeadraceError, match="same secret"), headrace.LocalRun(copy, wrap=asleep):
            pass
    with headrace.LocalRun(copy, wrap=asleep) as run:
        assert run.pids()


LAUNCHER = """
import sys, time, headrace
stubborn = ["sh", "-c", "trap '' TERM HUP; sleep 300 & wait"]
with headrace.LocalRun(sys.argv[1], wrap=lambda name, argv: stubborn):
    time.sleep(300)
"""


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_nothing_outlives_the_launcher_even_if_frozen_or_a_grandchild(tmp_path, ending):
    # A shell that runs the tests in the background has them ignore Ctrl-C.
    script = "import signal; signal.signal(signal.SIGINT, signal.default_int_handler)" + LAUNCHER
    launcher = subprocess.Popen([sys.executable, "-c", script, tmp_path])
    try:
        family = psutil.Process(launcher.pid).children
        until(lambda: sum(process.name() == "sleep" for process in family(recursive=True)) == 3)
        processes = family(recursive=True)
        for process in [process for process in processes if process.name() in ("sh", "sleep")][::2]:
            process.suspend()
        launcher.send_signal(ending)
        until(lambda: all(map(is_gone, processes)))
    finally:
        launcher.kill()
        launcher.wait()
