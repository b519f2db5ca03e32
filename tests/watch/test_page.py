"""The page in headless Chromium. Screenshots are left in the test's directory."""

import os
import signal

import headrace
from tests.system.rig import until
from tests.watch.rig import dashboard, finish, launch

SETTINGS = {"staging": {"unseen_mb": 0.25}, "training": {"held_out_share": 0.2, "evaluate_every": 5}}


def cell(name, state):
    return f'#trainers .cell.{state}[data-name="{name}"]'


def test_the_page_follows_a_run_through_a_pause_a_kill_its_end_and_the_loss_of_its_server(tmp_path, page):
    with (
        launch(tmp_path, SETTINGS, trainers=4, ranks=2, compute_s=0.03) as run,
        dashboard(run.directory) as (server, url),
    ):
        page.goto(url)
        for shown in ("#verdict.ok", "#stages .limit", "#freshness.live", "#blocks rect", "#map rect"):
            page.wait_for_selector(shown)
        page.wait_for_function("document.querySelectorAll('#loss circle').length === 2")
        assert page.eval_on_selector_all("main > section", "all => all.map(each => each.id)") == [
            *("blocks", "ledger", "loss", "trainers", "map", "plumbing", "clock", "phases")
        ]
        assert "500 ms limit" in page.text_content("#blocks")

        page.wait_for_selector('#clock figure.own[data-name="mean input"] polyline', state="attached")

        (hold := tmp_path / "hold-trainer-2").touch()  # or its stager might have no sample to lose
        until(hold.with_suffix(".held").exists)
        os.kill(run.pid("trainer-1"), signal.SIGSTOP)
        run.hold("stager-2")
        os.kill(run.pid("stager-2"), signal.SIGKILL)
        until(lambda: "stager-2" in run.exit_codes())
        hold.unlink()
        page.wait_for_selector(cell("trainer-1", "late"))
        page.wait_for_selector(cell("trainer-2", "gone"))
        page.wait_for_selector('#phases .bar[data-name="trainer-1"][data-tip*="late or behind"]')
        page.wait_for_selector('#phases .bar[data-name="trainer-0"][data-tip*="% computing"]')
        page.wait_for_selector("#verdict.warning")
        page.wait_for_selector("#ledger >> text=dropped: lost")
        page.screenshot(path=tmp_path / "degraded.png", full_page=True)
        said = page.text_content("#verdict")
        assert "Degraded" in said and "trainer-1 (silent" in said and "1 stager lost: stager-2" in said

        (drag := tmp_path / "drag-trainer-1").touch()  # or it would have caught up before anyone looked
        os.kill(run.pid("trainer-1"), signal.SIGCONT)
        page.wait_for_selector(cell("trainer-1", "catching_up"))
        drag.unlink()
        run.release("stager-2")
        page.wait_for_selector(cell("trainer-1", "training"))
        page.wait_for_selector(cell("trainer-2", "training"))
        assert page.locator("#trainers .grid .cell").count() == 4

        os.kill(run.pid("keeper-0"), signal.SIGSTOP)
        page.wait_for_selector("body.stale:not(.cut-off) #verdict.critical >> text=Out of touch")
        assert page.text_content("#freshness").startswith("Stale") and page.locator("#map rect").count()
        os.kill(run.pid("keeper-0"), signal.SIGCONT)
        page.wait_for_selector("#freshness.live")

        live = run.status()["samples"]["dropped"]
        finish(run)
        page.wait_for_selector("#freshness >> text=Finished")
        page.screenshot(path=tmp_path / "finished.png")
        totals = headrace.Ledger.open(run.directory).totals()
        assert live["lost"] == totals["dropped"]["lost"]
        for row, count in (("used", totals["used"]), ("dropped: lost", totals["dropped"]["lost"])):
            assert f"{count:,}" in page.locator("#ledger tr", has_text=row).first.text_content()

        # The periods outlast the run, and show the faults. They end at the last measurement.
        periods = headrace.overview(run.directory)["periods"]
        assert {2, 4} <= {period["trainers"] for period in periods}
        used = sum(period["used_s"] * (period["end"] - period["start"]) for period in periods)
        assert 0.8 * totals["used"] < used < 1.2 * totals["used"]

        server.send_signal(signal.SIGSTOP)
        page.wait_for_selector("body.stale >> text=No answer from the dashboard")
        server.send_signal(signal.SIGCONT)
        page.wait_for_selector("#freshness >> text=Finished")
