"""How `headrace retrain` tells new trainers what to begin from: see protocol/recovery/takeovers.py."""

import os
from functools import partial
from pathlib import Path

from headrace.core.errors import HeadraceError
from headrace.core.stored.records import RetrainRequest

VARIABLE = "HEADRACE_RETRAIN"
MOST_IDS = 10**9
CALLED_OFF = "This trainer's retrain has been called off: run `headrace retrain` again."
# A run whose latest checkpoint is lost can only be retrained, which it must be open for. For as long as its
# error ends with this, it does not close by itself, and no launcher gives it up.
AWAITS_RETRAIN_S = 30.0
AWAITS_RETRAIN = f" Each launch stays open for at least {AWAITS_RETRAIN_S:.0f} s for that command."


def awaits_retrain(error: str | None) -> bool:
    return (error or "").endswith(AWAITS_RETRAIN)


def as_variable(request: RetrainRequest, file: Path | None = None) -> dict[str, str]:
    return {VARIABLE: f"{request.number}.{request.id}:{file or request.source}"}


def requested() -> tuple[RetrainRequest | None, Path | None]:
    """What this process was started with, and the file if that is its source."""
    if not (text := os.environ.get(VARIABLE, "")):
        return None, None
    name, _, source = text.partition(":")
    number, _, drawn = name.partition(".")
    if _is_count(number) and int(number) and _is_count(drawn or "0"):
        request = partial(RetrainRequest, int(number), id=int(drawn or 0))
        if _is_count(source):
            return request(int(source)), None
        if source in ("latest", "scratch"):
            return request("latest" if source == "latest" else "scratch"), None
        if os.path.isabs(source):
            return request("file"), Path(source)
    raise HeadraceError(f"{VARIABLE} is {text!r}: set it to what `headrace retrain` prints.")


def _is_count(text: str) -> bool:
    return text.isdecimal() and len(text) < 10
