"""`headrace go-on --without-nodes`: ends the leader's wait for silent nodes (recovery/absences.py)."""

from collections.abc import Sequence

from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.run import Run
from headrace.transport.keepers import ask

ANSWER_S = 5.0


def go_on_without_nodes(run: Run, names: Sequence[str]) -> None:
    """A slip in one name changes nothing, since giving a node up may undo training."""
    awaited = _awaited_after(run, Ask())
    if unknown := [name for name in names if name not in awaited]:
        choices = f"name any of {','.join(awaited)}" if awaited else "see `headrace status`"
        raise HeadraceError(f"The run is not waiting for a node {unknown[0]!r}: {choices}.")
    _awaited_after(run, Ask(gone_nodes=tuple(names)))


def _awaited_after(run: Run, question: Ask) -> list[str]:
    if (answer := ask(run, question, ANSWER_S).answer) is None:
        raise HeadraceError("No keeper is in charge: see `headrace status`, and try again.")
    return list(answer.status["awaited_nodes"])
