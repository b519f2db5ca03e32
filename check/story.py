"""The story of one seed: a start, faults, perhaps a close and a resume, a calm spell, and the end."""

import contextlib
import json
import shutil
import signal
import subprocess
import time
from collections.abc import Sequence

from check.cluster.attached import AttachedCluster
from check.cluster.cluster import HEADRACE, Cluster
from check.cluster.relaunch import rejoin
from check.cluster.roles import Role
from check.faults import deck, disks, grey, night, processes, saves, scripts
from check.judge.ledger import LOSSES
from check.mix import PLACES
from check.records import Event, now, until

# A drain may outlast its 100 s only while it trains on so many fresh samples in 5 s, and by so long after.
BRISK_SAMPLES, AFTER_DRAIN_S = 100, 15
BIAS_SAMPLES = 8000  # with fewer, chance alone can put the rarest kind off by as much as bias may


def recover(c: Cluster, after: str, seconds: float = 60) -> None:
    c.demand("R1", c.advances(seconds, by=3), f"no new versions for {seconds} s after {after}")


def _shows(c: Cluster, field: str, seconds: float) -> bool:
    return until(lambda: (c.seen.status.get(field) or 0) > 0, seconds)


def _await_all(c: Cluster, field: str, roles: Sequence[Role]) -> None:
    are_up = until(lambda: (c.seen.status.get(field) or 0) >= len(roles), 60)
    c.demand("R1", are_up, f"status lacks some of the {field} 60 s after the start")


def begin(c: Cluster) -> None:
    with c.down(c.ranks if c.mix["calm"] or c.mix["members"] else []):
        with c.down(c.roles):
            c.start()
        if c.mix["members"]:  # which may end before a feeder is up, and rightly lose their samples
            _await_all(c, "feeders", c.feeders)
        if c.mix["calm"]:
            _await_all(c, "trainers", c.trainers)
    recover(c, "the start", 90)
    _shows(c, "committed", 20)


def attach(c: Cluster) -> None:
    """Starts a new run in each free place. No fault strikes until they train."""
    free = sorted(set(PLACES[: c.mix["attached"]]) - {run.mix["place"] for run in c.runs})
    new = [AttachedCluster(c, place) for place in free]
    for run in new:
        run.start()
    left_s = {}
    for run in new:
        run.demand("R1", _shows(run, "live", 90), "no keeper leads after 90 s")
        run.record("attaching")
        deadline = now() + 90
        run.demand("R1", until(run.has_asked_for_samples, 90, 0.2), "it has not asked for samples in 90 s")
        left_s[run] = round(deadline - now())
    for run in new:
        recover(run, "it was attached", left_s[run])
        _shows(run, "committed", 20)
        run.record("attached")


def _end_attached(run: Cluster, detach: bool) -> None:
    """Without `detach`, it closes by itself, since its ranks have finished."""
    if detach:
        run.record("detaching")
        done = run.command("detach", run.run)
        run.expect("M4", not done.returncode, f"detach exited with {done.returncode}: {done.stdout[-300:]}")
    _await_close(run, None)
    run.record("closed")
    run.expect("R6", run.await_exits(run.roles, 40), "some of its processes still ran 40 s after the close")
    run.stop()
    run.accept_saves()


def _begin_ending(run: Cluster, stop: bool) -> None:
    run.ending = True
    run.record("ending", stop=stop)


def detach_and_attach(c: Cluster) -> None:
    for run in c.runs:
        recover(run, "the fault before")
    _begin_ending(leaving := c.random.choice(c.runs[1:]), stop=True)
    _end_attached(leaving, detach=True)
    attach(c)


def settle(c: Cluster) -> None:
    """Once faults have ended, every trainer contributes, and commits come."""
    c.expect("G9", c.in_step(45), "45 s after the last fault, some trainer has had nothing applied")
    c.expect("C4", c.commits(), f"no commit after version {c.seen.committed}, long after the last fault")
    if c.mix["followers"]:
        due = c.seen.version
        c.expect(
            "W3", until(lambda: c.followers.have(due), 90, 0.2), f"a follower never got to version {due}"
        )


def close(
    c: Cluster, stop: bool = False, fault: bool = False, end_ranks: bool = True, absent: Sequence[Role] = ()
) -> None:
    """Ends the run, perhaps with a fault in its closing, and waits for all but the `absent` to exit."""
    until(lambda: all(rank.life in c.seen.latest for rank in c.ranks), 10)
    c.search_disks("before the close")
    may_fail = c.mix["replay"] == "lossless" and not c.mix["calm"]  # a rank that fails ends no stream
    _begin_ending(c, stop := stop or c.mix["members"] > 6 or may_fail)
    for run in c.runs[1:]:
        _begin_ending(run, stop or fault)
    began, lives = now(), [trainer.life for trainer in c.trainers]
    if busy := c.mix["busy_end"] and not absent and c.in_step():
        scripts.busy_at_the_end(c)
    if end_ranks and not (stop and c.random.random() < 0.5):
        c.send(c.ranks, signal.SIGTERM)
    asking = _ask_to_stop(c) if stop else None
    if fault:
        _strike_in_closing(c)
    _await_close(c, asking)
    if busy and not stop and not fault:
        c.record("sheltered", promise="V11", began=began, lives=lives, why="busy at the end")
    c.closes += 1
    c.record("closed")
    for run in c.runs[1:]:
        _end_attached(run, detach=stop or fault)
    if end_ranks:
        c.send(c.ranks, signal.SIGTERM)
    roles = [role for role in c.roles if role not in absent and (end_ranks or role.kind != "rank")]
    with c.down(roles):
        c.await_exits(roles, 6 if fault and not busy else 40)
        left = [role.life for role in roles if role.process]
        c.expect("R6", fault or not left, f"{left} still ran 40 s after the close")
        with c.crashed(roles):
            for role in roles:
                role.due = None


def _ask_to_stop(c: Cluster) -> subprocess.Popen[bytes]:
    c.record("stop asked", patience_s=(patience_s := c.random.choice(c.mix["patiences_s"])))
    argv = [*HEADRACE, "stop", str(c.run), "--patience-s", str(patience_s), "--no-wait"]
    return subprocess.Popen(argv, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def _strike_in_closing(c: Cluster) -> None:
    def is_closing() -> bool:
        gone = not all(role.process for role in c.feeders + c.trainers)
        return gone or c.seen.status.get("phase") in ("closing", "closed")

    moment = c.random.choice(["draining", "closing", "closing", "last version", "save", "save"])
    if moment == "save":
        c.record("fault", name="in closing: save")
        return saves.kill_in_save(c)
    until(lambda: c.seen.status.get("phase") != "running", 30)
    if moment == "closing":
        until(is_closing, 40)
    elif moment == "last version":
        until(lambda: not c.advances(0.25, by=1), 40)
    c.record("fault", name=f"in closing: {moment}")
    processes.blow(c)


def _await_close(c: Cluster, asking: subprocess.Popen[bytes] | None) -> None:
    deadline = now() + 100
    while not (closed := until(lambda: c.seen.status.get("phase") == "closed", 5)):
        # With no stop, a drain lasts as long as its samples. No more are put, and each is fresh only once.
        if not asking and c.seen.fresh_between(now() - 5, now()) >= BRISK_SAMPLES:
            deadline = max(deadline, now() + AFTER_DRAIN_S)
        if now() >= deadline:
            break
        if asking and asking.poll():  # it found no keeper in charge
            asking = _ask_to_stop(c)
    c.demand("R5", closed, "the run has not closed 100 s after its end, and is not draining briskly")


def resume(c: Cluster, quickly: bool = False) -> None:
    """Closes the run and opens it again. A node may sleep through both."""
    recover(c, "the fault before")
    if c.random.random() > c.mix["sleeper"]:
        _reopen(c, quickly, [])
    else:
        node = c.random.choice([c.random.choice(c.trainers).node, c.random.choice(c.feeders).node])
        c.record("fault", name="through a close and a resume")
        with c.paused(c.on(node)) if c.random.random() < 0.5 else c.isolated([node]):
            _reopen(c, quickly, c.on(node))
            c.advances(c.random.choice([0, 8]))
    rejoin(c)
    recover(c, "a resume")
    attach(c)


def _reopen(c: Cluster, quickly: bool, absent: list[Role]) -> None:
    """With ranks that ran on, or with new ones. One of those may die before it meets a feeder."""
    chance = c.random.random
    run_on = bool(absent) or (chance() < 0.3 and not c.mix["members"])
    stop, fault = run_on or chance() < 0.5, not absent and chance() < (0.9 if quickly else 0.3)
    close(c, stop, fault, not run_on, absent)
    if spoils := not absent and chance() < c.mix["spoilt_saves"]:
        saves.damage(c)
    c.accept_saves()
    closed_at = {"since": now(), "version": c.seen.version}
    if not quickly or chance() < 0.3:
        c.read_claims(f"closed-{now():.0f}")
    c.record("resuming")
    if not absent:
        c.retune()
    if chance() < 0.25 and len(c.keepers) > 1:
        disks.spoil_disk(c, disks.bad_keeper(c))
    with c.lock:
        c.ending, c.seen.status = False, {}
        for keeper in c.random.choice([c.keepers, c.random.sample(c.keepers, 1)]):
            keeper.flags = [f"--resume={c.closes}"]  # it stays, and must open no later close
        for keeper in c.keepers:
            keeper.due = now()
    opened = until(lambda: c.seen.status.get("live") and c.seen.status.get("phase") == "running", 40)
    c.demand("R7", opened, "the run is not open 40 s after --resume")
    if c.mix["early_death"] and not run_on:
        c.ranks[1].job["die_after"], c.ranks[1].due = 2, now()
        until(lambda: "die_after" not in c.ranks[1].job and not c.ranks[1].process, 10)
    with saves.killed_in_load(c) if spoils else contextlib.nullcontext():
        for role in c.roles:
            if not role.process:
                role.due = now() + c.random.uniform(0, 1)
    if c.saved and not (fault or spoils or absent) and c.in_step(60) and c.advances(60, by=20):
        c.record("resumed in peace", **closed_at)


def close_and_resume(c: Cluster) -> None:
    resume(c, quickly=True)


def odds(chosen: list[str]) -> dict[deck.Fault, float]:
    """Of the faults and decks with these names, or else of all."""
    whole = {fault: n for each in deck.DECKS.values() for fault, n in each.items()} | {close_and_resume: 1}
    whole[detach_and_attach] = 15
    asked_for = [fault for each in deck.ON_REQUEST.values() for fault in each]
    named = {fault.__name__: {fault: 1.0} for fault in (*whole, *asked_for)} | deck.DECKS | deck.ON_REQUEST
    named["runs"] = named["runs"] | {detach_and_attach: whole[detach_and_attach]}
    if unknown := set(chosen) - set(named):
        raise ValueError(f"No fault is called {', '.join(unknown)}. There are: {', '.join(sorted(named))}.")
    return {fault: n for name in chosen for fault, n in named[name].items()} or whole


def strike(c: Cluster, fault: deck.Fault) -> None:
    c.record("fault", name=fault.__name__)
    fault(c)
    if "disk" in fault.__name__ or fault in deck.DECKS["disks"]:
        c.sync_disks()
    if c.random.random() < 0.75 or "disk" in fault.__name__:
        for run in c.runs:
            recover(run, fault.__name__)
        rejoin(c)
        time.sleep(c.random.uniform(0, 2))


def _interpose(c: Cluster, fault: deck.Fault) -> float:
    """Returns the time that it took. The seed's other faults are drawn as they would be without it."""
    began, draws = now(), c.random.getstate()
    strike(c, fault if deck.fits(c, fault) else night.notice)
    c.random.setstate(draws)
    return now() - began


def _faults(c: Cluster) -> None:
    mix = c.mix
    if not mix["faults"] and not mix["light"]:  # these need a calm spell, which few draws would find
        for target in (c.random.choice(["trainer", "training node"]), ""):
            c.record("fault", name="pause")
            processes.pause(c, target)
        for _ in range(2 * bool(mix["burst"])):
            strike(c, grey.new_leader_at_peak)
    if mix["debug"]:
        _interpose(c, scripts.at_a_breakpoint)
    disks.copy_disk(c)
    fitting = {fault: n for fault, n in odds(mix["faults"]).items() if deck.fits(c, fault)}
    end, resumed = now() + mix["seconds"], not mix["resume"]
    long_faults = list(odds([mix["long_fault"]])) if mix["long_fault"] and not mix["faults"] else []
    while now() < end:
        strike(c, c.random.choices(list(fitting), list(fitting.values()))[0])
        if long_faults and now() > end - mix["seconds"] * 2 / 3:
            end += _interpose(c, long_faults.pop())
        if not resumed and now() > end - mix["seconds"] / 2:
            resumed = True
            resume(c)
    for run in c.runs:
        recover(run, "the last fault")
    rejoin(c)


def _stranger(c: Cluster) -> None:
    """A copy of the settings with another secret learns nothing, and stops nothing."""
    c.command("init", place := c.root / "stranger").check_returncode()
    shutil.copy(c.run / "run.toml", place)
    for verb, *options in (["stop", "--no-wait"], ["export", "-o", str(c.root / "stolen.pt")]):
        c.expect(
            "Q10", c.command(verb, place, *options).returncode, f"headrace {verb} worked with another secret"
        )


def _no_good_copy(c: Cluster) -> None:
    for path in (path for keeper in c.keepers for path in (c.disk(keeper) / "checkpoint").iterdir()):
        path.write_bytes((content := path.read_bytes())[:-1] + bytes([content[-1] ^ 1]))
    for promise, verb, *options in (["C6", "export", "-o", str(c.root / "old.pt")], ["L2", "audit"]):
        failed = c.command(verb, c.run, *options).returncode
        c.expect(promise, failed, f"headrace {verb} exited with 0, with every copy of the checkpoint damaged")


def _await_losses(c: Cluster) -> None:
    """Whoever follows a run is given the losses of an earlier reading for a while."""

    def losses(status: Event) -> list[int | None]:
        return [status["samples"]["dropped"].get(reason, 0) for reason in LOSSES]

    lines = c.command("status", c.run, "--json", "--exact").stdout
    exact = losses(json.JSONDecoder().raw_decode(lines, lines.index("{"))[0])
    until(lambda: None in (shown := losses(c.seen.status)) or shown == exact, 60)


def play(c: Cluster) -> None:
    mix = c.mix
    begin(c)
    if mix["attached"] and not mix["members"]:  # so that some incarnation has ended before they come
        c.send([rank for rank in c.ranks if rank.life in c.seen.latest][:1], signal.SIGUSR1)
        time.sleep(6)
        rejoin(c)
    attach(c)
    if mix["calm"]:
        end = now() + (60 if mix["members"] else mix["seconds"] / 2)
        _stranger(c)
        until(lambda: mix["members"] and not any(map(c.has_successor, c.ranks)), end - now())
        if not mix["light"]:
            until(lambda: c.seen.fresh_between(0, now()) >= BIAS_SAMPLES, 300, 1)
    else:
        _faults(c)
    for run in c.runs:
        settle(run)
        _await_losses(run)
        run.record("settled")
    time.sleep(8 if mix["light"] else 4 + mix["step_s"])
    close(c, mix["stop"], mix["closing_fault"])
    c.read_claims("final")
    if mix["calm"]:
        _no_good_copy(c)
