"""One seed, from start to end: faults, then healing, then progress within a bound, then a clean close."""

import gc
import logging
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from headrace.core.samples import Holdout
from headrace.core.stored.records import Phase
from headrace.protocol.invariants import InvariantViolation
from tests.simulator.busy import BusySpell
from tests.simulator.checks import Checks
from tests.simulator.faults import Faults
from tests.simulator.forgetting import Forgetter
from tests.simulator.network import End
from tests.simulator.phases import watch_phases
from tests.simulator.retraining import retrain_now_and_then
from tests.simulator.scenario import BUSY, CARRYING, FORGETTING, RETRAINED, Scenario, draw
from tests.simulator.site import Site
from tests.simulator.turns import walks_refused
from tests.simulator.world import Broken, World

NEXT_VERSION_S, EVERYBODY_S, CLOSE_S, EXIT_S = 10.0, 40.0, 20.0, 15.0
LONGEST_S = 600.0
LONG_STRETCH_S = 8.0  # with its windows at both ends: too much of NEXT_VERSION_S to leave time for a recovery
AFTER_STRETCH_S = 3.0  # from the put that ends it to a version, where that is later than NEXT_VERSION_S
LONGEST_PAIR_SPELL_S = 20.0  # in which all that is put may be held out, in whole or in part
LOOK_EVERY_S = 0.1


@dataclass
class Result:
    seed: int
    violations: list[tuple[str, str]] = field(default_factory=list)  # each after its promise or invariant
    fingerprint: tuple[int, int] = (0, 0)  # the events, and the digest that the whole ledger hangs from
    recovery_s: float = 0.0
    counts: Counter[str] = field(default_factory=Counter)


def simulate(
    seed: int, trace: bool = False, messages: tuple[float, float] | None = None, check_invariants: bool = True
) -> Result:
    """With `messages`, a trace also shows every message that is delivered between those two times."""
    world, scenario, result = World(seed, trace), draw(seed), Result(seed)
    world.say(str(scenario))
    site = Site(world, scenario, check_invariants)
    faults = Faults(site, seed)
    if seed in FORGETTING:
        site.truth.forgetter = Forgetter(site, seed)
    if seed in CARRYING and not scenario.calm:
        site.saved.be_faulty()

    def show(end: End, message: object) -> None:
        if messages and messages[0] <= world.now <= messages[1]:
            world.say(f"<- {end.peer.process.name} {message}")

    site.network.show = show if messages else None
    phases = watch_phases(site.truth, faults.in_phase) if scenario.late_share else nullcontext()
    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world), phases:
        try:
            _play(site, faults, result)
            if scenario.resumed:
                world.say("RESUME")
                site.saved.damage_some()
                site.resume()
                _play(site, faults, result)
            checks = Checks(site)
            result.violations = [(broken.promise, str(broken)) for broken in checks.violations()]
            totals = checks.ledger.totals()
            result.counts.update(totals["dropped"], used=totals["used"], open=totals["open"])
            result.counts.update(undone=sum(not version.survives for version in checks.ledger.versions()))
            result.counts.update(held_out=totals["held_out"], scores=len(checks.ledger.held_out_losses()))
        except Broken as broken:
            result.violations = [(broken.promise, f"{broken} (at {world.now:.3f} s)")]
        except InvariantViolation as violation:
            result.violations = [(violation.invariant, f"{violation} (at {world.now:.3f} s)")]
        except Exception:
            who = world.running.name if world.running else "the reader"
            result.violations = [("Crash", f"{who} raised at {world.now:.3f} s\n{traceback.format_exc(-4)}")]
    truth = site.truth
    result.fingerprint = world.events, truth.pointer.segment.digest if truth.pointer.segment else 0
    restores = sum(version.decision.restores is not None for version in truth.decided.values())
    result.counts.update(faults=faults.fired.total(), versions=len(truth.decided), restores=restores)
    result.counts.update(terms=truth.pointer.term, seconds=round(world.now), events=world.events)
    missed = sum(version - 1 in truth.missed_on for version in truth.updates)
    result.counts.update(truth.counts, rounds=len(truth.updates), rounds_with_a_miss=missed)
    return result


def check_seeds(seeds: range, must_see: tuple[str, ...]) -> Counter[str]:
    """Every promise holds in each, and between them they have some of every count in `must_see`."""
    results = [simulate(seed) for seed in seeds]
    broken = {result.seed: result.violations for result in results if result.violations}
    assert not broken, broken
    unseen = [key for key in must_see if not sum(result.counts[key] for result in results)]
    assert not unseen, f"these seeds have no {unseen}"
    return sum((result.counts for result in results), Counter())


def _play(site: Site, faults: Faults, result: Result) -> None:
    world, scenario, truth = site.world, site.scenario, site.truth
    if not scenario.calm:
        faults.begin()
    if scenario.ending == "amid_faults":
        world.after(
            scenario.faults_s * world.random.uniform(0.2, 0.8), lambda: setattr(site, "stopping", True)
        )
    if truth.forgetter:
        truth.forgetter.play(scenario.faults_s)
    if result.seed in RETRAINED or (truth.forgetter and result.seed % 3 == 0):
        retrain_now_and_then(site, result.seed, scenario.faults_s)
    world.run(scenario.faults_s)
    world.say("HEAL")
    faults.heal()
    if result.seed in BUSY and not (site.stopping or scenario.calm):
        _require_progress(site)
        BusySpell(site, result.seed).play()
    if not site.stopping:
        result.recovery_s = max(result.recovery_s, _require_progress(site))
        world.say("END")
        site.stopping, site.resuming = scenario.ending == "stop", False
    if scenario.ending == "finish":
        for post in site.of("rank"):
            post.program.finishing = True

    def unclosed() -> str:
        noted = any(platter.pointer and platter.pointer.phase is Phase.CLOSED for platter in site.platters)
        return "" if noted else f"the run is still {truth.pointer.phase}"

    def stuck(versions: int) -> str:
        return unclosed() if len(truth.updates) == versions or world.now > LONGEST_S else ""

    def lingering() -> str:
        return ", ".join(
            f"{post.name} has not ended" for post in site.of("keeper", "stager", "feeder", "trainer")
        )

    # Draining takes as long as there are samples, and every version uses some up.
    while unclosed():
        _await(world, CLOSE_S, partial(stuck, len(truth.updates)))
    # A process that was away while the run closed may have nobody left to tell it so.
    if scenario.ending != "amid_faults":
        slow_s = max(platter.slow_until for platter in site.platters) - world.now
        _await(world, max(slow_s, 0.0) + EXIT_S, lingering)


def _require_progress(site: Site) -> float:
    """Returns how long the first new version took."""
    world, truth, healed_at = site.world, site.truth, site.world.now
    version = max(truth.decided, default=0)

    def no_version() -> str:
        return "" if max(truth.updates, default=0) > version else "no new version"

    def await_version(since: float) -> None:
        """In a dry spell, a bad batch that was ordered before the healing may take all that there is."""
        if is_dry := _may_run_dry(site.scenario):  # no version is due before there is something to train on
            _await(world, LONGEST_S, lambda: no_version() and _nothing_to_train_on(site, since))
        elif _holds_pairs_out(site.scenario):
            _await(world, LONGEST_PAIR_SPELL_S, lambda: no_version() and _all_is_held_out(site, since))
        bound_s = max(NEXT_VERSION_S - (world.now - since), AFTER_STRETCH_S)
        _await(world, bound_s, lambda: "" if is_dry and truth.spoilt_at > since else no_version())

    while no_version():
        await_version(max(healed_at, truth.spoilt_at))
    recovery_s = world.now - healed_at

    def missing() -> str:
        for post in site.of("trainer"):
            if not post.alive or post.program.leaving or post.program.contributed_at < healed_at:
                return f"{post.name} has not contributed"
        for post in site.of("rank"):
            if not post.alive or post.program.staged_at < healed_at:
                return f"nothing new of {post.name} is staged"
        return "" if truth.seen_commit > version else "no new commit"

    _await(world, EVERYBODY_S, missing)
    return recovery_s


def _may_run_dry(scenario: Scenario) -> bool:
    """Whether the steps of all ranks are held out for about as long as a recovery may take, or longer."""
    steps = scenario.config.training.held_out_steps + 2 * (scenario.target_after or 0) * scenario.targets
    return bool(scenario.targets) and steps * scenario.step_s > LONG_STRETCH_S


def _nothing_to_train_on(site: Site, since: float) -> str:
    """Goes by what the ranks have put and by the settings, and not by what became of the samples."""
    scenario, holdout = site.scenario, Holdout(site.scenario.config)
    span = (scenario.target_after or 0) * scenario.targets
    for put_id, put in site.truth.puts.items():
        if put.at >= since and put_id.count and len(put.targets) == put.paired * scenario.targets:
            steps = range(put_id.step, put_id.step + put.paired * span + 1)
            if not any(replace(put_id, step=step) in holdout for step in steps):
                return ""
    return "nothing has been put that is not held out"


def _holds_pairs_out(scenario: Scenario) -> bool:
    return bool(scenario.target_after and not scenario.targets and scenario.config.training.held_out_share)


def _all_is_held_out(site: Site, since: float) -> str:
    """As `_nothing_to_train_on`. A pair is barred if either of its steps is held out.

    A run that still has samples to train on gets no allowance.
    """
    if any(post.alive and post.program._shuffler.buffer.ready for post in site.of("stager")):
        return ""
    after, holdout = site.scenario.target_after or 0, Holdout(site.scenario.config)
    for put_id, put in site.truth.puts.items():
        if put_id.count and len(put.targets) == put.paired and (put.targets or [put])[-1].at >= since:
            steps = (put_id.step, put_id.step + after * put.paired)
            if not any(replace(put_id, step=step) in holdout for step in steps):
                return ""
    return "nothing has been put that shows no held-out step"


def _await(world: World, bound_s: float, complaint: Callable[[], str]) -> None:
    give_up_at = world.now + bound_s
    while said := complaint():
        if world.now + LOOK_EVERY_S / 2 > give_up_at:
            raise Broken("Recovery", f"after {bound_s:.0f} s without a fault, {said}")
        world.run(LOOK_EVERY_S)


@contextmanager
def _undisturbed(world: World) -> Iterator[None]:
    """The cycle collector would free shared memory at moments that depend on what ran before."""
    logger, handler = logging.getLogger("headrace"), logging.Handler()
    handler.emit = lambda record: world.say(record.getMessage())
    before = logger.handlers, logger.propagate, logger.level
    logger.handlers, logger.propagate = [handler], False
    logger.setLevel(logging.INFO)
    gc.collect()
    gc.disable()
    try:
        with walks_refused():
            yield
    finally:
        gc.enable()
        logger.handlers, logger.propagate, level = before
        logger.setLevel(level)
