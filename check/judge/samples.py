"""What trainers got, against what ranks put and were told. The trainers verify the bytes themselves."""

from collections import Counter

from check.clients.data import PAIRED, target_steps
from check.judge.evidence import NEVER, Evidence, Sample, fresh_of, salt_of
from check.records import Event

CRAMPED = {"deadline", "ring_full"}  # the reasons that only a rank can have


def judge(ev: Evidence) -> None:
    _receipts(ev)
    for batch in (*ev.gradients.values(), *ev.events["score"]):
        for *key, _, salt, member, chance in batch["samples"]:
            _delivered(ev, tuple(key), salt, member, chance)
    times = Counter(key for g in ev.applied if not ev.was_abandoned(g["base"] + 1) for key in fresh_of(g))
    for key, count in times.items():
        ev.check("F5", count == 1, "{} was fresh in {} applied gradients", key, count)
    for g in ev.applied:
        for key in (tuple(s[:5]) for s in g["samples"] if not s[5] and g["c"] in ev.tally):
            ev.check(
                "F6",
                ev.used.get(key, NEVER) <= g["base"] + (key in ev.from_saves),
                "{} was replayed at {}, and no earlier version that survives has it",
                key,
                g["base"],
            )
    kinds = Counter(key[3] for key in times)
    ev.checked.update(
        I1=kinds["rows"] + kinds["probes"], I2=kinds["mesh"], I4=kinds["parts"], I5=len(ev.gradients)
    )
    ev.checked.update(B2=len(ev.puts), B4=len(ev.puts), K1=sum(e["native"] for e in ev.of("rank", "start")))


def _receipts(ev: Evidence) -> None:
    salts = {(put["rank"], put["inc"], put["salt"]) for put in ev.events["put"]}
    one_to_one = len(salts) == len({s[:2] for s in salts}) == len({s[2] for s in salts})
    ev.check("F10", one_to_one, "lives and incarnations do not go one to one")
    for put in ev.events["put"]:
        listed = sorted(put["kept"] + [i for indices in put["dropped"].values() for i in indices])
        counted = {reason: len(indices) for reason, indices in put["dropped"].items()}
        true = put["says"] == [put["step"], put["first"], put["n"], len(put["kept"]), counted]
        true &= listed == list(range(put["n"])) and put["rank"] == ev.rank_of[put["by"]]
        ev.check("D1", true, "a wrong receipt: {}", put)
        if put["kind"] in (*PAIRED, "ghosted", "whole"):
            ev.check(
                "D10",
                not (put["kept"] and CRAMPED & set(counted)),
                "part of a whole array was copied: {}",
                put,
            )


def _delivered(ev: Evidence, key: Sample, salt: int, member: int, chance: float) -> None:
    put = ev.put_of.get(key)
    real = salt_of(put) == salt if put else any(salt_of(e) == salt for e in perhaps_put(ev, key))
    ev.check("I1", real, "nobody put {} with these bytes", key)
    ev.check("D4", key not in ev.dropped_by_rank, "{} was dropped by its receipt, and reached a trainer", key)
    certain = ev.mix["calm"] and ev.mix["light"]
    ev.check("Q6", chance == 1 if certain else 0 < chance <= 1, "{} has the chance {}", key, chance)
    if ev.mix["members"]:
        ev.check("E1", member == key[0] // 2, "{} is said to be of member {}", key, member)
    if put and key[3] in PAIRED:
        for step, target in zip(target_steps(key[2], ev.mix["targets"]), ev.targets_of(put), strict=True):
            there = target or any(
                (salt_of(e), e["step"], e["kind"]) == (salt, step, key[3]) for e in ev.unfinished
            )
            ev.check("I3", there, "a trainer was given {}, whose target at {} was never put", key, step)


def perhaps_put(ev: Evidence, key: Sample) -> list[Event]:
    rank, _, step, kind, index = key
    return [
        e
        for e in ev.unfinished
        if (e["rank"], e["step"], e["kind"]) == (rank, step, kind) and 0 <= index - e["first"] < e["n"]
    ]
