"""The steps that the ledger calls skipped are exactly those that were written and never came in."""

import os
import signal
import subprocess
import time

import pytest

import headrace
from headrace.bridge.progress import Progress
from tests.bridge.truth import MESH, values
from tests.system.rig import HEADRACE, PATIENCE_S, until

KINDS = {
    "adios": "step = 'cycle'\n[kinds.mesh]\ntake = ['n']\ntile = [22, 12]",
    "variable_based": "[kinds.mesh]\ntake = ['rho']\nmoving = true",
}
NEVER_WAIT = {"RendezvousReaderCount": 0, "QueueLimit": 2, "QueueFullPolicy": "Discard"}


def freeze(process):
    """Returns once every thread has stopped, which on a busy machine is long after the signal."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED)


def recorded_steps(rig):
    try:
        return {put.step for put in headrace.Ledger.open(rig.directory).lots()}
    except headrace.HeadraceError:
        return set()


def write_until_one_comes_in(rig, writer):
    already = len(writer.written)
    until(lambda: writer.write() or recorded_steps(rig) & set(writer.written[already:]), "for a step")


def overflow(run, writer):
    os.kill(run.pid("rank-0"), signal.SIGSTOP)
    writer.write(8)
    os.kill(run.pid("rank-0"), signal.SIGCONT)


@pytest.mark.parametrize("format", KINDS)
def test_a_late_paused_and_restarted_bridge_reports_every_step_that_it_missed(rig, format):
    writer = rig.writer(format, **NEVER_WAIT)
    writer.write(3)
    run = rig.launch(rig.bridge(KINDS[format]), restart_ranks=True)
    write_until_one_comes_in(rig, writer)
    overflow(run, writer)
    write_until_one_comes_in(rig, writer)

    # Neither the bridge nor its feeder remembers how far the stream had come.
    until(lambda: run.status()["samples"]["used"] == run.status()["samples"]["offered"])
    run.hold("rank-0")
    os.kill(run.pid("rank-0"), signal.SIGKILL)
    until(lambda: "died" in headrace.Ledger.open(rig.directory).endings().values())
    os.kill(run.pid("feeder-0"), signal.SIGKILL)
    writer.write(4)
    run.release("rank-0")
    write_until_one_comes_in(rig, writer)

    def live_figure_agrees():
        skips = headrace.Ledger.open(rig.directory).skipped_steps()
        return run.status().get("skipped_steps") == sum(skip.steps for skip in skips) > 0

    until(live_figure_agrees)
    overflow(run, writer)  # the stream's last steps are thrown away
    writer.close()

    ledger, written = rig.finish(run), writer.written
    skips, came_in = ledger.skipped_steps(), {put.step for put in ledger.lots()}
    skipped = [written[number] for skip in skips for number in range(skip.first, skip.last + 1)]
    assert skipped == [step for step in written if step not in came_in]
    assert {skip.reason for skip in skips} == {"late", "discarded", "restart"}
    assert (skips[0].first, skips[0].reason, skips[-1].last) == (0, "late", len(written) - 1)
    for skip in skips[1:-1]:
        assert (skip.after_step, skip.before_step) == (written[skip.first - 1], written[skip.last + 1])
    assert sorted(ledger.endings().values()) == ["died", "unknown"]

    name = "n" if format == "adios" else "rho"
    samples = rig.samples("mesh")
    assert len(samples) > 3
    for sample in samples:
        assert sample.fields[name].tobytes() == values(name, sample.step, MESH).tobytes()
    assert headrace.status(rig.directory)["skipped_steps"] == len(skipped)
    told = subprocess.run(
        [*HEADRACE, "audit", rig.directory], capture_output=True, text=True, check=True
    ).stdout
    assert f"Bridges skipped {len(skipped)} step(s)" in told
    assert f"rank 0, 0 to {skips[0].last} of its stream (late)" in told


@pytest.mark.parametrize(
    ("format", "keeps"),
    # With a reserve, openPMD-api's wheel hangs in its third step, whoever reads it.
    [
        *((format, {"FirstTimestepPrecious": "true"}) for format in KINDS),
        ("adios", {"ReserveQueueLimit": 10}),
    ],
)
def test_a_restarted_bridge_does_not_put_again_what_its_writer_sends_again(rig, format, keeps):
    """Nor does it need anything of its forerunner's node for that."""
    writer, run = rig.writer(format, **keeps), rig.launch(rig.bridge(KINDS[format]), restart_ranks=True)
    writer.write(3)
    until(lambda: recorded_steps(rig) == set(writer.written))
    for note in rig.directory.glob("logs/bridge-*"):
        note.unlink()
    os.kill(run.pid("rank-0"), signal.SIGKILL)
    until(lambda: "died" in headrace.Ledger.open(rig.directory).endings().values())
    write_until_one_comes_in(rig, writer)
    writer.close()
    ledger = rig.finish(run)
    steps = sorted(sample.step for sample in rig.samples("mesh"))
    assert steps == sorted(set(steps))
    skipped = [writer.written[n] for skip in ledger.skipped_steps() for n in range(skip.first, skip.last + 1)]
    assert sorted({*steps, *skipped}) == writer.written
    assert not list(rig.root.rglob("*.progress"))


def test_progress_is_synced_and_goes_round_a_name_that_is_taken(tmp_path, monkeypatch):
    synced, paths = [], [tmp_path / "beside", tmp_path / "logs" / "note"]
    monkeypatch.setattr(os, "fdatasync", lambda file: synced.append(Progress(paths, 7).due))
    Progress(paths, 7).begin(3)
    paths[0].rename(other := tmp_path / "other")
    paths[0].symlink_to(other)
    assert Progress(paths, 7).due == 0
    Progress(paths, 7).begin(5)
    assert synced == [4, 6]
    assert Progress([other], 7).due == 4


def test_no_step_is_put_whose_progress_cannot_be_noted(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(headrace.HeadraceError, match="would put this step again"):
        Progress([tmp_path / "file" / "beside", tmp_path / "file" / "note"], 7).begin(3)


@pytest.mark.parametrize("format", KINDS)
def test_a_bridge_whose_writer_dies_has_not_finished_and_a_new_pair_goes_on(rig, format):
    run = rig.launch(training=False, settings={"simulation": {"ranks": 1}})
    command = [*rig.bridge(KINDS[format]), "--run", rig.directory, "--node", "feeder-0"]
    bridge, writer = rig.start(command, stderr=subprocess.PIPE), rig.writer(format)
    writer.write(3)
    until(lambda: recorded_steps(rig) == set(writer.written))
    writer.process.kill()
    assert bridge.wait(PATIENCE_S) == 2
    assert bridge.stderr.read().splitlines()[-1].endswith("went away without closing it: start both again.")
    until(lambda: headrace.Ledger.open(rig.directory).endings())
    ledger = headrace.Ledger.open(rig.directory)
    assert list(ledger.endings().values()) == ["aborted"]
    assert [skip[2:] for skip in ledger.skipped_steps()] == [(3, None, "unread", writer.written[-1], None)]

    # The dead writer's contact file is still there when the next bridge looks.
    bridge = rig.start(command)
    until(lambda: run.status()["ranks"])
    assert run.status()["phase"] == "running"
    writer = rig.writer(format)
    writer.write(2)
    writer.close()
    assert bridge.wait(PATIENCE_S) == 0
    until(lambda: "unknown" in headrace.Ledger.open(rig.directory).endings().values())
    after = headrace.Ledger.open(rig.directory)
    assert (len(after.lots()), after.skipped_steps()) == (5, ledger.skipped_steps())


@pytest.mark.parametrize("kinds", ["take = ['n']", "take = ['xv']"], ids=["global", "local"])
def test_a_step_whose_writer_dies_while_it_is_read_stays_out(rig, kinds):
    rig.launch(training=False)
    command = [*rig.bridge(f"[kinds.k]\n{kinds}"), "--run", rig.directory, "--node", "feeder-0"]
    bridge, writer = rig.start(command), rig.writer()
    writer.write()
    until(lambda: recorded_steps(rig))
    freeze(bridge)
    writer.write()
    freeze(writer.process)
    bridge.send_signal(signal.SIGCONT)
    time.sleep(1)  # it has heard of the step, and waits for its bytes
    writer.process.kill()
    assert bridge.wait(PATIENCE_S) == 2
    assert list(until(lambda: headrace.Ledger.open(rig.directory).endings()).values()) == ["aborted"]
    assert recorded_steps(rig) == {0}
    assert [skip[2:5] for skip in headrace.Ledger.open(rig.directory).skipped_steps()] == [
        (1, None, "unread")
    ]


def test_a_silent_writer_is_given_up_on(rig):
    rig.launch(training=False)
    command = [*rig.bridge("silence_s = 2\n" + KINDS["adios"]), "--run", rig.directory, "--node", "feeder-0"]
    bridge, writer = rig.start(command), rig.writer()
    writer.write()
    os.kill(writer.process.pid, signal.SIGSTOP)
    assert bridge.wait(PATIENCE_S) == -signal.SIGALRM
    assert list(until(lambda: headrace.Ledger.open(rig.directory).endings()).values()) == ["died"]


def test_a_bridge_that_is_told_to_end_as_it_opens_does_not_crash_its_writer(rig):
    subprocess.run([*HEADRACE, "init", rig.directory], check=True)
    writer = rig.writer(**NEVER_WAIT)
    writer.write()
    before = len(os.listdir(descriptors := f"/proc/{writer.process.pid}/fd"))
    bridge = rig.start([*rig.bridge(KINDS["adios"]), "--run", rig.directory])
    until(lambda: len(os.listdir(descriptors)) > before, "for the bridge to call")
    time.sleep(0.5)  # it has asked to join, and the answer comes with the next step
    bridge.terminate()
    time.sleep(0.2)
    until(lambda: writer.write() or bridge.poll())
    assert bridge.returncode == -signal.SIGTERM
    writer.write()
    writer.close()
