"""A team fails, pauses and leaves as one, and what it has trained is still plain PyTorch's."""

import os
import signal
import sys
from pathlib import Path

import headrace
from tests.team import habits, loop
from tests.team.mixes import HIDDEN, Mix
from tests.team.rig import Rig


def local_links_of(pid):
    """The inodes of its Unix sockets."""
    unix = {f"socket:[{line.split()[6]}]" for line in Path("/proc/net/unix").read_text().splitlines()[1:]}
    return unix & {os.path.basename(os.path.realpath(fd)) for fd in Path(f"/proc/{pid}/fd").iterdir()}


def test_a_pause_holds_up_no_other_team_and_an_orphan_keeps_its_slot(tmp_path):
    rig = Rig(tmp_path, Mix(hidden=100 * HIDDEN))
    with rig.running() as run:
        paused, other = rig.start("fsdp2"), rig.start("fsdp2")
        captain, mate = paused.processes
        for team in other, paused:
            team.trains(3)
        paused.suffers("STOP-in-backward", 1)
        other.trains(5)
        os.kill(mate.pid, signal.SIGCONT)
        paused.trains(3)

        paused.suffers("STOP-in-backward", 1)
        links = local_links_of(run.pid("stager-0"))
        captain.kill()
        captain.join()
        other.trains(5)
        assert links <= local_links_of(run.pid("stager-0"))
        os.kill(mate.pid, signal.SIGCONT)  # its hooks now write on
        assert all(paused.ends())
        rig.until(lambda: links - local_links_of(run.pid("stager-0")))
        other.trains(3)
        rig.finish(other)
    rig.check_against_plain_pytorch()


def test_a_team_that_sends_and_receives_goes_on_through_its_stagers_death(tmp_path):
    rig = Rig(tmp_path, Mix(hidden=200 * HIDDEN), checkpoint_every_s=0.5)  # which is saved on threads
    with rig.running() as run:
        (team := rig.start("fsdp3", habits.swaps_halos)).trains(4)
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        team.trains(4)
        rig.finish(team)
    rig.check_against_plain_pytorch()


def test_one_trainer_that_leaves_has_its_whole_team_commit_and_leave(tmp_path):
    rig = Rig(tmp_path, Mix(), checkpoint_every_s=1000)
    with rig.running():
        for way, number, codes in (
            ("break", 1, [0, 0]),
            ("TERM-in-backward", 0, [0, 0]),
            ("INT-in-backward", 1, [1, 7]),
        ):
            (team := rig.start("fsdp2", habits.ends_by_itself)).trains(3)
            team.suffers(way, number)
            assert team.ends() == codes, team.logs()
            assert headrace.Ledger.open(rig.directory).committed >= max(rig.applied(team.name))
        rig.finish(rig.start("fsdp2"))
    assert all(version.survives for version in headrace.Ledger.open(rig.directory).versions())
    rig.check_against_plain_pytorch()


def test_no_trainer_waits_for_ever_for_a_teammate_that_has_gone_another_way(tmp_path):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        for way, sentence in (
            ("raise", "ZeroDivisionError"),
            ("skip", "left out a forward"),
            ("flip", "memory is faulty"),
        ):
            (team := rig.start("fsdp2", habits.ends_by_itself)).trains(2)
            team.suffers(way, 1)
            assert team.ends() == [1, 1] and sentence in team.logs()[1]
            assert way != "raise" or "Trainer 1 of this team has failed" in team.logs()[0]
            assert way == "flip" or headrace.Ledger.open(rig.directory).committed >= max(
                rig.applied(team.name)
            )
        (team := rig.start("fsdp2", habits.ends_by_itself)).suffers("hang", 0)
        team.processes[1].kill()
        assert team.ends() == [1, -9] and "A teammate has ended" in team.logs()[0]
        rig.finish(rig.start("fsdp2"))
    rig.check_against_plain_pytorch()


def suffers_in_evaluate(script):
    script.model.module.register_forward_pre_hook(
        lambda module, _: None if module.training else script.strike("evaluate")
    )
    loop.train(script)


def test_a_plain_stop_waits_for_the_only_team_to_end_its_evaluation(tmp_path):
    rig = Rig(tmp_path, Mix(), checkpoint_every_s=1000)
    with rig.running() as run:
        (team := rig.start("ddp2", suffers_in_evaluate)).trains(2)
        team.suffers("STOP-in-evaluate", 1)
        rig.stop()
        rig.until(lambda: run.closed or "is not answering" in (run.status().get("waiting_for") or ""))
        os.kill(team.processes[1].pid, signal.SIGCONT)
        rig.await_end(team)
    ledger = headrace.Ledger.open(rig.directory)
    assert all(version.survives for version in ledger.versions())
    assert ledger.committed == max(rig.applied(team.name))
    rig.check_against_plain_pytorch()


def test_a_launcher_restarts_and_retrains_a_team_as_one_and_torchrun_resumes_it(tmp_path):
    rig = Rig(tmp_path, Mix())
    script = ["-m", "tests.team.loop", tmp_path]

    def pids():
        return {row["pid"] for row in rig.notes() if "pid" in row}

    with rig.running(training=[sys.executable, *script, "fsdp2"], team=2):
        rig.trains("trainer-0", 3)
        first = pids()
        os.kill(max(first), signal.SIGKILL)
        rig.until(lambda: len(pids()) == 4)
        assert not any(os.path.exists(f"/proc/{pid}") for pid in first)
        headrace.retrain(rig.directory, training=[sys.executable, *script, "ddp2"])
        rig.trains("trainer-0", 3)
        rig.finish()
    torchrun = ["-m", "torch.distributed.run", "--rdzv-backend=c10d", "--rdzv-endpoint=127.0.0.1:0"]
    with rig.running(
        training=[sys.executable, *torchrun, "--local-addr=127.0.0.1", "--nproc-per-node=2", *script, "tp2"]
    ):
        rig.trains("trainer-0", 3)
        rig.finish()
    rig.check_against_plain_pytorch()
