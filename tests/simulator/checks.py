"""One checker a promise: the closed run's ledger, read from the disks, against what really happened."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from headrace.core.samples import Holdout, Permutation, PutId
from headrace.core.stored.records import CommitPointer, FileRef, Joined, Lost, Phase
from headrace.ledger.fates import ANY_RANK
from headrace.ledger.ledger import Ledger
from headrace.protocol.log.log_state import LogState
from tests.simulator.compactor import read, records_of
from tests.simulator.model import digest_of
from tests.simulator.site import Site
from tests.simulator.truth import Put
from tests.simulator.world import Broken

MAX_BLOCK_S = 0.5
RETURN_S = 2.5  # a feeder's longest wait between dials, and a retransmission
AT_THE_RANK = ("keep_rate", "deadline", "ring_full")
NEED_A_FAULT = ("lost", "link_lost", "rolled_back")


class Checks:
    def __init__(self, site: Site) -> None:
        self._site, self._truth, self._config = site, site.truth, site.scenario.config
        pointers = [platter.pointer or CommitPointer() for platter in site.platters]
        self.pointer = max(pointers, key=lambda pointer: pointer.serial)
        archive, later = records_of(self.pointer, site.platters)
        segments = [segment for _, segment in later]
        self.ledger = Ledger(
            segments,
            self._config,
            lambda commit: self._read(commit.file),
            down=True,
            notes=[note for notes in site.truth.notes.values() for note in notes],
            archive=archive,
        )
        compacted = range(1, archive.manifest.through.number + 1) if archive else ()
        self.segments = [*(site.compacted[number] for number in compacted), *segments]
        self._entries = [entry for segment in self.segments for entry in segment.entries]
        self._fates = {  # with the indices within each put
            put_id: [(fate, indices - put_id.first) for fate, indices in self.ledger.fates(put_id)]
            for put_id in self._truth.puts
        }
        self._endings = {"used", "dropped", *["held_out"] * bool(self._config.training.held_out_share)}
        commit = self.pointer.commit
        self._history = self._truth.lineage(digest_of(self._read(commit.file))) if commit else []

    def violations(self) -> list[Broken]:
        checkers = {"P1": self.p1, "P2": self.p2, "P3": self.p3, "P4": self.p4, "P5": self.p5}
        checkers |= {"Held out": self.held_out, "Reuse": self.reuse, "Live counts": self.live_counts}
        if self._truth.forgetter:
            checkers["Forgetting"] = self._truth.forgetter.violations
        found = [Broken(name, said) for name, checker in checkers.items() if (said := next(checker(), ""))]
        complaints = [*self.ledger.audit(), *self.ledger.unproven()]  # no rank is frozen within a call
        return found + [Broken("Audit", str(each)) for each in complaints[:3]]

    def p1(self) -> Iterator[str]:
        """The simulation is not blocked, and every drop is reported with its true reason."""
        truth, ledger, calm = self._truth, self.ledger, self._site.scenario.calm
        if round(truth.longest_block_s, 9) > MAX_BLOCK_S:
            yield f"a step was blocked for {truth.longest_block_s:.3f} s"
        if self._site.spanning:
            yield from self._site.spanning.false_sentences(self.segments)
        known = set(ledger._facts.puts()) if self._site.spanning else {PutId(*lot) for lot in ledger.lots()}
        for put_id in known - truth.puts.keys():
            yield f"the ledger has {put_id}, which was never put"
        open_from = {(rank, incarnation): step for rank, incarnation, step in ledger.open_ranges()}
        any_rank = open_from.pop((ANY_RANK, 0), None) == 0
        if any_rank and self._config.simulation.ranks:
            yield "the ranks are declared, yet any other is said to be open"
        heard = (
            {(put_id.rank, put_id.incarnation) for put_id in known}
            | open_from.keys()
            | ledger.endings().keys()
        )
        doubted = {rank for rank, incarnation in open_from if not incarnation}
        named = {rank for rank, incarnation in heard if incarnation}
        # A rank is in doubt only if it ran past its records or had a start with none.
        lives = {*((put.rank, put.incarnation) for put in truth.puts), *self._noted_starts()}
        if not calm or self._site.scenario.ending != "finish":
            doubted -= {rank for rank, incarnation in {*open_from, *lives - heard} if incarnation}
        if doubted and (calm or doubted & named):
            yield f"ranks {sorted(doubted)} have open ranges, though all their starts are on record"
        lacking = [row.node for row in ledger.nodes() if row.node and row.may_lack_starts]
        if lacking and (calm or not self._a_feeder_was_lost()):
            yield f"no feeder was lost, yet {lacking} may have had starts that left no record"
        for put_id, put in truth.puts.items():
            for fate, indices in self._fates[put_id]:
                if fate.state == "open":
                    life = (
                        put_id.rank,
                        put_id.incarnation if (put_id.rank, put_id.incarnation) in heard else 0,
                    )
                    covered = open_from.get(life, np.inf) <= put_id.step
                    covered |= any_rank and put_id.rank not in named
                    covered |= not life[1] and bool(lacking)
                    if not covered:
                        yield f"{put_id} is open, but in no open range"
                    if not self._may_be_open(put):
                        yield f"{put_id} is open, though nothing kept its records from leaving"
                elif fate.state not in self._endings:
                    yield f"{len(indices)} samples of {put_id} end as {fate}"
                elif fate.reason and not self._is_true_reason(put_id, fate.reason, indices):
                    yield f"{len(indices)} samples of {put_id} are said to be {fate}, which is untrue"
                elif (
                    calm and fate.reason and fate.reason not in ("run_ended", "no_target", "held_out_overlap")
                ):
                    yield f"a light load with no faults dropped {len(indices)} of {put_id} as {fate.reason}"
                if fate.state != "open" and fate.reason not in put.receipt.dropped:
                    kept = np.isin(indices, put.receipt.indices())
                    if put_id in known and not kept.all():
                        yield f"samples of {put_id} that its rank dropped are said to be {fate}"

    def _a_feeder_was_lost(self) -> bool:
        """One that faults kept silent until the close is lost too, though it may hear of that and exit."""
        if not all(feeder.finished for feeder in self._site.feeders):
            return True
        silent: dict[int, bool] = {}
        machines: dict[int, str] = {}
        for entry in self._entries:
            if isinstance(entry, Joined) and entry.role == "feeder":
                silent[entry.process], machines[entry.process] = False, entry.name
            elif isinstance(entry, Lost) and entry.process in silent:
                name = machines[entry.process]
                silent[entry.process] = any(self._kept_away(name, *close) for close in self._truth.closes)
        return self._site.scenario.ending == "amid_faults" and any(silent.values())

    def _kept_away(self, feeder: str, closed_at: float, keeper: str) -> bool:
        """From the keeper that closed the run, for lost_after_s on end, and too lately to be back."""
        since = until = -np.inf
        for began, ended, left, right in sorted(self._truth.hindrances):
            if (feeder in left and keeper in right) or (keeper in left and feeder in right):
                since, until = since if began <= until else began, max(until, ended)
                long_enough = min(until, closed_at) - since >= self._config.run.lost_after_s
                if long_enough and until + RETURN_S >= closed_at:
                    return True
        return False

    def _noted_starts(self) -> set[tuple[int | None, int]]:
        return {(note.rank, note.incarnation) for notes in self._truth.notes.values() for note in notes}

    def _may_be_open(self, put: Put) -> bool:
        too_late = put.phase in (Phase.CLOSING, Phase.CLOSED)
        return put.stranded() or too_late or self._site.scenario.ending == "amid_faults"

    def _is_true_reason(self, put_id: PutId, reason: str, indices: np.ndarray) -> bool:
        put = self._truth.puts[put_id]
        targets, spanning = self._site.scenario.targets or 1, self._site.spanning
        if spanning and spanning.judges(put_id, reason):
            return spanning.is_true(put_id, reason, self._truth)
        if reason in AT_THE_RANK:
            return bool(np.isin(indices, put.receipt.indices(reason)).all())
        if reason == "no_target":
            return (
                put.paired and sum(later.receipt.offered == put_id.count for later in put.targets) < targets
            )
        if reason == "target_dropped":
            return any(not later.receipt.kept for later in put.targets)
        if reason == "held_out_overlap":
            return put.paired and len(self._sides(put_id)) == 2
        if reason == "run_ended" and put.paired and not self._target_settled_before_the_stop(put_id):
            return self._truth.ended_in.get(put_id.incarnation) is not Phase.RUNNING  # or it is no_target
        if reason in ("non_finite", "skipped"):
            permutation = Permutation(self._config.run.seed, put_id)
            return {permutation.priority(index) for index in indices.tolist()} <= self._truth.excuses[
                reason, put_id
            ]
        if reason == "run_ended" and self._site.scenario.ending != "amid_faults":
            # With trainers at work, whatever was kept before the stop is drained.
            return put.phase is not Phase.RUNNING
        if reason == "forgotten":
            return bool(self._truth.forgetter) and self._truth.forgetter.was_named(put_id)
        if reason == "fatal":
            permutation, takers = Permutation(self._config.run.seed, put_id), self._truth.takers[put_id]
            return all(
                len({trainer for span, trainer, died in takers if span.lo <= at < span.hi and died()}) >= 3
                for at in map(permutation.priority, indices.tolist())
            )
        if reason == "fatal_put":
            dead = {trainer for _, trainer, died in self._truth.takers[put_id] if died()}
            return put_id in self._truth.poisoned and len(dead) >= 5
        if reason == "too_old":
            return bool(self._config.drops.max_age_s)
        if reason == "thinned":
            return self._config.staging.stock == "steps"
        return reason in ("buffer_full", "run_ended", *NEED_A_FAULT)

    def _sides(self, put_id: PutId) -> set[bool]:
        """Whether each step of a window is held out."""
        scenario, holdout = self._site.scenario, Holdout(self._config)
        targets = scenario.targets or 1
        steps = [put_id.step + later * (scenario.target_after or 0) for later in range(targets + 1)]
        return {PutId(put_id.rank, put_id.incarnation, step, put_id.kind, 0) in holdout for step in steps}

    def _states(self, puts: set[PutId]) -> set[tuple[int, int, str]]:
        """The (rank, step, kind)s that these puts' samples have, as inputs or as targets."""
        after, targets = self._site.scenario.target_after or 0, self._site.scenario.targets or 1
        return {
            (put_id.rank, put_id.step + later * after, put_id.kind)
            for put_id in puts
            for later in range(self._truth.puts[put_id].paired * targets + 1)
        }

    def _target_settled_before_the_stop(self, put_id: PutId) -> bool:
        """Whether its rank had by then put the last target, or gone past it."""
        due = put_id.step + self._site.scenario.target_after * (self._site.scenario.targets or 1)
        return any(
            other.step >= due and put.phase is Phase.RUNNING
            for other, put in self._truth.puts.items()
            if (other.rank, other.incarnation, other.kind) == (put_id.rank, put_id.incarnation, put_id.kind)
        )

    def live_counts(self) -> Iterator[str]:
        """The leader's running totals end as the ledger's, or say that they cannot know."""
        log_state = LogState()
        for entry in self._entries:
            log_state.enter(entry)
        live, exact = log_state.figures()["samples"], self.ledger.totals()
        if live["in_flight"]:
            yield f"{live['in_flight']} samples stay in flight"
        for reason in ("lost", "link_lost"):
            shown, true = live["dropped"].get(reason, 0), exact["dropped"].get(reason, 0)
            if shown != true and (shown is not None or self._site.scenario.calm):
                yield f"status has {shown} samples {reason}, and the ledger {true}"
        at_least = log_state.figures()["at_least"]
        if live["offered"] > exact["offered"] or (live["offered"] < exact["offered"] and not at_least):
            yield f"status has {live['offered']} samples offered, and the ledger {exact['offered']}"

    def p2(self) -> Iterator[str]:
        """What the ledger calls used is what the final checkpoint was trained on, and no more or less."""
        used: defaultdict[PutId, set[int]] = defaultdict(set)
        fresh: Counter[tuple[PutId, int]] = Counter()
        for step in self._history:
            for part in (part for gradient in step.gradients for part in gradient.parts):
                priorities = range(part.span.lo, part.span.hi)
                used[part.span.put].update(priorities)
                fresh.update((part.span.put, priority) for priority in priorities if part.fresh)
        for (put_id, priority), times in fresh.items():
            if times > 1:
                yield f"priority {priority} of {put_id} was trained on as fresh {times} times"
        for put_id, put in self._truth.puts.items():
            order = Permutation(self._config.run.seed, put_id).indices(0, put_id.count).tolist()
            trained = {order[priority] for priority in used[put_id]}
            for fate, indices in self._fates[put_id]:
                among = len(trained.intersection(indices.tolist()))
                if among != (len(indices) if fate.state == "used" else 0):
                    yield f"{among} of {len(indices)} samples of {put_id} were trained on, yet all are {fate}"
                if put.staged and fate.state not in self._endings:
                    yield f"{put_id} was staged, yet ends as {fate}"
                if fate.reason == "lost" and not fate.process:
                    yield f"the loss of samples of {put_id} names no process"

    def p3(self) -> Iterator[str]:
        """Versions are gapless, and each is the one state that trainers held and built on."""
        truth, versions = self._truth, self.ledger.versions()
        if [version.version for version in versions] != list(range(len(versions))):
            yield "the ledger's versions have a gap or a repeat"
        for number in {*truth.decided, *truth.states} - {version.version for version in versions}:
            yield f"version {number} is not in the ledger"
        for number, step in truth.updates.items():
            if truth.states.setdefault(number - 1, step.before) != step.before:
                yield f"version {number} was built on other weights than version {number - 1}"
        for number, states in truth.computed.items():
            # If an optimizer goes wrong, nobody can know at once. Even then only one of the results may be
            # built on, loaded or saved, and replicas.py has seen to it that it is the right one.
            glitch, named = truth.updates[number].before in truth.glitched, truth.states.get(number)
            if (len(states) > 1 and not glitch) or (named and named not in states):
                yield f"trainers held different weights at version {number}"
            elif len(states) == 1:
                (truth.states[number],) = states
        for version in versions:
            if version.state and truth.states.get(version.version, version.state) != version.state:
                yield f"the ledger has other weights for version {version.version} than its trainers had"
        surviving = [truth.updates.get(v.version) for v in versions if v.survives and v.restores is None]
        if surviving != self._history[::-1]:
            yield "the versions that are said to survive are not those that led to the final checkpoint"

    def p4(self) -> Iterator[str]:
        """Commits only move forward and hold their version's state; a restore is of the latest."""
        truth, ledger = self._truth, self.ledger
        if self.pointer.phase is not Phase.CLOSED or ledger.committed < truth.seen_commit:
            yield f"the disks end at commit {ledger.committed}, {self.pointer.phase}"
        for old, new in pairwise(truth.pointers):
            commit, decision = new.commit, new.decision
            if old.commit != commit:
                if commit is None or (old.commit and commit.file.number <= old.commit.file.number):
                    yield f"commit {old.commit} was followed by {commit}"
                elif truth.states.get(commit.file.number, commit.state) != commit.file.digest:
                    yield f"checkpoint {commit.file.number} is not that version's state"
            if decision and decision != old.decision and decision.restores is not None:
                resumed = truth.states.get(decision.version, new.state)
                if not commit or (decision.restores, resumed) != (commit.file.number, commit.state):
                    yield f"version {decision.version} does not resume from the latest commit"

    def p5(self) -> Iterator[str]:
        """A gradient is in one version or none, and its trainer and the ledger say which."""
        truth, versions = self._truth, self.ledger.versions()
        listed = {(c.trainer, c.number): (v.version, c.samples) for v in versions for c in v.contributions}
        for key in listed.keys() - truth.gradients.keys():
            yield f"version {listed[key][0]} lists a gradient that nobody gave"
        found: dict[tuple[int, int], int] = {}
        for version, step in truth.updates.items():
            for gradient in step.gradients:
                if found.setdefault((gradient.trainer, gradient.number), version) != version:
                    yield f"gradient {gradient.number} of {gradient.trainer} was applied twice"
        for key, gradient in truth.gradients.items():
            version, samples = listed.get(key, (0, gradient.samples))
            # A version that no trainer lived to apply can only be taken on trust.
            really = found.get(key, 0 if version in truth.updates else version)
            name = f"gradient {gradient.number} of {gradient.trainer}"
            if (version, samples) != (really, gradient.samples):
                yield f"{name} is in version {really}, but listed in {version} with {samples} samples"
            if gradient.told not in (None, really):
                yield f"{name} is in version {really}, but its trainer was told {gradient.told}"

    def held_out(self) -> Iterator[str]:
        """No gradient, applied or not, saw a held-out step; evaluations saw no other, and are on record."""
        truth, holdout = self._truth, Holdout(self._config)
        evaluated = {part.span.put for evaluation in truth.evaluations for part in evaluation.parts}
        if any(p.span.put not in evaluated for each in truth.repeated_evaluations for p in each.parts):
            yield "samples were scored again that never were before"
        reported = {
            put_id for put_id, fates in self._fates.items() if any(f.state == "held_out" for f, _ in fates)
        }
        trained = {part.span.put for gradient in truth.gradients.values() for part in gradient.parts}
        member_of = self._config.simulation.member_of
        aside = {(member_of(put_id.rank), put_id.step) for put_id in evaluated | reported}
        for put_id in trained:
            if put_id in holdout or (member_of(put_id.rank), put_id.step) in aside:
                yield f"{put_id} is held out, yet was trained on"
        for put_id in trained | evaluated:
            if truth.puts[put_id].paired and len(self._sides(put_id)) == 2:
                yield f"the window of {put_id} is partly held out, yet reached a trainer"
        steps_in_training = {state[:2] for state in self._states(trained)}
        for rank, step, kind in sorted(self._states(evaluated | reported)):
            if (rank, step) in steps_in_training:
                yield f"step {step} of rank {rank} is both in held-out {kind!r} samples and in trained ones"
        for put_id in evaluated | reported:
            if put_id not in holdout:
                yield f"{put_id} was held out, against the settings"
        evaluations: defaultdict[int, list[tuple[float, int]]] = defaultdict(list)
        for evaluation in truth.evaluations:
            evaluations[evaluation.version].append(
                (evaluation.loss, sum(len(part.span) for part in evaluation.parts))
            )
            if evaluation.state not in {
                truth.states.get(evaluation.version),
                *truth.computed.get(evaluation.version, ()),
            }:
                yield f"an evaluation of version {evaluation.version} was taken with other weights"
        for version, loss, samples, _, covered, _ in self.ledger.held_out_losses():
            # A score may die with its stager, so only the bounds are known unless all are there.
            parts = [part for each in truth.evaluations if each.version == version for part in each.parts]
            within = [part for part in parts if any(a <= part.span.put.step <= b for a, b in covered)]
            if sum(len(part.span) for part in within) < min(samples, sum(len(part.span) for part in parts)):
                yield f"the loss of version {version} is from other steps than it says"
            if {step for a, b in covered for step in range(a, b + 1)} - {
                part.span.put.step for part in parts
            }:
                yield f"the loss of version {version} names steps that it did not score"
            losses, sizes = zip(*evaluations.pop(version, [(np.nan, 0)]), strict=True)
            if not (samples <= sum(sizes) and min(losses) - 1e-9 <= loss <= max(losses) + 1e-9):
                yield f"the loss of version {version} is not from its evaluations"
            elif samples == sum(sizes) and abs(loss - np.average(losses, weights=sizes)) > 1e-9:
                yield f"the loss of version {version} is not the mean of its evaluations"
        if self._site.scenario.calm and (missing := [v for v in evaluations if v < self.ledger.committed]):
            yield f"with no faults, the evaluations of versions {missing} are not on record"

    def reuse(self) -> Iterator[str]:
        """Replays keep to their limit, and are never counted as used."""
        training, scenario, steps = self._config.training, self._site.scenario, self._truth.updates
        counts: Counter[bool] = Counter()
        for number, step in steps.items():
            own: Counter[bool] = Counter()
            for part in (part for gradient in step.gradients for part in gradient.parts):
                own[part.is_recorded] += len(part.span)
            if (claimed := sum(b.fresh for b in self._truth.decided[number].partials)) != own[True]:
                yield f"version {number} claims {claimed} fresh samples, and has {own[True]}"
            counts += own
        if counts[False] and not training.replay_share:
            yield f"{counts[False]} samples were replayed, though replay_share is 0"
        # A version that no trainer lived to apply has earned replays too.
        fresh = sum(partial.fresh for version in self._truth.decided.values() for partial in version.partials)
        usual = training.replay_share / (1 - training.replay_share)
        most = max(training.max_replays, usual) * fresh + scenario.batch * len(scenario.homes)
        if counts[False] > most and not (training.train_on_s or training.train_on_versions):
            yield f"{counts[False]} samples were replayed for {fresh} fresh ones"

    def _read(self, file: FileRef) -> bytes:
        return read(self._site.platters, file)
