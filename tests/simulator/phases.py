"""Tells when a round is in each of its phases, so that a fault can be aimed at one, and counted."""

from collections.abc import Callable
from contextlib import ExitStack
from unittest.mock import patch

from headrace.core.messages import Slice, WantSlices
from headrace.protocol.round import partial_sums
from headrace.protocol.round.allreduce import AllReduce, Received
from headrace.protocol.round.attempt import is_of_the_mean
from headrace.protocol.round.round import Round
from tests.simulator.truth import Truth

# Of a node's partial sum; of the leader's round; and after the decision, while the mean is still on its way.
PHASES = ("forming", "streaming", "collecting", "cutting_off", "summing", "deciding", "spreading", "fetching")


def watch_phases(truth: Truth, seen: Callable[[str], None]) -> ExitStack:
    """`seen` is called, in the process concerned, after each event that leaves it in a phase."""
    stack = ExitStack()

    def after_step(machine: type, look: Callable) -> None:
        original = machine.step

        def step(self, event, now):
            effects = original(self, event, now)
            look(self, event)
            return effects

        stack.enter_context(patch.object(machine, "step", step))

    def on_node(machine: partial_sums.PartialSums, event: object) -> None:
        for partial in machine._partials:
            seen(partial.phase.name.lower())

    def on_leader(machine: Round, event: object) -> None:
        if machine.planned or machine.phase.name != "COLLECTING":
            seen(machine.phase.name.lower())

    def on_owner(machine: AllReduce, event: object) -> None:
        decision = truth.pointer.decision
        match event:
            case Received(_, WantSlices()):
                seen("fetching")
            case Received(_, Slice(attempt=attempt) as piece) if is_of_the_mean(piece):
                if decision and decision.attempt == attempt:
                    seen("spreading")

    after_step(partial_sums.PartialSums, on_node)
    after_step(Round, on_leader)
    after_step(AllReduce, on_owner)
    return stack
