"""A feeder holds samples, and is away while the run closes and is resumed. Their fates stand (I19)."""

import pytest

from headrace.core.messages import FeederReports
from headrace.core.stored.records import Joined, Phase
from headrace.protocol.log.commit_log import CommitLog
from tests.protocol.script import KEEPERS, story

STAGERS, TRAINERS = ([f"{role}-{n}" for n in range(3)] for role in ("stager", "trainer"))


def fates(ledger):
    return {
        (*lot[:4], index): fate
        for lot in ledger.lots()
        for fate, indices in ledger.fates(lot)
        for index in indices.tolist()
    }


@pytest.mark.parametrize("away", ["paused", "dead"])
def test_what_the_closed_ledger_called_lost_is_never_trained_on(away):
    with story() as run:
        run.cut("sim-0", [f"node-{n}" for n in range(3)])
        run.wait(3.0)
        run.pause("feeder-0") if away == "paused" else run.kill("feeder-0")
        at_close = fates(run.close_and_audit().ledger)
        assert sum(fate.reason == "lost" and "sim-0" in fate.process for fate in at_close.values()) > 100

        run.kill(*KEEPERS, *STAGERS, *TRAINERS)
        run.site.network.cuts.clear()
        run.site.resuming, run.site.stopping = True, False
        for post in run.site.posts.values():
            post.retired = False
        run.start(*KEEPERS, *STAGERS, *TRAINERS)
        if away == "dead":
            run.start("feeder-0")  # before any leader can tell it of the close
        run.until("the run is open again", lambda: run.pointer.phase is Phase.RUNNING, 20)
        run.site.resuming, resumed_at = False, run.now
        run.wait(2.0)
        run.resume("feeder-0")
        run.until("new puts are staged", lambda: run.site.posts["rank-0"].program.staged_at > resumed_at, 20)
        run.train(5, within_s=20)
        now = fates(run.close_and_audit().ledger)
        assert {
            s: (fate, now[s]) for s, fate in at_close.items() if fate.state != "open" and now[s] != fate
        } == {}


def test_a_report_from_before_the_close_does_not_bring_its_feeder_back(monkeypatch):
    entries, append = [], CommitLog._append
    monkeypatch.setattr(CommitLog, "_append", lambda log, entry: (entries.append(entry), append(log, entry)))
    with story() as run:
        stale = run.next(FeederReports, to=run.leader).message
        run.kill("feeder-0")
        run.close_and_audit()
        run.kill(*KEEPERS, *STAGERS, *TRAINERS)
        run.site.resuming, run.site.stopping = True, False
        for post in run.site.posts.values():
            post.retired = False
        run.start(*KEEPERS, *STAGERS, *TRAINERS, "feeder-0")
        run.until("the run is open again", lambda: run.pointer.phase is Phase.RUNNING, 20)
        run.site.resuming = False
        link = run.next(FeederReports, to=run.leader).end
        entries.clear()
        link.receiver.on_message(link, stale, b"")  # as a relay that was paused would pass it on
        old = {report.feeder for report in stale.reports}
        assert old and not [each for each in entries if isinstance(each, Joined) and each.process in old]
