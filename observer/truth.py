"""Which contributions are in each version, which versions survive, and so which samples were used.

Contributions come from the witness coordinates. The ledger is consulted for two things, both verified
elsewhere: where a restore leads (P4 holds that against the hashes), and who is in a version that every
trainer died too soon to record (P5 holds that against the offers).
"""

from collections import defaultdict
from dataclasses import dataclass, field

from observer import witness
from observer.claims import Claims
from observer.history import History
from observer.records import Offered, Sample
from observer.witness import Key

THOROUGH_SEARCHES = (
    20  # each tries every contribution of the run; a broken run need not be searched to its end
)


@dataclass
class Truth:
    # By version, a solution for each distinct period of the gradient; None where nothing explains it.
    solutions: dict[int, list[dict[Key, float] | None]] = field(default_factory=dict)
    members: dict[int, set[Key]] = field(default_factory=dict)
    claimed: dict[int, list[tuple[Key | None, int]]] = field(default_factory=dict)  # with the sample count
    unrecorded: set[Key] = field(default_factory=set)  # steps beyond the end of a truncated record
    surviving: set[int] = field(default_factory=set)
    trained: dict[Sample, set[int]] = field(default_factory=lambda: defaultdict(set))  # in any version

    @classmethod
    def work_out(cls, history: History, claims: Claims) -> "Truth":
        truth = cls()
        truth._name_claims(history, claims)
        truth._solve(history)
        truth._trace(history, claims)
        for version, members in truth.members.items():
            for key in members & history.offers.keys():
                offered = history.offers[key].offered
                for sample in offered.fresh + offered.replayed:
                    truth.trained[sample].add(version)
        return truth

    def used_in(self, sample: Sample) -> set[int]:
        return self.trained.get(sample, set()) & self.surviving

    def _name_claims(self, history: History, claims: Claims) -> None:
        owners = {offer.offered.trainer: offer.process for offer in history.offers.values()}
        owners |= {o.outcome.trainer: o.process for o in history.offers.values() if o.outcome}
        last = {p.started.token: len(p.of(Offered)) for p in history.processes if p.truncated}
        for version in claims.versions:
            named = self.claimed[version.version] = []
            for trainer, number, samples in version.contributions:
                key = (owners[trainer].started.token, number) if trainer in owners else None
                named.append((key, samples))
                if key and number > last.get(key[0], number):
                    self.unrecorded.add(key)

    def _solve(self, history: History) -> None:
        on_base = defaultdict(list)
        for key, offer in history.offers.items():
            on_base[offer.offered.base].append(key)
        searches = 0
        for version, moves in sorted(history.updates.items()):
            claimed = {key for key, _ in self.claimed.get(version, []) if key}
            likely = on_base[version - 1] + sorted(claimed & self.unrecorded)
            if len(likely) > witness.MOST_UNKNOWNS:
                # Cut-off trainers offer again and again on one base. Any of those in the sum would leave
                # the claimed ones unable to explain it, and would then be searched for.
                likely = sorted(claimed)
            solutions = self.solutions[version] = []
            for period in [period for move in moves.values() for period in move.witness]:
                solution = witness.solve(period, likely, precision=history.precision)
                if solution is None and searches < THOROUGH_SEARCHES:
                    searches += 1
                    solution = witness.solve(period, likely, list(history.offers), history.precision)
                solutions.append(solution)
            self.members[version] = {key for solution in solutions for key in solution or ()}
        for version, named in self.claimed.items():
            self.members.setdefault(version, {key for key, _ in named if key})

    def _trace(self, history: History, claims: Claims) -> None:
        restores = {v.version: v.restores for v in claims.versions if v.restores is not None}
        version = max((v.version for v in claims.versions), default=-1)
        if claims.crashed:  # no replica is left
            version = claims.committed
        elif not claims.closed:  # an open ledger lags
            version = max([version, *history.states])
        while version >= 0:
            self.surviving.add(version)
            version = min(restores.get(version, version), version - 1)
