"""What a trainer records for `headrace trace`: the phases of its loop, and the replica's work in them."""

from collections.abc import Callable
from typing import Any, cast

from headrace.core.trace import Recorder
from headrace.trainer.interfaces import Replica

SPANS = {
    "write_gradient": "write the rest",
    "gradient_stands": "check .grad",
    "check_digest": "check the digest",
    "mean_ready": "step ahead",
    "apply": "optimizer",
    "keep_copy": "copy the state",
    "repeat": "repeat the step",
    "digest": "digest",
    "begin_save": "save a snapshot",
    "load": "load a snapshot",
}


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
