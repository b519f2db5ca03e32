"""`headrace.retrain`: has new trainers started, and waits until they have taken the run over."""

import os
import shlex
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from random import SystemRandom

from msgspec.structs import replace

from headrace.client.client import GIVE_UP_S, reply_s
from headrace.client.training_order import has_launcher, note_called_off, order_training, withdraw_orphan
from headrace.core.errors import HeadraceError
from headrace.core.messages import Answer, Ask
from headrace.core.settings.retraining import MOST_IDS, as_variable
from headrace.core.settings.run import Run
from headrace.core.stored.checkpoints import choose
from headrace.core.stored.records import CommitPointer, Phase, RetrainRequest
from headrace.ledger.source import Source, refuse_successor
from headrace.transport.keepers import ask

POLL_S = 0.2
TELL_EVERY_S = 30.0
CALL_OFF_S = 5.0  # for every launcher to see that an order is over, and to end its new trainers


def retrain(
    run_dir: str | os.PathLike[str] | None = None,
    *,
    training: str | Sequence[str] | None = None,
    source: int | str | os.PathLike[str] = "latest",
) -> int:
    """Replace a live run's trainers, while the simulation and the buffers go on.

    If the new script fails before it reaches its loop, this raises, and the old training goes on. Where no
    launcher runs the trainers, it prints how to start the new ones, and waits for them.

    Args:
        run_dir: The run's directory. The default is `HEADRACE_RUN`.
        training: The new trainers' command. The default is the present one, started afresh.
        source: What they begin from: `"latest"`, a version that `headrace checkpoints` lists, `"best"`, a
            file of weights, or `"scratch"` for the script's own.

    Returns:
        The version that has that state. It is committed.
    """
    refuse_successor(run := Run.open(run_dir))
    argv = _split(training) if training is not None else None
    pointer = _ask_leader(run, Ask()).pointer
    _require_open(pointer)
    if has_launcher(run) and withdraw_orphan(run, pointer.retrains + 1):
        print("Calling off the retrain of a command that was killed.", file=sys.stderr, flush=True)
        with suppress(HeadraceError):  # its takeover may be under way, and must not pass for this one's
            _await_takeover(run, RetrainRequest(pointer.retrains + 1, "latest"), lambda: "killed")
        pointer = _ask_leader(run, Ask()).pointer
    request, file = _request(pointer, source, run.config.training.best_by)
    request = replace(request, id=SystemRandom().randrange(1, MOST_IDS))
    env = as_variable(request, file)
    try:
        if has_launcher(run):
            with order_training(run, request.number, argv, env) as order:
                return _await_takeover(run, request, order.failure)
        _say_how_to_start(argv, env)
        return _await_takeover(run, request, lambda: "")
    except KeyboardInterrupt:
        note_called_off(run, request)
        with suppress(OSError):  # after a hangup
            print("Calling the retrain off.", file=sys.stderr, flush=True)
        with suppress(HeadraceError):  # it may be too late for that
            return _await_takeover(run, request, lambda: "interrupted")
        raise


def _say_how_to_start(argv: list[str] | None, env: dict[str, str]) -> None:
    words = [f"{name}={shlex.quote(value)}" for name, value in env.items()]
    print(
        "No launcher runs this run's trainers. Start the new ones beside the old, on each training node:\n"
        f"    {' '.join(words)} {shlex.join(argv) if argv else 'YOUR_TRAINING_COMMAND'}",
        file=sys.stderr,
        flush=True,
    )


def _split(training: str | Sequence[str]) -> list[str]:
    try:
        argv = shlex.split(training) if isinstance(training, str) else [*map(str, training)]
    except ValueError as error:
        raise HeadraceError(f"Cannot read the training command ({error}): mend its quotes.") from None
    if not argv:
        raise HeadraceError("The training command is empty: leave it out to start the present one afresh.")
    return argv


def _request(
    pointer: CommitPointer, source: int | str | os.PathLike[str], best_by: str
) -> tuple[RetrainRequest, Path | None]:
    number = pointer.retrains + 1
    if isinstance(source, int) or (isinstance(source, str) and source.isdecimal()):
        return RetrainRequest(number, choose(pointer, int(source)).version), None
    if source == "best":
        return RetrainRequest(number, choose(pointer, "best", best_by).version), None
    if source in ("latest", "scratch"):
        return RetrainRequest(number, "latest" if source == "latest" else "scratch"), None
    if not (file := Path(source).absolute()).is_file():
        raise HeadraceError(
            f"There is no file {file}: begin from a version, best, latest, scratch or a file."
        )
    return RetrainRequest(number, "file"), file


def _await_takeover(run: Run, request: RetrainRequest, failure: Callable[[], str]) -> int:
    """`failure` says how the new script ended, once it has."""
    question = Ask(keep_checkpoint=request.source if isinstance(request.source, int) else None)
    hopeless_from, tell_at = time.monotonic(), time.monotonic() + TELL_EVERY_S
    while True:
        failed = failure()
        answer = _ask_leader(run, Ask(call_off=request.id) if failed else question)
        if (commit := answer.pointer.commit) and answer.pointer.retrains >= request.number:
            if commit.retraining.request != request:
                raise HeadraceError("Another retrain came first: see `headrace checkpoints`, and try again.")
            return commit.retraining.version
        # Other new trainers may live for a moment longer, and their takeover may be under way.
        if not failed or answer.is_retraining:
            hopeless_from = time.monotonic()
        elif time.monotonic() - hopeless_from >= CALL_OFF_S:
            raise HeadraceError(f"The new training failed to start, so the old one goes on. {failed}")
        _require_open(answer.pointer)
        if (awaited := answer.status.get("waiting_for")) and time.monotonic() >= tell_at:
            print(f"The run is waiting for {awaited}.", file=sys.stderr, flush=True)
            tell_at = time.monotonic() + TELL_EVERY_S
        time.sleep(POLL_S)


def _require_open(pointer: CommitPointer) -> None:
    if pointer.phase in (Phase.CLOSING, Phase.CLOSED):
        raise HeadraceError("The run has closed, and was not retrained: launch it again, and then retrain.")


def _ask_leader(run: Run, question: Ask) -> Answer:
    began_at, unheard_s = time.monotonic(), 0.0
    while not (replies := ask(run, question, reply_s(unheard_s))).answer:
        if not replies.alive and (source := Source(run, replies)).pointer and not source.doubts():
            _require_open(source.pointer)
        if replies.error or unheard_s > GIVE_UP_S:
            raise HeadraceError(
                replies.error
                or f"No keeper of {run.directory} is in charge: start the run's keepers, and then look at "
                "`headrace checkpoints` before you retrain again."
            )
        time.sleep(POLL_S)
        unheard_s = time.monotonic() - began_at
    return replies.answer
