"""The figures of a finished run, against what its rank saw and when its versions were decided."""

import os
import signal
import subprocess
import sys
import time

import numpy as np
import pytest
from typer.testing import CliRunner

import headrace
from headrace.cli.main import app
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.stored.records import Decision, PartialSum, Phase, PhaseChange, Version
from headrace.watch import panels
from tests.clients.build import installed
from tests.producer.rig import each_client
from tests.system.rig import ENV, PATIENCE_S, until
from tests.watch.rig import command, finish, launch, see

# With no feeder, closing keeps trying until the deadline. The rank freezes meanwhile.
FROZEN_IN_CLOSE = """
import os, signal, sys, threading, time, numpy, headrace
from tests.clients.native import NativeProducer
run, *library = sys.argv[1:]
began = time.monotonic()
out = (NativeProducer if library else headrace.Producer)(*library, run, rank=3, node="feeder-0")
out.put(70, x=numpy.ones(9))
threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGSTOP)).start()
out.close()
print(1e3 * (time.monotonic() - began))
"""


@each_client
def test_every_view_has_the_time_spent_in_closing(tmp_path, tmp_path_factory, client, monkeypatch):
    library = [installed(tmp_path_factory).library] if client == "c" else []
    with headrace.LocalRun(tmp_path, env=ENV) as run:
        until(lambda: run.status().get("feeders"))
        run.hold("feeder-0")
        os.kill(run.pid("feeder-0"), signal.SIGKILL)
        until(lambda: not run.pid("feeder-0"))
        argv = [sys.executable, "-c", FROZEN_IN_CLOSE, tmp_path, *library]
        with subprocess.Popen(argv, env=os.environ | ENV, stdout=subprocess.PIPE) as rank:
            try:
                os.waitpid(rank.pid, os.WUNTRACED)
                frozen_at = time.monotonic()
                time.sleep(0.5)
                run.release("feeder-0")
                until(lambda: headrace.Ledger.open(tmp_path).endings())
                least_ms = 1e3 * (time.monotonic() - frozen_at)
            finally:
                rank.send_signal(signal.SIGCONT)
            most_ms = float(rank.stdout.read())
        live_ms = see(run, lambda seen: seen["max_block_ms"] > least_ms)["max_block_ms"]
        headrace.stop(tmp_path, patience_s=0)
        run.wait(PATIENCE_S)
    seen = headrace.overview(tmp_path)
    assert live_ms < most_ms
    assert seen["max_block_ms"] == headrace.Ledger.open(tmp_path).max_block_ms() == live_ms
    assert seen["blocks"]["points"] == [[70, live_ms, 3]]
    assert f"worst block {live_ms:,.1f} ms" in command("status", tmp_path).stdout
    monkeypatch.setattr("headrace.ledger.facts.collect_garbage_rarely", lambda: None)  # not in this process
    audit = CliRunner().invoke(app, ["audit", str(tmp_path)], catch_exceptions=False)
    unexcused_ms = headrace.Ledger.open(tmp_path).max_block_ms(raw=False)
    assert f"blocked a rank for {live_ms:,.0f} ms" in audit.stdout
    assert f"Rank 3 spent {unexcused_ms:.0f} ms of step 70" in audit.stdout
    assert audit.exit_code == 0 and "cannot show P1 for 1 step(s)" in audit.stdout


def test_a_long_drain_does_not_raise_the_average_rates(tmp_path):
    with launch(tmp_path, step_s=0.3, compute_s=0.1, batch=32, samples=256) as run:
        see(run, lambda seen: seen["samples"]["offered"] >= 5 * 256)
        finish(run)
    ledger, rates = headrace.Ledger.open(run.directory), headrace.overview(run.directory)["rates"]
    times = [version.time for version in ledger.versions() if version.restores is None]
    training_s = len(times) * np.diff(times).mean()
    assert rates["versions_s"] == pytest.approx(len(times) / training_s)
    assert rates["used_bytes_s"] == pytest.approx(1024 * ledger.totals()["used"] / training_s)


def test_averages_leave_out_what_was_undone_and_the_time_for_which_the_run_was_closed():
    metrics_history = MetricsHistory()
    for at in (10.0, 12.0, 14.0, None, 9000.0, 9002.0):
        partials = [PartialSum(1, 1, 0, [], 10, 1000, b"")]
        metrics_history.enter(Version(Decision(1), partials, at) if at else PhaseChange(Phase.CLOSED, 15.0))
    assert panels.average_rates(metrics_history.pace, used=40) == {"used_bytes_s": 400.0, "versions_s": 0.5}


# The kernel stops it 2 ms into a put.
FROZEN_RANK = """
import ctypes, signal, time, numpy, headrace
x, out = numpy.ones((48, 1 << 18), "f4"), headrace.Producer(rank=0)
out.reserve(3 * x.nbytes)
out.put(0, x=x[:1])
libc, timer = ctypes.CDLL("librt.so.1"), ctypes.c_void_p()
libc.timer_create(time.CLOCK_MONOTONIC, (ctypes.c_int * 16)(0, 0, signal.SIGSTOP, 0), ctypes.byref(timer))
libc.timer_settime(timer, 0, (ctypes.c_long * 4)(0, 0, 0, 2_000_000), None)
out.put(1, x=x)
out.close()
"""
SLEEPING_RANK = """
import time, numpy, headrace
class Lazy:
    def __array__(self, *_, **__):
        time.sleep(0.8)
        return numpy.ones(4)
with headrace.Producer(rank=0) as out:
    out.put(0, x=numpy.ones(4))
    out.put(1, x=Lazy())
"""


@pytest.mark.parametrize("cause", ["frozen", "asleep"])
def test_the_verdict_and_the_audit_agree_on_a_long_block(tmp_path, cause):
    with headrace.LocalRun(tmp_path, env=ENV) as run:
        until(lambda: run.status().get("feeders"))
        argv = [sys.executable, "-c", FROZEN_RANK if cause == "frozen" else SLEEPING_RANK]
        env = os.environ | ENV | {"HEADRACE_RUN": str(tmp_path), "HEADRACE_NODE": "feeder-0"}
        with subprocess.Popen(argv, env=env) as rank:
            if cause == "frozen":
                os.waitpid(rank.pid, os.WUNTRACED)
                time.sleep(0.7)
                rank.send_signal(signal.SIGCONT)
        periods = len(see(run, lambda seen: seen["blocks"]["points"][1:])["periods"])
        live = see(run, lambda seen: len(seen["periods"]) > periods)  # the leader has summed it up since
        headrace.stop(tmp_path, patience_s=0)
        run.wait(PATIENCE_S)
    ledger, closed = headrace.Ledger.open(tmp_path), headrace.overview(tmp_path)
    assert not ledger.audit() and ledger.unproven()
    assert live["verdict"]["code"] == "blocked" and "or frozen" in live["verdict"]["sentence"]
    assert closed["blocks"]["unexcused_ms"] == pytest.approx(ledger.max_block_ms(raw=False), abs=0.01)
    assert closed["max_block_ms"] > 700
