"""Tells a mistake in the user's program, which no restart will cure, from a failure that one may.

The supervisor starts a failed trainer again, and gives up only after several failures in a row, each of which
may take as long as importing PyTorch. Somebody who has just mistyped a name should not wait for that. So
`headrace run` ends at once if a process's first start fails within a minute, when the simulation has little
to lose, and in one of two ways:

- with an error that Python raises for wrong code, such as NameError;
- with any error, if it is a trainer and nothing has been trained on since the launch.

A signal is never a mistake, and neither is any failure after a restart. The trainers all run one program, so
it is at fault only if each of them has failed so; and likewise the members that an ensemble starts with.
"""

import re
from collections.abc import Callable, Sequence

from headrace.launch.supervisor import SETTLED_S, Child

WRONG_CODE = re.compile(
    # mpirun, srun and PyTorch may put a rank's number before each line.
    r"(?m)^(\S*[]:>] ?)?"
    r"((Name|UnboundLocal|Attribute|Type|Key|Import|ModuleNotFound|Syntax|Indentation|Tab)Error: "
    r"|\S*python\S*: (can't open file|No module named) )"
)
ANY_EXCEPTION = re.compile(r"(?m)^(\S*[]:>] ?)?[\w.]+(Error|Exception): ")


def shared_mistake(copies: Sequence[Sequence[Child]], has_trained: Callable[[], bool]) -> Child | None:
    """A process that has shown a mistake, if one has in each copy of a program."""
    if not all(any(child.first_failure for child in copy) for copy in copies):
        return None
    found = [next((child for child in copy if is_mistake(child, has_trained)), None) for copy in copies]
    return found[0] if found and all(found) else None


def is_mistake(child: Child, has_trained: Callable[[], bool]) -> bool:
    """`has_trained` says whether any sample has been used since the launch."""
    if child.is_role or not (failure := child.first_failure) or failure.lived_s >= SETTLED_S:
        return False
    if child.name.startswith("trainer") and not has_trained():
        return True
    # Only the last exception ended the program. Those before it were caught and logged.
    last = max((found.start() for found in ANY_EXCEPTION.finditer(failure.last_words)), default=0)
    return bool(WRONG_CODE.search(failure.last_words, last))
