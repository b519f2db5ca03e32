"""The target's size: 32,768 ranks and 512 trainers, for hours. The metrics history is fed by hand."""

import threading
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace
from rich.console import Console

from headrace.core.monitoring.metrics import (
    MOST_PERIODS,
    GoneTrainer,
    Interval,
    MetricsHistory,
    Node,
    Period,
    StagerMetrics,
    TrainerMetrics,
)
from headrace.core.settings.config import parse_config
from headrace.core.settings.run import Run
from headrace.core.stored.records import Decision, Evaluated, EventBatch, Version
from headrace.transport.keepers import Replies
from headrace.watch import panels
from headrace.watch.diagnosis import out_of_touch
from headrace.watch.overview import Watcher, compose
from headrace.watch.server import Dashboard
from headrace.watch.terminal import render
from tests.watch.rig import command

RANKS, STEPS, VERSIONS, TRAINERS, GROUP = 32768, 2000, 100_000, 512, 16
WORST = (1234, 431.0, 20_000)  # step, milliseconds, rank
AMISS = {37: "silent", 200: "slow", 301: "catching_up", 302: "catching_up"}
GONE = range(400, 416)
BEGAN_S, HOURS = 1_800_000_000, 5
LAST_FAULT_S = 3600 * HOURS - 12  # when the trainers in GONE went
HOSTILE_NAME = "<img src=x onerror=alert(1)>\x1b[2J"


@pytest.fixture(scope="module")
def metrics_history():
    metrics_history, random = MetricsHistory(), Random(0)

    def page(puts=(), scores=()):
        metrics_history.enter(EventBatch(1, 1, b"", {}, [], [], False, scores=scores, puts=puts))

    for step in range(STEPS):
        ranks = range(step % 1024, RANKS, 1024)
        outage = [rank for rank in ranks if 8192 <= rank < 12288 and 800 <= step < 1100]
        page(
            [
                (r, step, 100, 0 if r in outage else random.randint(28, 38), random.gauss(110, 9))
                for r in ranks
            ]
        )
    page([(WORST[2], WORST[0], 100, 33, WORST[1])])
    for version in range(1, VERSIONS + 1):
        loss = 0.01 + 1 / (1 + version / 300)
        own = ("gradient norm", 3 * loss**0.5), ("flux error", 0.2 * loss), (HOSTILE_NAME, 1 + version * 1e-9)
        decision = Decision(version, loss=loss * random.uniform(0.5, 1.5), metrics=own * (not version % 50))
        metrics_history.enter(Version(decision, [], 0.0))
        if not version % 20:
            page(scores=[Evaluated(version, 64, loss + 0.004)])

    for second in range(0, 3600 * HOURS, 2):
        version, start_ms = (second + 2) * VERSIONS // (3600 * HOURS), 1000 * (BEGAN_S + second)
        trainers = TRAINERS - len(GONE) * (second >= LAST_FAULT_S) - 128 * (7200 <= second < 9900)
        computing_ms = round(trainers * random.gauss(1500, 40))
        period = Period(
            start_ms, start_ms + 2000, 2000, version, trainers,
            blocked_us=round(1000 * (WORST[1] if second == 11106 else random.gauss(125, 6))),
            offered=10**7, used=4 * computing_ms, versions=11,
            loss=(0.01 + 1 / (1 + version / 300)) * random.uniform(0.9, 1.1),
            spent_ms=[computing_ms, 1920 * trainers - computing_ms, 0, 0, 80 * trainers],
        )  # fmt: skip
        metrics_history.periods.add(period)

    current = metrics_history.current
    for n in range(TRAINERS):
        name = HOSTILE_NAME if n == 302 else f"trainer-{n}"
        trainer = TrainerMetrics(
            n, name, AMISS.get(n, "training"), VERSIONS, 3.0, 0.2, 0.5 if n == 200 else 1.0
        )
        computing = {37: 52, 200: 96, 301: 30, 302: 35}.get(
            n, random.randint(72, 79) - 14 * (n // GROUP == 9)
        )
        late = {37: 28, 301: 55, 302: 50}.get(n, 0)
        trainer.time_percent = bytes([computing, 96 - computing - late, 0, 0, 4])
        if n in GONE:
            current.gone[n] = GoneTrainer(trainer, f"gpu{n:04}", n // GROUP, -12.0)
        else:
            current.nodes[n] = Node(
                f"gpu{n:04}",
                n // GROUP,
                StagerMetrics([trainer], {}, random.uniform(0.5, 0.8), 1, 0, 70, 4096, 16384),
            )
    counts = {
        "offered": 300,
        "used": 100,
        "dropped/keep_rate": 200,
        "used_bytes": 6 * 10**12,
        "versions": 280,
    }
    current.lately = current.overall = Interval(60.0, counts, {"computing": 8.0, "exchanging": 2.0})
    current.sockets = {"keeper": (84, 91), "stager": (70, 78), "feeder": (35, 38)}
    return metrics_history


@pytest.fixture
def watcher(tmp_path, metrics_history):
    samples = {"offered": 9 * 10**10, "staged": 3 * 10**10, "used": 29 * 10**9, "held_out": 9 * 10**8}
    samples |= {"in_flight": 10**8, "unaccounted": 0, "dropped": {"keep_rate": 6 * 10**10}}
    status = {
        "live": True,
        "exact": False,
        "phase": "running",
        "keeper": 0,
        "ranks": RANKS,
        "samples": samples,
    }
    status |= {"version": VERSIONS, "committed": VERSIONS - 90, "loss": 0.013, "held_out_loss": 0.017}

    class Frozen(Watcher):
        def look(self):
            return compose(self.run, status | {"max_block_ms": WORST[1]}, metrics_history, 1.0)

    command("init", tmp_path)
    return Frozen(Run.open(tmp_path))


def test_the_metrics_history_stays_small_and_keeps_the_worst_block_and_the_outage(metrics_history, watcher):
    assert len(metrics_history.pack()) < 256 << 10
    assert MetricsHistory.recall([metrics_history.remember({})]) == metrics_history
    seen = watcher.look()
    assert list(WORST) in seen["blocks"]["points"]
    cover = seen["map"]
    dark = {
        (first, step)
        for (first, _), row in zip(cover["ranks"], cover["shares"], strict=True)
        for step, share in zip(cover["steps"], row, strict=True)
        if share == 0
    }
    assert dark == {(first, step) for first in range(8192, 12288, 1024) for step in range(800, 1088, 16)}


def test_old_periods_are_pooled_without_losing_anything_and_the_last_minute_stays_sharp(metrics_history):
    periods = metrics_history.periods.all
    assert len(periods) == MOST_PERIODS and sum(period.offered for period in periods) == 10**7 * 1800 * HOURS
    assert all(earlier.end_ms == later.start_ms for earlier, later in pairwise(periods))
    assert max(period.blocked_us for period in periods) == 1000 * WORST[1]
    assert {period.measured_ms for period in periods[-30:]} == {2000}
    assert max(period.measured_ms for period in periods) < 0.04 * 3_600_000 * HOURS


def test_versions_that_are_slower_than_a_period_give_a_steady_rate():
    made = [int(second % 3 == 2) for second in range(24)]
    slow = [
        Period(1000 * n, 1000 * n + 1000, 1000, n, 1, 0, 0, 30 * m, m, 1.0, []) for n, m in enumerate(made)
    ]
    assert {period["used_s"] for period in panels.periods(slow, step_s=1.0)} == {10}


def test_dragging_zooms_every_chart_and_outlasts_a_redraw(watcher, page):
    with Dashboard(watcher, 0) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.set_viewport_size({"width": 1440, "height": 1600})
        page.goto(server.url)
        page.wait_for_selector("#clock h2 >> text=(5 h)")
        ticks = "clockCharts.map(({ box }) => box.textContent.match(/\\d\\d:\\d\\d/g).join())"
        whole_run = page.evaluate(ticks)
        left, right, y = page.evaluate(
            "(b => [b.left + 46, b.right - 6, b.top + 40])($('#clock .chart').getBoundingClientRect())"
        )
        page.mouse.move(left + 0.4 * (right - left), y)
        page.mouse.down()
        page.evaluate("draw()")
        page.mouse.move(left + 0.6 * (right - left), y)
        page.mouse.up()
        page.wait_for_selector("#clock h2 >> text=(60 min)")
        page.evaluate("draw()")
        zoomed = page.evaluate(ticks)
        assert len(zoomed) == 8 and not set(zoomed) & set(whole_run)

        page.click("#clock button >> text=1 min")
        page.wait_for_selector("#clock h2 >> text=(60 s)")
        x, y = page.evaluate("(b => [b.right - 12, b.top + 40])(clockCharts[3].box.getBoundingClientRect())")
        page.mouse.move(x, y)
        assert f"at least {TRAINERS - len(GONE)} answering" in page.text_content("#tip")
        server.shutdown()


def test_512_trainers_fit_a_terminal(watcher):
    console = Console(width=80, record=True, markup=False)
    console.print(render(watcher.look(), 80))
    text = console.export_text()
    rows = [line[12:].rstrip() for line in text.splitlines() if line.strip() and set(line) <= set("●LCX ")]
    marks = "".join(rows).replace(" ", "")
    assert len(marks) == TRAINERS and len(rows) == 8 and len(text.splitlines()) < 50
    assert {n for n, mark in enumerate(marks) if mark != "●"} == {*AMISS, *GONE}
    assert "trainer-37 on gpu0037: silent for 3 s" in text


def test_a_name_cannot_steer_the_terminal(watcher):
    seen = watcher.look()
    seen["grid"] = [[cell for group in seen["grid"] for cell in group if cell["name"] == HOSTILE_NAME]]
    console = Console(width=80, record=True, markup=False)
    console.print(render(seen, 80))
    assert "alert(1)>?[2J" in console.export_text()


@pytest.mark.parametrize(("step_s", "seconds"), [(0.0, 6.0), (20.0, 25.0)])
def test_a_burst_or_two_of_long_steps_says_nothing_of_the_bottleneck(
    watcher, metrics_history, step_s, seconds
):
    lately = Interval(seconds, {"offered": 300, "used": 60}, {"computing": 8.0})
    current = replace(metrics_history.current, step_s=step_s, lately=lately)
    assert (
        compose(watcher.run, watcher.look(), replace(metrics_history, current=current), 1.0)["verdict"][
            "code"
        ]
        == "measuring"
    )


@pytest.mark.parametrize(("seconds", "code"), [(1.0, "measuring"), (10.0, "backlog")])
def test_a_new_keeper_does_not_miss_ranks_that_it_has_yet_to_hear_of(watcher, metrics_history, seconds, code):
    story = replace(metrics_history, current=replace(metrics_history.current, lately=Interval(seconds)))
    assert compose(watcher.run, watcher.look() | {"ranks": 0}, story, 1.0)["verdict"]["code"] == code


@pytest.mark.parametrize(
    ("alive", "age_s", "code"), [([1, 2], 3, "handover"), ([1, 2], 60, "no_keeper"), ([1], 3, "no_keeper")]
)
def test_a_change_of_keeper_is_no_alarm_unless_it_lasts_or_cannot_succeed(watcher, alive, age_s, code):
    config = parse_config(b'[run]\nkeepers = ["a:1", "b:1", "c:1"]', "run.toml")
    seen, run = watcher.look() | {"age_s": age_s, "error": None}, Run(watcher.run.directory, config, b"")
    assert out_of_touch(seen, Replies(None, alive), run)["code"] == code


@pytest.mark.parametrize(("width", "scheme"), [(1440, "light"), (1100, "dark"), (420, "light")])
def test_512_trainers_fit_the_page(tmp_path, watcher, page, width, scheme):
    with Dashboard(watcher, 0) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.set_viewport_size({"width": width, "height": 900})
        page.emulate_media(color_scheme=scheme)
        page.goto(server.url)
        page.wait_for_selector("#trainers .grid .cell")
        page.screenshot(path=tmp_path / "page.png", full_page=True)
        # Found and measured in one script: between two, a redraw could detach the cells.
        sizes = page.evaluate(
            "[...document.querySelectorAll('#trainers .grid .cell')].map(c => c.clientWidth)"
        )
        states = [
            page.locator(f"#trainers .grid .{state}").count() for state in ("late", "catching_up", "gone")
        ]
        assert (len(sizes), states) == (TRAINERS, [2, 2, len(GONE)]) and min(sizes) >= 10
        bars = page.evaluate("[...document.querySelectorAll('#phases .bars .bar')].map(b => b.offsetWidth)")
        assert len(bars) == TRAINERS and min(bars) >= 2
        assert "Computing least: trainer-301 (30%)" in page.text_content("#phases")
        assert page.evaluate("document.documentElement.scrollWidth") <= width
        page.hover("#trainers .grid .catching_up >> nth=1")
        assert HOSTILE_NAME in page.text_content("#tip") and not page.locator("img").count()
        server.shutdown()
