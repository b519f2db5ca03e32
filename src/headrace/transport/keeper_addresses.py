"""Where the keepers are now, in a run in which some have been replaced.

run.toml is not touched by a replacement. Its addresses go on naming the keepers, and whoever dials one is
forwarded to the keeper's latest address. So no role has to know of replacements.

What a process knows of them only grows, to a bound, and no address is used twice. Any two processes can
therefore merge what they know, in any order. A link carries the news once, ahead of the next message that it
would have sent anyway. A process that hears news writes it beside run.toml, for its own next start and for
its neighbours.
"""

from collections.abc import Iterable
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import TypeVar

import msgspec

from headrace.core import durable
from headrace.core.messages import (
    Answer,
    Assignment,
    FeederAssignment,
    Heartbeat,
    KeepersReplaced,
    KeeperView,
    Message,
    Redirect,
    Standing,
    Unavailable,
    WhoKeeps,
)
from headrace.core.messages.keepers import MOST_REPLACEMENTS, Replacement
from headrace.core.settings.config import is_keeper_address
from headrace.core.settings.run import Run

REPLACED_FILE = "replaced-keepers.json"
MOST_BYTES = 1 << 20
# Between them, these reach every keeper, stager, feeder and follower, and whoever asks a keeper anything.
# A trainer reads its stager's note.
CARRIERS = (
    Heartbeat, Assignment, FeederAssignment, Standing, Answer, Unavailable, Redirect, WhoKeeps, KeeperView,
)  # fmt: skip

AnyRun = TypeVar("AnyRun", bound=Run)


class ReplacedNote(msgspec.Struct):
    run: str  # tells it from the note of an earlier run at the same path
    replacements: list[Replacement]
    founding: int | None = None  # likewise, after `init --anew`. Up to format 8, notes do not say.


class KeeperAddresses:
    """What this process knows of one run's replacements. Any thread may use it."""

    def __init__(self, run: Run) -> None:
        self._directory, self._names = run.directory, run.config.run.keepers
        self._run = run.key("replaced-keepers").hex()[:16]
        self._in_sight = Run(run.directory, run.config, run.secret).keepers_in_sight  # so that no pin is kept
        self._founding = run.config.run.founding
        self._known: set[Replacement] = set()
        self.read_notes()

    @property
    def replacements(self) -> list[Replacement]:
        """The earliest first."""
        return sorted(self._known.copy())

    @property
    def current(self) -> tuple[str, ...]:
        return tuple(map(self.locate, self._names))

    def locate(self, address: str) -> str:
        """The address itself, unless it was that of a keeper that has been replaced."""
        latest = self._latest(address)
        return latest.new if latest else address

    def is_retired(self, address: str) -> bool:
        return self.locate(address) != address

    def ever_used(self) -> dict[str, int]:
        """Each address in a replacement, with its keeper's index."""
        return {address: each.index for each in self.replacements for address in (each.old, each.new)}

    def was_replaced(self, index: int) -> bool:
        return self._latest(self._names[index]) is not None

    def is_predecessor(self, index: int, its_news: Iterable[Replacement]) -> bool:
        """Whether a keeper that claims this index has been replaced. One that knows so has exited."""
        latest = self._latest(self._names[index]) if self._known and 0 <= index < len(self._names) else None
        return latest is not None and latest not in its_news

    def news_before(self, message: Message, told: int) -> KeepersReplaced | None:
        """What a link sends ahead of this message, if it has told of so many replacements."""
        is_due = len(self._known) > told and isinstance(message, CARRIERS)
        return KeepersReplaced(self.replacements) if is_due else None

    def learn(self, replacements: Iterable[Replacement]) -> bool:
        """Whether any of that was new. What no replacement could have made is neither kept nor passed on."""
        sensible = sorted(filter(self._makes_sense, set(replacements) - self._known))
        news = sensible[: max(0, MOST_REPLACEMENTS - len(self._known))]
        self._known.update(news)
        return bool(news)

    def read_notes(self) -> None:
        """The one beside run.toml, and those of the keepers' directories that are in sight."""
        for name in "", *(f"keeper-{index}" for index in self._in_sight()):
            self.learn(self._noted_in(self._directory / name))

    def write_note(self, directory: Path | None = None) -> bool:
        """Beside run.toml, by default. Many may do so at once. False if the disk fails."""
        directory = directory or self._directory
        noted = self._noted_in(directory)
        if noted >= self._known.copy():
            return True
        note = ReplacedNote(self._run, sorted(noted | self._known), self._founding)
        try:
            durable.write(directory / REPLACED_FILE, msgspec.json.encode(note))
        except OSError:
            return False
        return True

    def _makes_sense(self, news: Replacement) -> bool:
        others = {name for index, name in enumerate(self._names) if index != news.index}
        addresses = {news.old, news.new} - others
        return (
            news.index < len(self._names) and len(addresses) == 2 and all(map(is_keeper_address, addresses))
        )

    def _latest(self, address: str) -> Replacement | None:
        if not self._known or (index := self.ever_used().get(address)) is None:
            return None
        return max(each for each in self.replacements if each.index == index)

    def _noted_in(self, directory: Path) -> set[Replacement]:
        """Nothing if the note is missing or damaged: the others tell of it again."""
        with suppress(OSError, msgspec.MsgspecError), (directory / REPLACED_FILE).open("rb") as file:
            note = msgspec.json.decode(file.read(MOST_BYTES), type=ReplacedNote)
            if note.run == self._run and note.founding in (None, self._founding):
                return set(note.replacements)
        return set()


_of_runs: dict[tuple[Path, bytes, tuple[str, ...]], KeeperAddresses] = {}


def keeper_addresses(run: Run) -> KeeperAddresses:
    """One for the whole process, so that what one link hears, all use."""
    key = run.directory, run.fingerprint, run.config.run.keepers
    return _of_runs.get(key) or _of_runs.setdefault(key, KeeperAddresses(run))


def located(run: AnyRun) -> AnyRun:
    """The run as if run.toml listed the keepers' present addresses."""
    return with_keepers(run, keeper_addresses(run).current)


def with_keepers(run: AnyRun, keepers: tuple[str, ...]) -> AnyRun:
    if keepers == run.config.run.keepers:
        return run
    settings = msgspec.structs.replace(run.config.run, keepers=keepers)
    return replace(run, config=msgspec.structs.replace(run.config, run=settings))
