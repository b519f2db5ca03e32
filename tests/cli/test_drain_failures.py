"""In a drain, a launcher counts only those starts of a trainer that achieved nothing."""

from contextlib import closing

import pytest

from headrace.core.stored.records import Phase
from headrace.launch.drain_failures import DEATHS_FOR_A_VERDICT, DrainFailures
from headrace.launch.supervisor import STRIKES, Child, Supervisor
from tests.system.rig import until


def status(version, used=100, dropped=0):
    return {"version": version, "samples": {"used": used, "dropped": {"fatal_put": dropped, "lost": None}}}


def test_versions_count_only_while_samples_get_their_fates():
    failures, counts = DrainFailures(), []
    for version in range(1, 31):
        failures.note(status(version))
        counts.append(failures.in_vain)
    assert counts[: DEATHS_FOR_A_VERDICT + 3] == [0] * (DEATHS_FOR_A_VERDICT + 1) + [1, 2]
    failures.note(status(30, dropped=8))
    assert failures.in_vain == 0


@pytest.mark.parametrize(
    ("joins", "makes_versions", "starts"),
    [(False, True, STRIKES), (True, False, 1 + STRIKES), (True, True, 1 + DEATHS_FOR_A_VERDICT + STRIKES)],
)
def test_a_drain_gives_a_trainer_up_in_the_end(tmp_path, monkeypatch, joins, makes_versions, starts):
    monkeypatch.setattr("headrace.launch.supervisor.LONGEST_PAUSE_S", 0.0)
    script = 'echo $$ > "$HEADRACE_JOINED_FILE"; ' * joins + "kill -9 $$"
    child = Child("trainer-0", ["/bin/sh", "-c", script], {"HEADRACE_NAME": "trainer-0"}, tmp_path / "t.log")
    supervisor = Supervisor(lambda: Phase.DRAINING, lambda: status(child.starts if makes_versions else 1))
    with closing(supervisor):
        supervisor.add(child)
        until(lambda: child.done)
    assert child.starts == starts and child.is_hopeless and "killed by signal 9" in child.failure()
