"""A run's figures as TensorBoard's scalars. Losses go by version, and the simulation's figures by step."""

import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from itertools import dropwhile
from pathlib import Path
from statistics import fmean

from headrace.core.drafts import draft_in, publish
from headrace.core.errors import HeadraceError
from headrace.core.settings.run import Run
from headrace.ledger.ledger import Ledger
from headrace.watch.overview import Overview, Watcher

SUFFIX = ".headrace"
SCORES = ("loss/held_out", "scores/")


def write_scalars(run: Run, directory: Path, watch: bool, exact: bool) -> None:
    watcher = Watcher(run, exact)
    seen = watcher.look()
    if not seen["as_of"] and not watch:
        raise HeadraceError(seen["verdict"]["sentence"])
    looks = dropwhile(lambda each: not each["as_of"], watcher.follow() if watch else [seen])
    try:
        with _replacing(run, directory, next(looks, seen)) as scalars:
            for seen in looks:
                scalars.add_overview(seen)
    except OSError as error:
        raise HeadraceError(f"Cannot write in {directory} ({error.strerror}): pass --logdir.") from None


@contextmanager
def _replacing(run: Run, directory: Path, seen: Overview) -> Iterator["Scalars"]:
    """Once all that is known is written, it replaces what was there, so that no point appears twice."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with ExitStack() as exits:
        with draft_in(directory) as draft:
            scalars = exits.enter_context(closing(Scalars(draft)))
            if seen["as_of"] and seen["exact"]:
                scalars.add_ledger(Ledger.open(run.directory, at_hand=True))  # as the overview was read
            scalars.add_overview(seen)
            publish(draft, [f"events.out.tfevents.*{SUFFIX}"], turn=run.directory)
        yield scalars


class Scalars:
    """A new file of events."""

    def __init__(self, directory: Path) -> None:
        try:
            from tensorboard.compat.proto import event_pb2, summary_pb2
            from tensorboard.summary.writer.record_writer import RecordWriter
        except ImportError:
            raise HeadraceError(
                "This needs TensorBoard: run `pip install 'headrace[tensorboard]'`."
            ) from None
        # TensorBoard's own EventFileWriter writes on a thread, which hides a full disk.
        self._writer = RecordWriter((directory / f"events.out.tfevents.{time.time():.6f}{SUFFIX}").open("wb"))
        header = event_pb2.Event(wall_time=time.time(), file_version="brain.Event:2")
        self._writer.write(header.SerializeToString())
        self._event, self._summary = event_pb2.Event, summary_pb2.Summary
        self._written: dict[str, int] = {}  # each tag's last step
        self._figures: dict[str, float] = {}  # as last written

    def add_ledger(self, ledger: Ledger) -> None:
        """Every version's loss, where an overview has only means of many."""
        for version in ledger.versions():
            if version.loss is not None:
                self._add("loss/training", version.version, version.loss, version.time)
            for name, value in version.metrics.items():
                self._add(f"metrics/{name}", version.version, value, version.time)

    def add_overview(self, seen: Overview) -> None:
        """Whatever is new in it."""
        for name in ("training", "held_out"):
            for version, loss in seen["curves"][name]:
                self._add(f"loss/{name}", version, loss)
        for group in ("metrics", "scores"):
            for name, points in seen["curves"].get(group, {}).items():
                for version, value in points:
                    self._add(f"{group}/{name}", version, value)
        # The newest step may not have been heard of from every rank yet.
        settled = slice(None, -1 if seen["live"] else None)
        for step, blocked_ms, _ in seen["blocks"]["points"][settled]:
            self._add("simulation/worst_block_ms", step, blocked_ms)
        cover = seen["map"]
        for step, *shares in list(zip(cover["steps"], *cover["shares"], strict=True))[settled]:
            if known := [share for share in shares if share is not None]:
                self._add(f"simulation/{cover['shows']}_share", step, fmean(known))
        samples = dict(seen["samples"])
        figures = {f"dropped/{reason}": n for reason, n in samples.pop("dropped").items() if n is not None}
        figures |= {f"samples/{state}": count for state, count in samples.items()}
        figures |= {f"trainers/{state}": count for state, count in seen["trainer_states"].items()}
        figures |= {f"rates/{name}": rate for name, rate in seen["rates"].items()}
        for tag, value in (figures | {"versions/committed": seen["committed"]}).items():
            # These change with no new version too: while no trainer runs, and at the close.
            step = max(seen["version"], self._written.get(tag, -1))
            if step != self._written.get(tag) or value != self._figures[tag]:
                self._write(tag, step, value)
        self._writer.flush()

    def close(self) -> None:
        self._writer.close()

    def _add(self, tag: str, step: int, value: float, at: float | None = None) -> None:
        """The last point is written again if it has changed, as a score does while its parts come in."""
        last = self._written.get(tag, -1)
        if step > last or (step == last and tag.startswith(SCORES) and value != self._figures[tag]):
            self._write(tag, step, value, at)

    def _write(self, tag: str, step: int, value: float, at: float | None = None) -> None:
        self._written[tag], self._figures[tag] = step, value
        summary = self._summary(value=[self._summary.Value(tag=tag, simple_value=value)])
        event = self._event(wall_time=at or time.time(), step=step, summary=summary)
        self._writer.write(event.SerializeToString())
