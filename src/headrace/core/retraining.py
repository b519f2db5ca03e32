"""How `headrace retrain` tells new trainers what to begin from: see protocol/recovery/takeovers.py."""

import os
from pathlib import Path

from headrace.core.errors import HeadraceError
from headrace.core.records import RetrainRequest

VARIABLE = "HEADRACE_RETRAIN"


def as_variable(request: RetrainRequest, file: Path | None = None) -> dict[str, str]:
    return {VARIABLE: f"{request.number}:{file or request.source}"}


def requested() -> tuple[RetrainRequest | None, Path | None]:
    """What this process was started with, and the file if that is its source."""
    if not (text := os.environ.get(VARIABLE, "")):
        return None, None
    number, _, source = text.partition(":")
    if _is_count(number) and int(number):
        if _is_count(source):
            return RetrainRequest(int(number), int(source)), None
        if source in ("latest", "scratch"):
            return RetrainRequest(int(number), "latest" if source == "latest" else "scratch"), None
        if os.path.isabs(source):
            return RetrainRequest(int(number), "file"), Path(source)
    raise HeadraceError(f"{VARIABLE} is {text!r}: set it to what `headrace retrain` prints.")


def _is_count(text: str) -> bool:
    return text.isdecimal() and len(text) < 10
