"""Joins what the ranks put, what the trainers were served and what the ledger says."""

from collections import Counter, defaultdict


def join(run):
    """The ranks' puts, each with its `fates` by the ledger and its trainers' fresh uses; and what disagrees."""
    ledger, puts, wrong = run.ledger(), run.notes("rank"), Counter()
    undone = {each.version for each in ledger.versions() if not each.survives}
    uses = defaultdict(dict)
    for batch in run.notes("trainer"):
        for kind, rank, life, step, index, is_fresh, chance, nbytes in batch["samples"]:
            if is_fresh and batch["applied"] and batch["version"] not in undone:
                wrong["used twice"] += index in uses[rank, life, step, kind]
                uses[rank, life, step, kind][index] = {"chance": chance, "at": batch["at"], "bytes": nbytes}
    for put in puts:
        lot, span = (
            (put["rank"], put["life"], put["step"], put["kind"]),
            range(put["first"], put["first"] + put["offered"]),
        )
        put["uses"], put["fates"] = [use for index, use in uses[lot].items() if index in span], Counter()
        for fate, indices in ledger.fates((*lot, span.stop)):
            indices = indices[indices >= span.start].tolist()
            put["fates"][fate.reason or fate.state] += len(indices)
            served = sum(index in uses[lot] for index in indices)
            wrong["used, and never served" if fate.state == "used" else "served, and not used"] += (
                len(indices) - served if fate.state == "used" else served
            )
        wrong["a receipt's drop has another fate"] += any(
            put["fates"][why] < n for why, n in put["dropped"].items()
        )
        wrong.update({state: put["fates"][state] for state in ("unaccounted", "in_flight")})
    wrong["audit"] = len(ledger.audit())
    return puts, dict(+wrong)


def shares(puts, key):
    """For each group: the share that was used, the sum of 1 / chance over what was offered, and the fates."""
    groups = defaultdict(list)
    for put in puts:
        groups[key(put)].append(put)
    rows = {}
    for name, own in sorted(groups.items()):
        offered, fates = (
            max(1, sum(put["offered"] for put in own)),
            sum((put["fates"] for put in own), Counter()),
        )
        estimate = sum(1 / use["chance"] for put in own for use in put["uses"])
        rows[name] = round(fates["used"] / offered, 3), round(estimate / offered, 2), dict(fates)
    return rows
