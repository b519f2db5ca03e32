"""Tells a script's call from a framework's own, for both frameworks, and so with an import of neither.

A framework is kept to one process, and its own code may rely on that. A script that asks the same means all
of the run's trainers.
"""

import sys


def is_called_by(framework: str) -> bool:
    """Of the function that asks."""
    module: str = sys._getframe(2).f_globals.get("__name__", "")
    return module.startswith((f"{framework}.", "headrace.trainer."))
