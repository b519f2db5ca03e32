"""One run, watched in every way while its keeper changes, and then read again once it has finished."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
from collections import defaultdict
from contextlib import closing
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch
from urllib.error import HTTPError
from urllib.parse import urlsplit
from urllib.request import Request, urlopen

import psutil
import pytest
from prometheus_client.parser import text_string_to_metric_families
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

import headrace
from headrace.core.errors import HeadraceError
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.run import Run
from headrace.core.stored.records import EventBatch
from headrace.watch import panels
from headrace.watch.scalars import Scalars, write_scalars
from tests.system.rig import HEADRACE, PATIENCE_S
from tests.watch.rig import command, dashboard, finish, launch, see

SETTINGS = {"staging": {"unseen_mb": 0.25}, "training": {"held_out_share": 0.2, "evaluate_every": 5}}


def scrape(url):
    address = urlsplit(url)
    headers = {"Authorization": f"Bearer {address.query.removeprefix('token=')}"}
    with urlopen(Request(f"http://{address.netloc}/metrics", headers=headers)) as reply:
        return reply.read().decode()


def metrics(text):
    families = text_string_to_metric_families(text)
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


def scalars(directory):
    reader = EventAccumulator(str(directory), {"scalars": 0}).Reload()
    return {tag: [(e.step, e.value) for e in reader.Scalars(tag)] for tag in reader.Tags()["scalars"]}


def watch_through_a_change_of_keeper(tmp_path):
    got = SimpleNamespace()
    with launch(tmp_path, SETTINGS, trainers=2, ranks=3, keepers=3, compute_s=0.03) as run:
        got.directory = directory = run.directory
        with (tmp_path / "lines").open("w") as lines:
            followers = [
                subprocess.Popen([*HEADRACE, "status", directory, "--watch", "--json"], stdout=lines),
                subprocess.Popen(
                    [*HEADRACE, "tensorboard", directory, "--watch", f"--logdir={tmp_path}/live"]
                ),
            ]
        try:
            # Long enough for the metrics history to have been filed, and for more to have happened since.
            got.before = see(run, lambda seen: len(seen["blocks"]["points"]) > 60)
            got.terminal = command("status", directory).stdout
            os.kill(run.pid(f"keeper-{got.before['keeper']}"), signal.SIGKILL)
            os.kill(run.pid("stager-1"), signal.SIGKILL)
            got.after = see(run, lambda seen: seen["version"] > got.before["version"] + 60)
            with dashboard(directory) as (_, url):
                got.metrics = scrape(url)
            finish(run)
            assert [follower.wait(PATIENCE_S) for follower in followers] == [0, 0]
        finally:
            for follower in followers:
                follower.kill()
    got.lines = [json.loads(line) for line in (tmp_path / "lines").read_text().splitlines()]
    got.live_scalars, got.ledger = scalars(tmp_path / "live"), headrace.Ledger.open(directory)
    return got


def check_the_next_keeper_lost_nothing_and_counted_nothing_twice(got):
    kept = defaultdict(int)
    for put in got.ledger.lots():
        shed = sum(len(indices) for fate, indices in got.ledger.fates(put) if fate.reason == "keep_rate")
        kept[put.rank, put.step] = 1 - shed / put.count
    cover, steps = got.after["map"], [step for step, _, _ in got.after["blocks"]["points"]]
    assert steps == list(range(len(steps))) and len(steps) > len(got.before["blocks"]["points"])
    for rank, row in enumerate(cover["shares"]):
        for first, share in list(zip(cover["steps"], row, strict=True))[: 50 // cover["steps_each"]]:
            truth = [kept[rank, step] for step in range(first, first + cover["steps_each"])]
            assert share == pytest.approx(sum(truth) / len(truth), abs=1e-3)
    curves, losses = got.after["curves"], {v.version: v.loss for v in got.ledger.versions()}
    for last, mean in curves["training"]:
        pooled = [losses[v] for v in range(last - last % curves["versions_each"], last + 1) if v]
        assert mean == pytest.approx(sum(pooled) / len(pooled))
    assert len(curves["training"]) * curves["versions_each"] > got.before["version"]


def check_the_finished_run_shows_the_ledger(got):
    seen, ledger = got.lines[-1], got.ledger
    assert any(line["live"] for line in got.lines)
    assert (seen["live"], seen["stale"], seen["phase"]) == (False, False, "closed")
    assert seen.items() >= headrace.status(got.directory).items()
    assert seen["verdict"]["headline"].startswith("Finished") and seen["verdict"]["bottleneck"]
    assert sorted(cell["name"] for group in seen["grid"] for cell in group) == ["trainer-0", "trainer-1"]
    assert max(ms for _, ms, _ in seen["blocks"]["points"]) == pytest.approx(ledger.max_block_ms(), abs=1e-3)
    assert seen["curves"]["held_out"] == [
        [s.version, pytest.approx(s.loss)] for s in ledger.held_out_losses()
    ]
    assert seen["map"]["shows"] == "used" and seen["sockets"]["stager"]["peak"] > 2
    for text in (got.terminal, command("status", got.directory).stdout):
        parts = "bottleneck.*Simulation.*unaccounted.*held-out.*Trainers.*(Kept|Used).*Buffers.*Sockets"
        assert re.search(parts, text, re.DOTALL), text


def check_the_metrics(got):
    live = metrics(got.metrics)
    assert live["headrace_up",] == 1 and live["headrace_version",] >= got.after["version"]
    assert live["headrace_samples_dropped", "keep_rate"] > 0 and live["headrace_loss", "held_out"] >= 0
    with dashboard(got.directory) as (_, url):
        ended = scrape(url)
    assert metrics(ended)["headrace_samples", "used"] == got.ledger.totals()["used"]
    return got.metrics, ended


def check_the_scalars(got):
    for _ in range(2):
        assert command("tensorboard", got.directory).returncode == 0
    written = scalars(got.directory / "tensorboard")
    versions = [v for v in got.ledger.versions() if v.loss is not None]
    assert written["loss/training"] == [(v.version, pytest.approx(v.loss)) for v in versions]
    assert written["loss/held_out"] == [
        (s.version, pytest.approx(s.loss)) for s in got.ledger.held_out_losses()
    ]
    assert len(got.live_scalars["samples/used"]) > 3
    assert got.live_scalars["loss/training"][-1][0] == versions[-1].version


def check_the_scalars_outlast_a_failure_and_need_one_keeper(got):
    before = scalars(logdir := got.directory / "tensorboard")
    full = OSError(28, "No space left on device")
    with (
        patch.object(Scalars, "add_overview", side_effect=full),
        pytest.raises(HeadraceError, match="No space"),
    ):
        write_scalars(Run.open(got.directory), logdir, watch=False, exact=True)
    assert scalars(logdir) == before
    for index in 1, 2:
        shutil.rmtree(got.directory / f"keeper-{index}")
        (got.directory / f"reached-{index}.json").unlink(missing_ok=True)
    write_scalars(Run.open(got.directory), logdir, watch=False, exact=True)
    assert scalars(logdir)["loss/training"][:5] == before["loss/training"][:5]


def check_the_logs_say_who_speaks(got):
    speakers = {"keeper-0": "keeper 0@keeper-0", "stager-1": "stager stager-1", "feeder-0": "feeder feeder-0"}
    for name, who in (speakers | {"trainer-1": "trainer trainer-1@stager-1"}).items():
        lines = (got.directory / "logs" / f"{name}.log").read_text().splitlines()
        spoken = [line for line in lines if re.match(r"\S+ \S+ .*(INFO|WARNING|ERROR) ", line)]
        assert all(f" {who} " in line for line in spoken)
        assert spoken or name.startswith(("feeder", "keeper"))


def test_every_view_agrees_with_the_ledger(tmp_path):
    got = watch_through_a_change_of_keeper(tmp_path)
    check_the_next_keeper_lost_nothing_and_counted_nothing_twice(got)
    check_the_finished_run_shows_the_ledger(got)
    check_the_scalars(got)
    check_the_logs_say_who_speaks(got)
    expositions = check_the_metrics(got)
    check_the_scalars_outlast_a_failure_and_need_one_keeper(got)
    if not shutil.which("promtool"):
        pytest.skip("all else held, but promtool is not installed")
    for text in expositions:
        linted = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
        assert (linted.returncode, linted.stdout + linted.stderr) == (0, "")


def test_a_token_sent_to_a_stopped_dashboards_port_opens_no_later_page(tmp_path):
    command("init", tmp_path, "--keepers=127.0.0.1:1")
    with dashboard(tmp_path) as (server, url):
        leaked = urlsplit(url).query
        scrapers = [server.stdout.readline() for _ in range(2)][-1].split()[-1]
    assert (tmp_path / f"logs/dashboard-{urlsplit(url).port}.token").read_text() == scrapers
    with dashboard(tmp_path) as (server, url):
        base, port = url.partition("?")[0], urlsplit(url).port
        file = Path([server.stdout.readline() for _ in range(3)][-1].split()[-1])
        assert file == tmp_path / f"logs/dashboard-{port}.token" and file.stat().st_mode & 0o777 == 0o600
        for path in (
            f"?{leaked}",
            f"overview.json?{leaked}",
            f"metrics?{leaked}",
            f"overview.json?token={scrapers}",
            f"metrics?token={scrapers}",
            f"overview.json?token={file.read_text()}",
        ):
            with pytest.raises(HTTPError, match="401"):
                urlopen(base + path)
        assert "headrace_up" in scrape(f"{base}?token={file.read_text()}")


def test_a_page_that_is_opened_with_a_lasting_token_is_left_with_one_that_does_not_last(
    tmp_path, monkeypatch
):
    command("init", tmp_path, "--keepers=127.0.0.1:1")
    monkeypatch.setenv("HEADRACE_TOKEN", "lasting")
    with dashboard(tmp_path) as (_, url):
        base = url.partition("?")[0]
        assert "lasting" not in url and urlopen(f"{base}?token=lasting").url == url
        assert "headrace_up" in scrape(f"{base}?token=lasting")


def test_the_dashboard_reads_only_a_short_request(tmp_path):
    command("init", tmp_path, "--keepers=127.0.0.1:1")
    with dashboard(tmp_path) as (_, url):
        assert b"<title>Headrace" in urlopen(Request(url, headers={"Cookie": "x" * 16_000})).read()
        with pytest.raises(OSError) as failure:
            urlopen(Request(url, headers={f"Header-{n}": "x" * 16_000 for n in range(5)}))
        assert isinstance(getattr(failure.value, "reason", failure.value), ConnectionError)


def test_the_dashboard_answers_only_on_loopback_and_only_to_the_token(tmp_path):
    command("init", tmp_path, "--keepers=127.0.0.1:1")
    with dashboard(tmp_path) as (server, url):
        base = url.partition("?")[0]
        assert [c.laddr.ip for c in psutil.Process(server.pid).net_connections()] == ["127.0.0.1"]
        for path in ("", "overview.json", "metrics", "?token=wrong", "?token=%C3%A9", "../secret"):
            with pytest.raises(HTTPError, match="401"):
                urlopen(base + path)
        with socket.create_connection(("127.0.0.1", urlsplit(url).port)):  # one that says nothing
            assert b"<title>Headrace" in urlopen(url).read()
        assert metrics(scrape(url))["headrace_verdict", "not_started"] == 1
        taken = command("dashboard", tmp_path, f"--port={urlsplit(url).port}")
        assert taken.returncode == 2 and "--port" in taken.stderr


def test_tensorboard_gets_the_figures_that_change_with_no_new_version(tmp_path):
    seen = {
        "live": True,
        "version": 7,
        "committed": 0,
        "samples": {"in_flight": 5, "used": 9, "dropped": {}},
        "curves": {"training": [], "held_out": [], "metrics": {}},
        "blocks": {"points": []},
        "map": {"steps": [], "shares": []},
        "trainer_states": {},
        "rates": {},
    }
    closed = seen | {"committed": 7, "samples": {"in_flight": 0, "used": 9, "dropped": {"run_ended": 5}}}
    with closing(Scalars(tmp_path)) as writer:
        for overview in (seen, seen, closed):
            writer.add_overview(overview)
    assert scalars(tmp_path) == {
        "samples/in_flight": [(7, 5), (7, 0)],
        "samples/used": [(7, 9)],
        "dropped/run_ended": [(7, 5)],
        "versions/committed": [(7, 0), (7, 7)],
    }


def test_the_latest_block_is_of_the_step_that_was_put_last():
    history = MetricsHistory()

    def after(*blocks):
        puts = tuple((rank, step, 1, 1, ms) for rank, step, ms in blocks)
        history.enter(EventBatch(1, 1, b"", {}, [], [], False, puts=puts))
        return panels.blocks(history.blocks)["latest"]

    assert after() is None
    assert after((0, 999, 9.0), (0, 1000, 2.0)) == [1000, 2.0, 0]
    assert after((1, 999, 9.0), (1, 1000, 1.0)) == [1000, 2.0, 0]
    assert after((0, 3, 20.0)) == after() == [3, 20.0, 0]
    assert after((1, 1000, 0.5)) == [1000, 0.5, 1]
