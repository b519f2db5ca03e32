"""A run goes on without one of its three keepers, and `status` says so."""

from unittest.mock import patch

import pytest

from headrace.core.host import Receiver
from headrace.core.messages import Answer, Ask
from headrace.core.monitoring.metrics import MetricsHistory
from headrace.core.settings.run import Run
from headrace.core.stored.redundancy import count_copies
from headrace.watch.overview import compose
from headrace.watch.prometheus import exposition
from tests.protocol.script import KEEPERS, story

pytestmark = pytest.mark.long


def look(run, directory):
    question = Ask(metrics_history=True, check_keepers=True)
    run.site.client._process.dial(f"{run.leader}:7400", Receiver()).send(question)
    answer = run.next(Answer, lambda answer: answer.metrics_history).message
    history = MetricsHistory.unpack(answer.metrics_history)
    return compose(
        Run(directory, run.site.scenario.config, b""), answer.status | {"live": True}, history, 1.0
    )


def complaints(seen):
    return [each["sentence"] for each in seen["verdict"]["incidents"] if each["code"] == "keepers"]


@pytest.mark.parametrize(
    ("fault", "state"),
    [
        ("kill", "silent"),
        ("pause", "silent"),
        ("cut", "silent"),
        ("full", "disk_full"),
        ("hung", "disk_hung"),
    ],
)
def test_a_lost_standby_is_an_incident_until_it_is_back(tmp_path, fault, state):
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        run.wait(5.5)
        assert not complaints(look(run, tmp_path))
        index = (run.pointer.keeper + 1) % 3
        name, platter = KEEPERS[index], run.site.platters[index]
        if fault == "cut":
            run.cut(name, [each for each in KEEPERS if each != name])
        elif fault == "full":
            platter.full += 1
        elif fault == "hung":
            platter.slow.append(30.0)
        else:
            getattr(run, fault)(name)
        run.wait(20)
        seen = look(run, tmp_path)
        assert [each["state"] for each in seen["keepers"]] == [
            state if n == index else "ok" for n in range(3)
        ]
        (complaint,) = complaints(seen)
        assert f"keeper {index}" in complaint and "on 2 keepers" in complaint
        assert seen["verdict"]["level"] == "warning"
        assert f'headrace_keepers{{state="{state}"}} 1.0' in exposition(seen).decode()
        assert 'headrace_commit_copies{count="kept"} 2.0' in exposition(seen).decode()

        platter.full, platter.slow[:] = 0, []
        run.site.network.cuts.clear()
        run.site.network.retry(within_s=0.0)
        if fault in ("kill", "pause"):
            (run.start if fault == "kill" else run.resume)(name)
        run.wait(100 if fault == "hung" else 10)
        assert not complaints(look(run, tmp_path))


def test_a_pause_of_two_seconds_is_none(tmp_path):
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        run.pause(KEEPERS[(run.pointer.keeper + 1) % 3])
        run.wait(2)
        assert not complaints(look(run, tmp_path))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_a_keeper_that_was_lost_a_moment_ago_is_not_ok_and_its_copy_does_not_count(tmp_path, fault):
    with story(homes=(0,), checkpoint_every_s=100.0) as run:
        run.wait(2)
        seen = look(run, tmp_path)
        assert [each["state"] for each in seen["keepers"]] == ["ok"] * 3 and seen["copies"]["kept"] == 3
        getattr(run, fault)(KEEPERS[index := (run.pointer.keeper + 1) % 3])
        seen = look(run, tmp_path)
        assert [each["state"] == "ok" for each in seen["keepers"]] == [n != index for n in range(3)]
        assert seen["keepers"][index]["state"] == "unknown" and seen["copies"]["kept"] == 2


def test_a_keeper_whose_etcd_does_not_answer_is_never_ok(tmp_path):
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        index = (run.pointer.keeper + 1) % 3
        with patch.object(
            run.site.posts[KEEPERS[index]].program._check, "_read_own", lambda done: done(False)
        ):
            assert look(run, tmp_path)["keepers"][index]["state"] == "unknown"
            run.wait(5)
            assert look(run, tmp_path)["keepers"][index]["state"] == "etcd_down"
        run.wait(2)
        assert look(run, tmp_path)["keepers"][index]["state"] == "ok"


def test_a_keeper_that_lacks_an_old_segment_is_never_ok(tmp_path):
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        run.wait(2)
        index = (run.pointer.keeper + 1) % 3
        ledger = run.site.posts[KEEPERS[index]].program._ledger
        ledger._good.discard(run.pointer.segment.number - 2)
        assert look(run, tmp_path)["keepers"][index]["state"] != "ok"


def test_a_keeper_that_notes_nothing_is_behind(tmp_path):
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        index = (run.pointer.keeper + 1) % 3
        with patch.object(run.site.posts[KEEPERS[index]].program._peers.machine, "_note", list):
            run.wait(20)
            assert look(run, tmp_path)["keepers"][index]["state"] == "behind"


@pytest.mark.parametrize("dead", [0, 1])
def test_the_close_records_the_copies_of_the_last_commit(dead):
    with story(homes=(0,)) as run:
        run.kill(*[KEEPERS[(run.pointer.keeper + 1) % 3]] * dead)
        run.wait(5)
        run.stop()
        run.until("it has closed", lambda: run.pointer.attendance, 60)
        assert count_copies(run.pointer.copies, run.committed)["kept"] == 3 - dead
