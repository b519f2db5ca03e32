"""The reader's end of an SST stream: finding its writer, and telling its close from its death."""

import time
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Self

from adios2 import bindings as adios

from headrace.bridge.chatter import Chatter
from headrace.bridge.contact import claim_name, stream_id
from headrace.bridge.settings import Settings
from headrace.bridge.step import Step
from headrace.core.errors import HeadraceError

POLL_S = 0.1
REDIAL_S = 1.0
# Preloading has the writer send a reader whole blocks unasked, and wait for one that is not listening.
PARAMETERS = {"SpeculativePreloadMode": "OFF", "OpenTimeoutSecs": "1"}


class Stream:
    """A process can open one, once: SST keeps its name and its connections for as long as it lives."""

    def __init__(self, name: str, settings: Settings, chatter: Chatter) -> None:
        self._name, self._settings, self._chatter = name.removesuffix(".sst"), settings, chatter
        self.length: int | None = None  # how many steps the writer made, once it has closed

    def __enter__(self) -> Self:
        with ExitStack() as exits:
            self._library = adios.ADIOS()
            self._io = self._library.DeclareIO("headrace")
            self._io.SetEngine("SST")
            self._io.SetParameters(
                PARAMETERS | {key: str(value) for key, value in self._settings.sst.items()}
            )
            self.id, self._engine = self._open(exits)
            exits.callback(self._engine.Close)
            self._exits = exits.pop_all()
        return self

    def __exit__(self, *exception: object) -> None:
        self._exits.close()

    def steps(self) -> Iterator[Step]:
        """Yields steps until the writer closes. Call `release` for each."""
        silence_s = self._settings.silence_s or -1.0
        while (status := self._engine.BeginStep(adios.StepMode.Read, silence_s)) == adios.StepStatus.OK:
            yield Step(self._io, self._engine)
            self._chatter.trim()
        if status == adios.StepStatus.NotReady:
            raise HeadraceError(
                f"The writer of {self._name} made no step for {silence_s:g} s: restart it, or raise `silence_s`."
            )
        if status != adios.StepStatus.EndOfStream:
            raise self.broken()
        self.length = self._chatter.steps

    def release(self) -> None:
        """Let the writer forget the present step."""
        self._engine.EndStep()

    def broken(self) -> HeadraceError:
        return HeadraceError(f"The writer of {self._name} went away without closing it: start both again.")

    def _open(self, exits: ExitStack) -> tuple[int, Any]:
        """A dead writer's contact file may still be there, so a refusal is no reason to stop waiting."""
        contact, wait_s = Path(f"{self._name}.sst"), self._settings.wait_s
        give_up_at, claim = time.monotonic() + wait_s, None
        while time.monotonic() < give_up_at:
            if stream_id(contact) is None:
                time.sleep(POLL_S)
                continue
            if claim is None and (claim := claim_name(contact)):
                exits.enter_context(claim)
            if (found := stream_id(contact)) is None:
                continue
            try:
                return found, self._io.Open(self._name, adios.Mode.Read)
            except RuntimeError:
                time.sleep(REDIAL_S)
            except ValueError as error:
                raise HeadraceError(
                    f"Correct the bridge's `[sst]` table: {' '.join(str(error).split())}"
                ) from None
        raise HeadraceError(
            f"No writer answered at {contact} in {wait_s:g} s: start one with the SST engine, or raise `wait_s`."
        )
