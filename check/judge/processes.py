"""What the processes themselves found wrong, why each exited, and how large they grew."""

import signal

from check.judge.evidence import NEVER, Evidence, process_of
from check.judge.replaying import is_true_failure
from check.records import Event

MEMORY_MB, TRAINER_MEMORY_MB = 400, 900  # most of a trainer's is PyTorch
RECONNECTS_S = 5  # after a cut has been mended, since TCP has backed off
REFUSED = 2  # the exit status of a command that says in a sentence why it cannot go on
INCOMPLETE = 3  # that of a keeper whose own copy of a closed run is not whole
RAISED_FOR = {"tampered": "changed outside trainer.step", "glitched": "is not reproducible"}


def judge(ev: Evidence) -> None:
    ev.checked.update(e["promise"] for e in ev.events["kept"])
    for e in ev.events["wrong"]:
        ev.check(e["promise"], False, f"{e['by']}: {e['what']}")
    for e in ev.of("cluster", "exit"):  # those of ranks and feeders are the first run's to judge
        _exit(ev, e)
    # The interpreter may take its time to exit, but `close` may not, unless another fault holds it up.
    for e in ev.events["slow to leave"]:
        last = [events for life, events in ev.lives.items() if process_of(life) == e["life"]][-1:]
        closed = all(any(x["e"] == "closed" and x["t"] < e["t"] for x in events) for events in last)
        held_up = any(e["began"] < blow["t"] < e["t"] for blow in ev.blows)
        ev.check("C12", closed or held_up, f"{e['life']} had not closed 15 s after it was told to leave")
    for e in ev.events["no status"]:
        unreadable = any(
            off["began"] < e["t"] and e["asked"] < off["t"] for off in ev.events["disks were off"]
        )
        ev.check("L1", e["ours"] or unreadable, f"status raised {e['what']}")
    _sizes(ev)


def _exit(ev: Evidence, e: Event) -> None:
    life, code = e["life"], e["code"]
    own = [x for name, events in ev.lives.items() if process_of(name) == life for x in events]
    did = {x["e"] for x in own}
    error = next((x for x in own if x["e"] == "raised"), None)
    ending = _is_ending(ev, life, error["t"] if error else e["t"])  # a trainer takes a while to exit
    refusing = any(x["began"] < e["t"] < x["t"] for x in ev.events["may refuse"])
    is_replaced = any(life in x["lives"] for x in ev.events["retrained"])
    kills = (x["began"] for x in ev.events["signal"] if life in x["lives"] and x["signal"] == "SIGKILL")
    # Once a trainer has been killed, its teammates must fail, in one way or another.
    if error and not (ev.mix.get("team") and any(began <= error["t"] for began in kills)):
        excused = error["ours"] and (
            any(deed in did and words in error["what"] for deed, words in RAISED_FOR.items())
            or (is_replaced and "replaced by `headrace retrain`" in error["what"])
            or (ending and "closed" in error["what"])
            or (refusing and "keeper" in error["what"])
        )
    else:
        excused = e["struck"] or "dying" in did or code in (-signal.SIGUSR1, -signal.SIGUSR2)
        excused = excused or (refusing and code == REFUSED and "keeper" in str(e["last"]).lower())
        excused = excused or (ending and code == INCOMPLETE and _missed_the_close(ev, e))
        excused = excused or (code == REFUSED and is_true_failure(ev, e))
    ev.check(
        "R6" if ending else "R4",
        not code or excused,
        f"{life} exited with {code}: {error['what'] if error else e['last']}",
    )
    if not code and not life.startswith("rank") and not (e["struck"] and life.startswith("trainer")):
        ev.check("R6", ending, f"{life} exited with 0 although the run had not been ended")


def _missed_the_close(ev: Evidence, exit: Event) -> bool:
    """Whether this keeper's node was still struck in the last moments before the other keepers left."""
    began = max(began for began, _ in ev.closings if began <= exit["t"])
    left = [
        e["t"] for e in ev.events["exit"] if e["life"].startswith("keeper") and began < e["t"] < exit["t"]
    ]
    since = max(left, default=NEVER) - RECONNECTS_S
    struck = (min(e.get("sides", [e["nodes"]]), key=len) for e in ev.blows if since < e["t"] < exit["t"])
    return any(exit["node"] in nodes for nodes in struck)


def _is_ending(ev: Evidence, life: str, moment: float) -> bool:
    """One that slept through a close may learn of it until the run is open again."""
    born = next((e["t"] for e in ev.events["spawn"] if e["life"] == life), moment)
    for began, resumed in ev.closings:
        running = (e["t"] for e in ev.events["status"] if e["live"] and e["phase"] == "running")
        opened = next((t for t in running if t > resumed), resumed)
        if began <= moment <= (opened if born < resumed else resumed):
            return True
    return False


def _sizes(ev: Evidence) -> None:
    peaks: dict[str, list[int]] = {}
    for e in ev.events["gauges"]:
        for name, reading in e["gauges"].items():
            peaks[name] = list(map(max, peaks.get(name, reading), reading))
    nodes = ev.mix["stagers"] + ev.mix["feeders"] + min(3, ev.mix["keepers"])
    for name, (sockets, memory_mb) in peaks.items():
        ev.check("Q4", sockets <= 32 + 16 * nodes**0.5, f"{name} had {sockets} sockets")
        most_mb = TRAINER_MEMORY_MB if name.startswith("trainer") else MEMORY_MB
        ev.check("Q3", memory_mb <= most_mb, f"{name} grew to {memory_mb} MB")
    ev.figures["sockets"] = max(sockets for sockets, _ in peaks.values())
    ev.figures["memory_mb"] = max(mb for name, (_, mb) in peaks.items() if not name.startswith("trainer"))
