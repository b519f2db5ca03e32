"""What a trainer records for `headrace trace`: the phases of its loop, and the replica's work in them."""

import time
from collections.abc import Callable
from typing import Any, cast

from headrace.core.messages import Begin, Gradient, Message, Trace, Tracing, Update, Verdict
from headrace.core.monitoring.trace import Recorder
from headrace.trainer.interfaces import Replica

SPANS = {
    "write_gradient": "write the rest",
    "gradient_stands": "check .grad",
    "check_digest": "check the digest",
    "check_before_step": "check the digest",
    "mean_ready": "step ahead",
    "apply": "optimizer",
    "keep_copy": "copy the state",
    "repeat": "repeat the step",
    "digest": "digest",
    "begin_save": "save a snapshot",
    "begin_giving": "copy weights for followers",
    "load": "load a snapshot",
}


class Tracer:
    """Starts and stops a recorder as the stager says, and marks the round's messages in it."""

    def __init__(self, version: Callable[[], int]) -> None:
        self.recorder = Recorder(time.monotonic, version)
        self._trace = 0  # the number of the one that is being recorded

    def note(self, message: Message) -> Trace | None:
        """Of a message in either direction. If that ends a trace, returns it for the stager."""
        if isinstance(message, Tracing):
            running, timeline = self._trace, self.recorder.finish()
            self._trace = message.trace
            if self._trace:
                self.recorder.start()
            if running and running != self._trace:
                return Trace(running, "trainer", "", 0, timeline)
        elif self.recorder.on:
            self._mark(message)
        return None

    def stop(self) -> None:
        self._trace = 0
        self.recorder.finish()

    def _mark(self, message: Message) -> None:
        recorder = self.recorder
        match message:
            case Begin(base) if base >= 0:
                recorder.mark("Begin")
            case Gradient():
                recorder.mark("Gradient")
                recorder.enter("waiting for the verdict")
            case Verdict(_, version):
                recorder.mark("verdict: applied" if version else "verdict: missed")
                recorder.enter("after the verdict")
            case Update():
                recorder.mark("Update")


class _Timed:
    def __init__(self, replica: Replica, recorder: Recorder) -> None:
        self._replica, self._recorder = replica, recorder

    def __getattr__(self, name: str) -> Any:
        attribute = getattr(self._replica, name)
        return self._timed(attribute, SPANS[name]) if self._recorder.on and name in SPANS else attribute

    def _timed(self, method: Callable[..., Any], span: str) -> Callable[..., Any]:
        def timed(*arguments: Any, **options: Any) -> Any:
            with self._recorder.span(span):
                return method(*arguments, **options)

        return timed


def with_spans(replica: Replica, recorder: Recorder) -> Replica:
    """The same replica, with a span around each of its costly calls."""
    return cast(Replica, _Timed(replica, recorder))
