"""What a launcher does when one of its processes fails, and what everybody then says of the run."""

import os
import shlex
import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import headrace
from headrace.client.close_detector import phase_on_disk
from headrace.client.exits import STOP_FILE
from headrace.core.monitoring.metrics import SinceOpened
from headrace.core.settings.run import Run
from headrace.core.stored.records import Decision, Phase, Version
from headrace.launch.members import MemberQueue
from headrace.launch.rundir import create_run, free_keepers
from headrace.watch.overview import Watcher
from tests.cli.programs import SAMPLES, simulation, training
from tests.cli.test_mistakes import launch
from tests.cli.test_supervision import asleep
from tests.system.rig import PATIENCE_S, until

ENDLESS = simulation(close="", then="time.sleep(300)")


def shell(script, command):
    """Run the script, and then the command in its place."""
    return ["sh", "-c", f"{script}\nexec {shlex.join(command)}"]


def awaiting(path):
    return f"while not __import__('os').path.exists('{path}'): time.sleep(0.02)"


def after_loop(command, code):
    return [*command[:-1], f"{command[-1]}\n{code}"]


def count_lines(path):
    return path.read_text().count("\n") if path.exists() else 0


def test_a_trainer_that_keeps_failing_ends_neither_the_simulation_nor_the_other_trainer(tmp_path):
    starts = tmp_path / "starts"
    train = shell(f"[ $LOCAL_RANK = 0 ] || {{ echo >> {starts}; exit 1; }}", training())
    simulate = shell(f"until [ $(cat {starts} | wc -l) -ge 5 ]; do sleep 0.1; done", simulation())
    result = launch(tmp_path / "run", simulate, train, "--trainers=2")
    assert result.returncode == 1 and "A trainer failed: trainer-1 exited with 1" in result.stdout
    ledger = headrace.Ledger.open(tmp_path / "run")
    assert ledger.closed and ledger.totals()["used"] == SAMPLES and count_lines(starts) >= 5


def test_trainers_come_back_after_an_outage_that_outlasts_a_crash_loop(tmp_path, caplog):
    train = shell(f"[ ! -e {tmp_path}/outage ] || exit 1", training(batch=8))
    again = f"{awaiting(tmp_path / 'go')}\nout.put(1, x=np.ones(({SAMPLES}, 2), 'f4')); out.close()"
    with headrace.LocalRun(
        tmp_path / "run", simulation=simulation(close="", then=again), training=train
    ) as run:
        until(lambda: run.status().get("samples", {}).get("used") == SAMPLES)
        (tmp_path / "outage").touch()
        os.kill(run.pid("trainer-0"), signal.SIGKILL)
        until(lambda: run.closed or "left to finish" in caplog.text)
        (tmp_path / "outage").unlink()
        (tmp_path / "go").touch()
        run.wait(PATIENCE_S)
    seen = headrace.overview(run.directory)
    assert seen["succeeded"] and seen["samples"]["used"] >= SAMPLES


def test_with_no_trainer_left_the_simulation_finishes_before_the_launcher_gives_up(tmp_path, caplog):
    train = shell(f"[ ! -e {tmp_path}/broken ] || exit 1", training(batch=8))
    programs = {"simulation": simulation(then=awaiting(tmp_path / "go")), "training": train}
    settings = {"training": {"checkpoint_every_s": 0.5}}
    with headrace.LocalRun(tmp_path / "run", **programs, settings=settings) as run:
        until(lambda: run.status().get("committed", 0) > 0)
        (tmp_path / "broken").touch()
        os.kill(run.pid("trainer-0"), signal.SIGKILL)
        until(lambda: run.closed or "left to finish" in caplog.text)
        assert run.pid("rank-0")
        (tmp_path / "go").touch()
        with pytest.raises(headrace.HeadraceError, match="Every trainer keeps failing"):
            run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == 0
    assert headrace.overview(run.directory)["succeeded"] is False


@pytest.mark.parametrize("passes", [False, True])
def test_an_error_of_the_keepers_ends_no_simulation(tmp_path, caplog, monkeypatch, passes):
    programs = {"simulation": simulation(then=awaiting(tmp_path / "go")), "training": training(batch=8)}
    if not passes:  # or the run could close before the error is looked at again
        programs["training"] = training(batch=8, step="trainer.step(loss); time.sleep(300)")
    with ThreadPoolExecutor() as pool, headrace.LocalRun(tmp_path / "run", **programs) as run:
        until(run._launch.has_trained)
        monkeypatch.setattr(run, "status", lambda: {"error": "etcd keeps failing."})
        waiting = pool.submit(run.wait, PATIENCE_S)
        until(lambda: waiting.done() or "left to finish" in caplog.text)
        assert not waiting.done()
        if passes:
            monkeypatch.undo()
        (tmp_path / "go").touch()
        assert str(waiting.exception()) == ("None" if passes else "etcd keeps failing.")
        assert run.exit_codes()["rank-0"] == 0


def test_unless_it_is_stopped_though_the_run_cannot_close(tmp_path, monkeypatch):
    programs = {"simulation": simulation(then=awaiting(tmp_path / "go")), "training": training(batch=8)}
    with headrace.LocalRun(tmp_path / "run", **programs) as run:
        until(run._launch.has_trained)
        monkeypatch.setattr(run, "status", lambda: {"error": "etcd keeps failing."})
        (run.directory / STOP_FILE).touch()  # all that a stop achieves then
        with pytest.raises(headrace.HeadraceError, match="etcd keeps failing"):
            run.wait(PATIENCE_S)


@pytest.mark.parametrize("death", ["kill -ABRT $$", "exit 255", "kill -KILL $$"])
def test_a_trainer_that_always_dies_is_given_up(tmp_path, death):
    put = "import headrace, numpy\nwith headrace.Producer() as out: out.put(0, x=numpy.zeros(3))"
    programs = {"simulation": [sys.executable, "-c", put], "training": ["sh", "-c", f"ulimit -c 0; {death}"]}
    with (
        headrace.LocalRun(tmp_path, **programs) as run,
        pytest.raises(headrace.HeadraceError, match="trainer-0 keeps exiting"),
    ):
        run.wait(60)


def test_a_process_that_cannot_be_started_for_a_while_ends_no_other(tmp_path, caplog):
    with headrace.LocalRun(tmp_path, wrap=asleep) as run:
        before, log = run.pids(), tmp_path / "logs/stager-0.log"
        log.unlink()
        log.mkdir()
        os.kill(before.pop("stager-0"), signal.SIGKILL)
        until(lambda: run.closed or "Cannot start stager-0" in caplog.text)
        log.rmdir()
        until(lambda: run.closed or run.pid("stager-0"))
        assert run.pids().items() > before.items()


def test_a_member_that_keeps_failing_when_restarted_stops_no_other(tmp_path):
    simulate = shell("[ $HEADRACE_MEMBER != 1 ] || exit 3", simulation())
    result = launch(tmp_path, simulate, training(), "--members=3", "--restart-ranks")
    assert result.returncode == 1 and "rank-0.member-1 exited with 3" in result.stdout
    ledger = headrace.Ledger.open(tmp_path)
    assert ledger.closed and [member.used for member in ledger.members()] == [SAMPLES, 0, SAMPLES]


def test_members_that_were_never_trained_on_are_run_again(tmp_path):
    directory, finished = tmp_path / "run", tmp_path / "run/finished-members"
    typo = shell(f"until [ $(cat {finished} | wc -l) -ge 2 ]; do sleep 0.1; done", ["false"])
    simulate = shell(f"[ $HEADRACE_MEMBER != 2 -o -e {tmp_path}/again ] || sleep 300", simulation())
    assert launch(directory, simulate, typo, "--members=3").returncode == 1
    (tmp_path / "again").touch()
    assert launch(directory, simulate, training(), "--members=3").returncode == 0
    assert [member.used for member in headrace.Ledger.open(directory).members()] == [SAMPLES] * 3


def test_a_start_that_puts_nothing_does_not_make_up_for_samples_that_were_dropped(tmp_path):
    directory, finished = tmp_path / "run", tmp_path / "run/finished-members"
    typo = shell(f"until [ -s {finished} ]; do sleep 0.1; done", ["false"])
    simulate = shell("[ $HEADRACE_MEMBER = 0 ] || sleep 300", simulation())
    assert launch(directory, simulate, typo, "--members=2").returncode == 1
    at_its_last_step = [*simulation()[:2], "import headrace; headrace.Producer().close()"]
    launch(directory, at_its_last_step, training(), "--members=2")
    assert MemberQueue(Run.open(directory), 2).left == {0}


def test_a_member_that_aborts_and_exits_with_0_has_failed_and_is_run_again(tmp_path):
    abort = f"out.member == 1 and not os.path.exists('{tmp_path}/mended')"
    simulate = simulation(close=f"out.__exit__(ValueError, ValueError(), None) if {abort} else out.close()")
    result = launch(tmp_path / "run", simulate, training(), "--members=2")
    assert result.returncode == 1 and "of member 1, aborted" in result.stdout
    (tmp_path / "mended").touch()
    assert launch(tmp_path / "run", simulate, training(), "--members=2").returncode == 0
    members = headrace.Ledger.open(tmp_path / "run").members()
    assert [(m.state, m.used) for m in members] == [("finished", SAMPLES), ("finished", 2 * SAMPLES)]


def test_an_error_just_after_the_loop_fails_the_run_and_a_rank_may_exit_inside_its_block(tmp_path):
    result = launch(tmp_path, simulation(close="with out: sys.exit(0)"), after_loop(training(), "1 / 0"))
    assert result.returncode == 1 and "A trainer failed: trainer-0 exited with 1" in result.stdout
    assert set(headrace.Ledger.open(tmp_path).endings().values()) == {"finished"}


def test_a_named_trainer_is_waited_for_and_an_open_watcher_waits_for_its_exit(tmp_path, monkeypatch):
    monkeypatch.setattr("headrace.launch.reaper.GRACE_S", 0.1)
    *python, loop = after_loop(
        training(), f"{awaiting(tmp_path / 'go')}\ntime.sleep(1)\nraise SystemExit(-1)"
    )
    named = [*python, loop.replace("0.01))", "0.01), name='surrogate')")]
    with headrace.LocalRun(tmp_path / "run", simulation=simulation(), training=named) as run:
        watcher = Watcher(Run.open(run.directory))
        until(lambda: run.closed)
        early = watcher.look()
        (tmp_path / "go").touch()
        run.wait(PATIENCE_S)
        assert run.exit_codes()["trainer-0"] == 255
    assert (early["phase"], early["succeeded"], early["verdict"]["level"]) == ("closed", None, "waiting")
    seen = watcher.look()
    assert (seen["succeeded"], seen["verdict"]["code"]) == (False, "trainer_failed")


def test_a_launch_after_a_crash_must_apply_a_gradient_of_its_own(tmp_path):
    settings = {"training": {"checkpoint_every_s": 0.5}}
    with headrace.LocalRun(tmp_path, simulation=ENDLESS, training=training(), settings=settings) as run:
        until(lambda: run.status().get("committed", 0) > 0)
    result = launch(tmp_path, simulation(), training(step="trainer.skip()"))
    assert result.returncode == 1 and "no gradient was applied since the run resumed" in result.stdout


def test_a_launch_after_a_crash_that_left_the_drain_only_in_etcd_runs_its_own_simulation(tmp_path):
    head = tmp_path / "run" / "keeper-0" / "head.json"
    with headrace.LocalRun(tmp_path / "run", simulation=simulation(then=awaiting(tmp_path / "go"))) as run:
        until(lambda: run.status().get("samples", {}).get("offered"))
        before_the_drain = head.read_bytes()
        (tmp_path / "go").touch()
        until(lambda: phase_on_disk(run.opened) is Phase.DRAINING)
    head.write_bytes(before_the_drain)
    assert phase_on_disk(run.opened) is Phase.RUNNING

    setting_up = shell(f"until [ -e {tmp_path}/ready ]; do sleep 0.05; done", simulation())
    with headrace.LocalRun(tmp_path / "run", simulation=setting_up, training=training()) as run:
        until(lambda: run.closed or run.status().get("live"))
        assert run.status()["phase"] == "running"
        (tmp_path / "ready").touch()
        run.wait(PATIENCE_S)
        assert run.exit_codes()["rank-0"] == 0
    assert headrace.overview(run.directory)["succeeded"]


@pytest.mark.parametrize(("checkpoint", "updated"), [(10, False), (11, True)])
def test_updates_count_only_while_one_of_them_survives(checkpoint, updated):
    since = SinceOpened()
    for decision in (Decision(11), Decision(12), Decision(13, restores=checkpoint)):
        since.enter(Version(decision, [], 0.0))
    assert since.updated is updated


def test_a_watcher_follows_keepers_that_have_moved_and_a_launcher_keeps_to_its_settings(tmp_path):
    (directory := tmp_path / "run").mkdir()
    create_run(directory, {"run": {"keepers": ["127.0.0.1:1"]}})
    watcher, toml = Watcher(Run.open(directory)), directory / "run.toml"
    assert not watcher.look()["live"]
    programs = {"simulation": simulation(then=awaiting(tmp_path / "go")), "training": training()}
    with free_keepers(1) as (address,):
        toml.write_text(toml.read_text().replace("127.0.0.1:1", address))
        with headrace.LocalRun(directory, **programs) as run:
            until(lambda: run.status().get("version", 0) > 0)
            until(lambda: watcher.look()["live"])
            toml.write_text(toml.read_text().replace('# tls = "control"', 'tls = "all"') + "half an edit")
            (tmp_path / "go").touch()
            run.wait(PATIENCE_S)
    assert watcher.look()["succeeded"]


def test_a_stop_as_a_closed_run_is_being_resumed_stops_that_launch(tmp_path):
    def late_keeper(name, argv):
        late = f"until [ -e {tmp_path}/go ]; do sleep 0.05; done"
        return shell(late, argv) if name == "keeper-0" else argv

    def resume():
        with headrace.LocalRun(directory, simulation=["sleep", "300"], stagers=0, wrap=late_keeper) as run:
            run.wait(60)

    with headrace.LocalRun(directory := tmp_path / "run", stagers=0, feeders=0) as first:
        headrace.stop(directory, 0)
        first.wait(PATIENCE_S)
    with ThreadPoolExecutor() as pool:
        launched = pool.submit(resume)
        until((directory / "simulating").exists)
        stopped = pool.submit(headrace.stop, directory, 0)
        until(lambda: stopped.done() or (directory / "stop-asked").exists())
        (tmp_path / "go").touch()
        stopped.result()
        launched.result()
