"""An open range accounts for any put, so it needs a cause: something that kept records on their node."""

from check.judge.evidence import NEVER, Evidence
from check.judge.outages import AFTERMATH_S, LONGEST_FAULT_S, outages, rough_closings


def judge(ev: Evidence) -> None:
    if not ev.fates:
        return
    heard_of = {tuple(life[:2]) for life in ev.final["endings"]} | ev.first_steps.keys()
    doubted = {key[:2]: 0 for key, put in ev.puts.items() if key[:2] not in heard_of and ev.is_owed(put)}
    doubted |= {(rank, inc): step for rank, inc, step in ev.final["open"] if inc}
    causes, life_of = Causes(ev), {key[:2]: put["by"] for key, put in ev.puts.items()}
    recorded_at = {key[:2]: put["t"] for key, put in ev.puts.items() if key[2] < doubted.get(key[:2], 0)}
    for rank, inc in sorted(doubted):
        unnamed = [life for life, its in ev.rank_of.items() if its == rank]  # it may die in its first put
        lives = [life_of[rank, inc]] if (rank, inc) in life_of else unnamed
        ev.check(
            "D2",
            any(causes.may_lack_records(life, recorded_at.get((rank, inc), 0)) for life in lives),
            f"the records of {lives} are open, though its feeder was well and the run went on",
        )


class Causes:
    def __init__(self, ev: Evidence) -> None:
        self.ev = ev
        self.outages = [each for each in outages(ev) if each.kind in ("feeder", "node")]
        self.began_at = {e["life"]: e["t"] for e in ev.events["spawn"]}
        self.ended_at = {e["life"]: e["t"] for e in ev.events["exit"]}
        self.ended_at |= {e["by"]: e["t"] for e in ev.of("rank", "closed")}
        # A feeder that leaves a closed run with 0 has signed off, so it took no records with it.
        self.sign_offs = {
            e["t"]
            for e in ev.events["exit"]
            if not e["code"] and any(began <= e["t"] <= end for began, end in ev.closings)
        }
        self.staged = [  # the node, when the put was made, and when its record was durable
            (ev.node_of[e["by"]], put["t"], e["t"])
            for e in ev.events["staged"]
            if (put := ev.puts.get((ev.rank_of[e["by"]], *e["puts"][0])))
        ]

    def may_lack_records(self, life: str, since: float) -> bool:
        """`since` is the time of its last put before the range."""
        node, ended = self.ev.node_of[life], self.ended_at.get(life, NEVER)
        began = max(since, self.began_at[life])
        filed = self._filed_at(node, ended)
        struck = any(
            each.overlaps(began - AFTERMATH_S, ended if each.began in self.sign_offs else filed)
            for each in self.outages
            if each.node == node
        )
        ran_on = any(began - AFTERMATH_S < e["t"] < ended for e in self.ev.of("cluster", "closed"))
        return (
            struck or ran_on or any(start < filed and began < end for start, end in rough_closings(self.ev))
        )

    def _filed_at(self, node: str, ended: float) -> float:
        """When a life's last records had surely left, as those of a much later put there had."""
        if self.ev.mix["attached"]:  # any run may have staged it
            return ended + LONGEST_FAULT_S
        later = (t for its, put_at, t in self.staged if its == node and put_at > ended + AFTERMATH_S)
        return float(min(later, default=NEVER))
