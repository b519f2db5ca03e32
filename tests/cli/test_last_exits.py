"""Whom a launcher waits for after the close, whom it ends, and which exits make its verdict."""

import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import psutil
import pytest

import headrace
from headrace.cli import follow
from headrace.client.exits import EXITS_FILE, STOP_FILE, Lasting, forget_stop, handed_on, is_stop_asked
from headrace.core.errors import INCOMPLETE
from headrace.core.messages import ATTEMPT_BITS
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer, Decision, Phase
from headrace.launch import reaper
from headrace.launch.record import Launch
from headrace.launch.rundir import create_run
from headrace.launch.slurm import job
from headrace.launch.starts import read_starts
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_failures import ENDLESS, after_loop, awaiting, shell
from tests.system.rig import ENV, HEADRACE, PATIENCE_S, until

DRIVER = """
import itertools, time, headrace, numpy as np
for member in range(3):
    with headrace.Producer(member=member) as out:
        for step in itertools.count() if member else [0]:
            out.put(step, x=np.ones((8, 2), "f4"))
            began = time.monotonic()
            while time.monotonic() < began + 0.1: pass
"""
OLDER_RANK = """
import os, time, headrace
from headrace.ring import layout
layout.MAGIC -= 1 << 56
out = headrace.Producer()
try:
    for step in range(6000):
        out.put(step, x=[[1.0]])
        time.sleep(0.01)
except headrace.HeadraceError:
    os._exit(0)  # as the plugin lets a simulation go on
"""


def under_timeout(command, then=":"):
    """`timeout` takes the command out of the script's process group."""
    return ["sh", "-c", f"timeout 300 {shlex.join(command)}; {then}"]


def outcome(run):
    seen = headrace.overview(run.directory)
    return seen["succeeded"], seen["verdict"]["code"]


def hand_on(directory, **lasting):
    path = directory / EXITS_FILE
    record = json.loads(path.read_text()) if path.exists() else {}
    path.write_text(json.dumps(record | {"lasting": lasting}))


def is_gone(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_a_busy_trainer_in_a_group_of_its_own_is_waited_for(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", 2.0)
    busy = after_loop(training(), "began = time.monotonic()\nwhile time.monotonic() < began + 8: pass")
    train = under_timeout(busy, then=f"touch {tmp_path}/kept")
    with headrace.LocalRun(tmp_path / "run", simulation=simulation(), training=train) as run:
        run.wait(PATIENCE_S)
    assert (tmp_path / "kept").exists()


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_program_in_a_group_of_its_own_is_not_left_behind(tmp_path, is_stopped):
    with headrace.LocalRun(tmp_path, simulation=under_timeout(ENDLESS), stagers=0) as run:
        until(lambda: run.status().get("ranks"))
        _, python = psutil.Process(run.pid("rank-0")).children(recursive=True)
        if is_stopped:
            headrace.stop(tmp_path, 0)
            run.wait(PATIENCE_S)
    until(lambda: is_gone(python))


@pytest.mark.parametrize("script_waits", [True, False])
def test_a_busy_trainer_that_has_detached_itself_is_waited_for(tmp_path, monkeypatch, script_waits):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", 1.5)
    left, results = tmp_path / "left", tmp_path / "results"
    work = "began = time.monotonic()\nwhile time.monotonic() < began + 5: pass"
    busy = after_loop(training(), f"open('{left}', 'w')\n{work}\nopen('{results}', 'w')")
    awaited = results if script_waits else left
    script = (
        f"setsid -f {shlex.join(busy)}; until [ -e {awaited} ]; do sleep 0.2; done; touch {tmp_path}/kept"
    )
    with headrace.LocalRun(tmp_path / "run", simulation=simulation(), training=["sh", "-c", script]) as run:
        run.wait(PATIENCE_S)
        assert results.exists() and (tmp_path / "kept").exists()


def test_a_busy_daemon_that_holds_the_launcher_is_named(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", 1.5)
    daemon = shlex.join(["sh", "-c", f"echo $$ > {tmp_path}/pid; while :; do :; done"])
    train = shell(f"setsid -f {daemon}", training())
    with (
        ThreadPoolExecutor(1) as pool,
        headrace.LocalRun(tmp_path / "run", simulation=simulation(), training=train) as run,
    ):
        waiting = pool.submit(run.wait, PATIENCE_S)
        until(lambda: "left busy processes behind" in caplog.text)
        pid = int((tmp_path / "pid").read_text())
        assert f"`kill {pid}`" in caplog.text and not waiting.done()
        os.kill(pid, signal.SIGTERM)
        waiting.result(PATIENCE_S)
    assert outcome(run)[0] is True


def test_a_resume_with_no_step_gives_its_trainer_the_model_and_time_for_its_results(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", 0.5)
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    caplog.clear()
    train = after_loop(training(), f"{awaiting(tmp_path / 'go')}\nprint('tested', trainer.version > 0)")
    with (
        ThreadPoolExecutor(1) as pool,
        headrace.LocalRun(tmp_path, simulation=["true"], training=train) as run,
    ):
        waiting = pool.submit(run.wait, PATIENCE_S)
        until(lambda: "trainer-0 is waited for" in caplog.text or waiting.done())
        (tmp_path / "go").touch()
        waiting.result(PATIENCE_S)
        assert "tested True" in run.log_tail("trainer-0")
    assert outcome(run)[0] is True


def test_a_stop_ends_a_rank_that_never_put_with_the_one_that_did(tmp_path):
    ranks = shell("[ $HEADRACE_RANK = 0 ] || while :; do :; done", ENDLESS)
    settings = {"simulation": {"ranks": 0}}
    with (
        ThreadPoolExecutor(1) as pool,
        headrace.LocalRun(tmp_path, simulation=ranks, ranks=2, stagers=0, settings=settings) as run,
    ):
        until(lambda: run.status().get("ranks"))
        headrace.stop(tmp_path, 0)
        pool.submit(run.wait, PATIENCE_S).result(PATIENCE_S)
        assert run.exit_codes()["rank-1"] == -signal.SIGKILL


MPIRUN = "mpirun --allow-run-as-root --oversubscribe --bind-to none -n 1"


@pytest.mark.parametrize(
    ("wrapper", "ending"),
    [
        ("timeout 300", "kill"),
        ("setsid -f", "kill"),
        ("setsid -f", "stop"),
        (MPIRUN, "kill"),
        (MPIRUN, "stop"),
    ],
)
def test_no_wrapper_lets_a_program_outlive_its_launcher(tmp_path, wrapper, ending):
    if not shutil.which(wrapper.split()[0]):
        pytest.skip(f"needs {wrapper.split()[0]}")
    pid, directory = tmp_path / "pid", tmp_path / "run"
    program = shlex.join(["sh", "-c", f"echo $$ > {pid}.new; mv {pid}.new {pid}; exec sleep 300"])
    simulate = shlex.join(["sh", "-c", f"{wrapper} {program}; sleep 300"])
    argv = [*HEADRACE, "run", directory, "--simulation", simulate, "--training", "sleep 300"]
    with subprocess.Popen(argv, env=os.environ | ENV) as launcher:
        try:
            until(pid.exists)
            wrapped = psutil.Process(int(pid.read_text()))
            if ending == "stop":
                headrace.stop(directory, 0)
                launcher.wait(PATIENCE_S)
        finally:
            launcher.kill()
    until(lambda: is_gone(wrapped))


def test_a_stop_ends_a_driver_that_goes_on_to_a_member_that_nobody_declared(tmp_path):
    between = f"""
    while not member and not os.path.exists("{tmp_path}/stopped"):
        time.sleep(0.05)
"""
    driver = "import os" + DRIVER + between
    programs = {"simulation": [sys.executable, "-c", driver], "training": training(batch=8)}
    settings = {"simulation": {"ranks": 0, "ranks_per_member": 1}}
    with headrace.LocalRun(tmp_path / "run", **programs, settings=settings) as run:
        until(lambda: (seen := run.status()).get("version", 0) > 0 and seen["members"]["finished"]["count"])
        headrace.stop(run.directory)
        (tmp_path / "stopped").touch()
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL


def test_a_stop_ends_a_driver_that_repeats_an_earlier_launchs_members(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.reaper.IDLE_S", PATIENCE_S)  # it is not for idling that it is ended
    member = "import headrace, time; headrace.Producer(member={}).close()\n".format
    options = {"settings": {"simulation": {"ranks": 2, "ranks_per_member": 1}}, "stagers": 0}
    with headrace.LocalRun(
        tmp_path, simulation=[sys.executable, "-c", member(0) + member(1)], **options
    ) as run:
        run.wait(PATIENCE_S)
    again = f"{member(0)}{awaiting(tmp_path / 'stopped')}\n{member(1)}time.sleep(60)"
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", again], **options) as run:
        until(lambda: len(headrace.Ledger.open(tmp_path).endings()) == 3)
        headrace.stop(tmp_path, 0)
        until(lambda: not run.pid("feeder-0"))
        (tmp_path / "stopped").touch()
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL


def test_a_stop_ends_a_driver_that_has_finished_only_its_first_member(tmp_path):
    programs = {"simulation": [sys.executable, "-c", DRIVER], "training": training(batch=8)}
    settings = {"simulation": {"ranks": 3, "ranks_per_member": 1}}
    with headrace.LocalRun(tmp_path, **programs, settings=settings) as run:
        until(lambda: run.status().get("version", 0) > 2)
        headrace.stop(tmp_path)
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL


def test_a_rank_that_was_restarted_does_not_fail_a_run_that_is_stopped(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=ENDLESS, training=training(), restart_ranks=True) as run:
        until(lambda: run.status().get("version", 0) > 0)
        os.kill(run.pid("rank-0"), signal.SIGKILL)
        until(lambda: run.status().get("samples", {}).get("offered") == 2 * SAMPLES)
        headrace.stop(tmp_path)
        run.wait(PATIENCE_S)
        assert not run.failures()
    assert outcome(run)[0] is True


def test_a_stop_ends_a_simulation_that_had_finished_only_in_an_earlier_launch(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", "while True: pass"]) as run:
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL


def test_so_it_does_one_that_has_not_begun_though_no_ranks_are_declared(tmp_path):
    setting_up = [sys.executable, "-c", "while True: pass"]
    with headrace.LocalRun(tmp_path, simulation=setting_up, settings={"simulation": {"ranks": 0}}) as run:
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == -signal.SIGKILL


def test_a_mistake_fails_the_run_though_its_rank_has_been_started_again(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.mistakes.SETTLED_S", PATIENCE_S)
    waiting = f"until [ -e {tmp_path}/go ]; do sleep 0.05; done"
    once = f"mkdir {tmp_path}/begun && {{ {waiting}; echo 'KeyError: 1'; exit 1; }}"
    with headrace.LocalRun(tmp_path / "run", simulation=shell(once, ENDLESS), restart_ranks=True) as run:
        until(lambda: run._launch.phase)  # only in a run that is open does a new start clear the failure
        (tmp_path / "go").touch()
        until(lambda: run.status().get("ranks"))
        assert not run.failures() and run.end_on_mistake(lambda: False)
    assert run.exits.simulation == "rank-0 exited with 1" and outcome(run) == (False, "simulation_failed")


def test_launches_that_die_before_they_open_the_run_leave_the_verdict_as_it_was(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(then="sys.exit(3)"), training=training()) as run:
        run.wait(PATIENCE_S)
    for _ in range(2):
        Launch(run.opened)  # which is all that such a launcher leaves
        assert outcome(run) == (False, "simulation_failed")


def test_a_launcher_that_is_interrupted_before_its_trainer_has_saved_has_failed(tmp_path):
    train = after_loop(training(), awaiting(tmp_path / "never"))
    run = headrace.LocalRun(tmp_path / "run", simulation=simulation(), training=train)
    with pytest.raises(KeyboardInterrupt), run:
        until(lambda: run.closed)
        raise KeyboardInterrupt
    assert outcome(run) == (False, "launch_failed")


def test_a_keeper_whose_copy_is_not_whole_fails_the_launch_and_is_not_started_again(tmp_path):
    def with_gaps(name, argv):
        script = f"echo >> {tmp_path}/starts; {shlex.join(argv)} && exit {INCOMPLETE}"
        return ["sh", "-c", script] if name == "keeper-0" else argv

    programs = {"simulation": simulation(), "training": training()}
    with headrace.LocalRun(tmp_path / "run", **programs, wrap=with_gaps) as run:
        run.wait(PATIENCE_S)
        assert run.failures() == {"keeper-0": f"keeper-0 exited with {INCOMPLETE}"}
    assert outcome(run) == (False, "launch_failed") and (tmp_path / "starts").read_text() == "\n"


@pytest.mark.parametrize(
    "failing",
    [
        ["sh", "-c", "exit 3"],
        simulation(close="out.__exit__(ValueError, ValueError(), None)"),
    ],
    ids=["exits with 3", "aborts and exits with 0"],
)
def test_a_launch_that_sees_a_close_through_answers_for_the_members_before_it(tmp_path, failing):
    simulate = shell(f"[ $HEADRACE_MEMBER != 0 ] || exec {shlex.join(failing)}", simulation())
    settings = {"training": {"checkpoint_every_s": 0.5, "train_on_s": 300}}
    programs = {"simulation": simulate, "training": training(step="trainer.step(loss), time.sleep(0.05)")}
    with headrace.LocalRun(tmp_path, **programs, members=2, settings=settings) as run:
        until(lambda: (seen := run.status()).get("training_on") and seen["committed"] > 0)
    with headrace.LocalRun(tmp_path, feeders=0, stagers=0) as run:
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
    assert outcome(run) == (False, "simulation_failed")
    assert "member" in run.exits.simulation


def broken(victim):
    return lambda name, argv: ["false"] if name == victim else argv


def test_a_feeder_that_never_served_its_ranks_fails_the_launch(tmp_path):
    rank = shell("[ $HEADRACE_RANK = 1 ] || exit 0", simulation())
    programs = {"simulation": rank, "training": training()}
    with headrace.LocalRun(tmp_path, **programs, ranks=2, feeders=2, wrap=broken("feeder-0")) as run:
        run.wait(PATIENCE_S)
    assert outcome(run) == (False, "launch_failed") and "feeder-0" in run.exits.gave_up


@pytest.mark.parametrize("trouble", ["no stager", "dies late"])
def test_a_drain_that_no_trainer_will_see_to_is_ended(tmp_path, monkeypatch, trouble):
    monkeypatch.setattr("headrace.launch.lifecycle.STOP_PATIENCE_S", 1.0)
    monkeypatch.setattr("headrace.launch.supervisor.SETTLED_S", 0.0)  # as if each start lasted for minutes
    options = {"training": ["false"]}
    if trouble == "no stager":
        options = {"training": ["sleep", "300"], "stagers": 2, "wrap": broken("stager-0")}
    with headrace.LocalRun(tmp_path, simulation=simulation(), **options) as run:
        run.wait(PATIENCE_S)
    assert outcome(run)[0] is False


@pytest.mark.parametrize("is_stopped", [True, False])
def test_a_paused_job_does_not_open_a_run_that_another_launch_has_seen_to_its_end(
    tmp_path, monkeypatch, is_stopped
):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    hand_on(tmp_path, goes_on=True, jobs={"7": False})
    if is_stopped:
        headrace.stop(tmp_path)
    else:
        with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
            run.wait(PATIENCE_S)
    monkeypatch.setattr(job, "Allocation", lambda: SimpleNamespace(id="7", requeues=1))
    monkeypatch.setattr(job, "SlurmJob", lambda *_: pytest.fail("it goes on with the run"))
    monkeypatch.setattr(job, "time_limit_warnings", list)
    job.run_job(tmp_path, SimpleNamespace(only="", attach=None))
    assert is_stop_asked(tmp_path) == is_stopped and headrace.overview(tmp_path)["succeeded"]


def test_a_stopped_job_does_not_take_a_later_jobs_pause_for_its_own(tmp_path, monkeypatch):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    hand_on(tmp_path, jobs={"7": False})
    (tmp_path / STOP_FILE).touch()
    forget_stop(run := Run.open(tmp_path))  # as job 8 begins
    hand_on(tmp_path, goes_on=True, jobs=handed_on(run).jobs | {"8": False})
    monkeypatch.setattr(job, "SlurmJob", lambda *_: sys.exit("it goes on with the run"))
    monkeypatch.setattr(job, "time_limit_warnings", list)
    monkeypatch.setattr(job, "Allocation", lambda: SimpleNamespace(id="7", requeues=1))
    job.run_job(tmp_path, SimpleNamespace(only="", attach=None))
    monkeypatch.setattr(job, "Allocation", lambda: SimpleNamespace(id="8", requeues=1))
    with pytest.raises(SystemExit, match="goes on"):
        job.run_job(tmp_path, SimpleNamespace(only="", attach=None))


def test_a_launch_takes_over_the_marks_of_an_earlier_release(tmp_path):
    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    for name in ("pausing", "jobs/7.0/stop-asked", "jobs/8.1/brief.json"):
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).touch()
    starts = "", "simulation", "member-1", "member-2", "member-1 finished"
    (tmp_path / "simulation-starts").write_text("".join(f"2026-01-02 03:04:05 job 7 {x}\n" for x in starts))
    (tmp_path / EXITS_FILE).write_text('{"job": "8", "paused": true}')
    record = Launch(run := Run.open(tmp_path)).record
    assert handed_on(run) == Lasting(True, {"7": True, "8": False})
    assert read_starts(run).restarts == {"simulation": 2, "member-2": 1}
    record.hand_on(goes_on=False)
    assert not handed_on(run).goes_on


def test_each_launch_numbers_its_starts_above_all_before_it(tmp_path, monkeypatch):
    def numbers(*restarts):
        launch = Launch(Run.open(tmp_path))
        return [int(launch.starts.number(each)["HEADRACE_START"]) for each in restarts]

    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    assert (numbers(0, 1, 2, 0), numbers(0)) == ([1, 2, 3, 1], [4])
    by_hand = CommitPointer(phase=Phase.DRAINING, last_start=70)
    monkeypatch.setattr("headrace.launch.starts.latest_pointer", lambda run: by_hand)
    assert numbers(0) == [71]


def test_versions_that_only_etcd_had_at_a_crash_are_not_the_next_launchs_training(tmp_path, monkeypatch):
    def show(term, version, decided_in):
        decision = Decision(version, attempt=decided_in << ATTEMPT_BITS | 1)
        pointer = CommitPointer(term=term, phase=Phase.RUNNING, decision=decision)
        monkeypatch.setattr("headrace.launch.record.latest_pointer", lambda run: pointer)

    create_run(tmp_path, {"run": {"keepers": ["127.0.0.1:1"]}})
    monkeypatch.setattr("headrace.launch.record.status_of", lambda run: {"samples": {"offered": 0}})
    show(term=3, version=40, decided_in=3)
    launch = Launch(Run.open(tmp_path))
    show(term=4, version=47, decided_in=3)
    assert not launch.has_trained()
    show(term=4, version=48, decided_in=4)
    assert launch.has_trained()
    launch.leave()


def test_a_resumed_run_whose_ranks_ring_is_of_another_version_has_failed(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", OLDER_RANK]) as run:
        until(lambda: "rank-0" in run.exit_codes())
        headrace.stop(tmp_path, 1)
        run.wait(PATIENCE_S)
    assert outcome(run) == (False, "launch_failed") and "ring has been refused" in run.exits.gave_up


def test_a_refused_ring_fails_only_the_launches_in_which_it_is_offered(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    for code in (OLDER_RANK, "pass", OLDER_RANK):
        with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", code]) as run:
            until(lambda: "rank-0" in run.exit_codes())
            headrace.stop(tmp_path, 1)
            run.wait(PATIENCE_S)
        assert ("ring has been refused" in run.exits.gave_up) is (code == OLDER_RANK)
        assert outcome(run)[0] is (code != OLDER_RANK)


def test_a_resumed_run_whose_rank_finds_no_feeder_has_failed(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    astray = [sys.executable, "-c", "import headrace; headrace.Producer(node='other').put(0, x=[[1.0]])"]
    with headrace.LocalRun(tmp_path, simulation=astray) as run:
        until(lambda: "rank-0" in run.exit_codes())
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
    assert outcome(run) == (False, "launch_failed") and "never reached a feeder" in run.exits.gave_up


def test_a_rank_of_an_earlier_launch_does_not_get_a_finished_simulation_ended(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    first = {"simulation": ENDLESS, "ranks": 2, "settings": {"simulation": {"ranks": 0}}}
    with headrace.LocalRun(tmp_path, **first) as run:
        until(lambda: run.status().get("samples", {}).get("offered") == 2 * SAMPLES)
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
    judge = reaper._did_its_part
    monkeypatch.setattr(reaper, "_did_its_part", lambda *own: verdicts.append(judge(*own)) or False)
    finished = simulation(then=f"open('{tmp_path}/finished', 'w'); time.sleep(300)")
    verdicts, env = [], {"HEADRACE_RANK": "0"}
    with headrace.LocalRun(tmp_path, simulation=finished, mpi=True, env=env) as run:
        until((tmp_path / "finished").exists)
        run._child("rank-0").env.pop("HEADRACE_RANK")  # as under mpirun, which gives each rank its own
        headrace.stop(tmp_path, 0)
        run.wait(PATIENCE_S)
    assert True in verdicts


def test_a_rank_that_opens_its_producer_after_a_stop_does_not_fail_a_resumed_run(tmp_path):
    with headrace.LocalRun(tmp_path, simulation=simulation(), training=training()) as run:
        run.wait(PATIENCE_S)
    code = f"import time, headrace\n{awaiting(tmp_path / 'ready')}\nheadrace.Producer().put(0, x=[[1.0]])"
    with headrace.LocalRun(tmp_path, simulation=[sys.executable, "-c", code]) as run:
        headrace.stop(tmp_path, 0)
        until(lambda: run.exits.close and not run.pid("feeder-0"))
        (tmp_path / "ready").touch()
        until(lambda: "rank-0" in run.exit_codes())
        run.wait(PATIENCE_S)
    assert run.exit_codes()["rank-0"] == 0 and not run.exits.gave_up and outcome(run)[0] is True


def test_a_launcher_whose_output_cannot_be_written_sees_its_run_to_the_end(tmp_path):
    programs = "--simulation", shlex.join(simulation()), "--training", shlex.join(training())
    with open("/dev/full", "w") as full:
        command = [*HEADRACE, "run", tmp_path, *programs]
        done = subprocess.run(
            command, stdout=full, stderr=subprocess.PIPE, env=os.environ | ENV, timeout=PATIENCE_S
        )
    assert done.returncode == 0 and headrace.overview(tmp_path)["succeeded"], done.stderr


@pytest.mark.parametrize("redirection", [">&- 2>&-", ">/dev/full 2>&1"])
def test_neither_of_a_launchers_streams_changes_its_exit_status(redirection):
    program = (
        "import logging; from headrace.cli.output import Unfailing; Unfailing.replace_streams(); "
        "print('a line'); logging.getLogger('headrace').warning('a warning')"
    )
    command = f"{shlex.join([sys.executable, '-c', program])} {redirection}"
    assert subprocess.run(command, shell=True, env=os.environ | {"PYTHONUNBUFFERED": ""}).returncode == 0


def test_a_launcher_whose_streams_are_closed_sees_its_run_through(tmp_path):
    programs = "--simulation", shlex.join(simulation()), "--training", shlex.join(training())
    command = shlex.join([*HEADRACE, "run", str(tmp_path), *programs])
    closed = subprocess.run(f"exec {command} >&- 2>&-", shell=True, env=os.environ | ENV, timeout=PATIENCE_S)
    assert closed.returncode == 0 and headrace.overview(tmp_path)["succeeded"]


def test_samples_that_a_restore_takes_back_are_not_a_launchs_training(monkeypatch):
    def look(run, console, give_up):
        for used in (900, 900, 600, 600, 616, 600):
            status["samples"]["used"] = used
            yield status
            give_up()

    status, answers = {"live": True, "samples": {}}, []
    run = SimpleNamespace(status=lambda: status, end_on_mistake=lambda trained: answers.append(trained()))
    monkeypatch.setattr(follow, "follow", look)
    follow.follow_to_mistake(run, None)
    assert answers == [False] * 4 + [True] * 2
