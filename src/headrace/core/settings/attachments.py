"""Which runs are attached to a run's simulation, as links in the runs' directories.

    FIRST/attached/ID           each run that has ever been attached, for `status`
    FIRST/attached/ID.LAUNCH    one that wants samples now. Feeders open it once: each launch has its own.
    FIRST/attached/ID.starting  holds its place until its keepers answer
    OTHER/attached-to           the way back
    OTHER/ended-before          the incarnations that had ended when it was first attached
    OTHER/logs/ended-lately     the last of those, which as yet only their feeders knew of

Whoever can write these can read the secrets beside them, so no message and no run's secret attaches anything.
"""

import hashlib
import os
import re
from contextlib import suppress
from pathlib import Path

import msgspec

from headrace.core.errors import HeadraceError
from headrace.core.settings.config import Config
from headrace.core.settings.run import Run

ATTACHED_DIRECTORY, FIRST_LINK = "attached", "attached-to"
ENDED_FILE, ENDED_LATELY_FILE = "ended-before", "logs/ended-lately"
_ENDING = re.compile(rb"^(\d{1,9}) (\d{1,19}) ([a-z]+) \.$", re.MULTILINE)

Endings = dict[tuple[int, int], str]  # as `Ledger.endings` gives them

# What the ranks draw by, how their samples are protected, and what makes held-out losses comparable.
SHARED_SETTINGS = {
    "run": ("seed", "tls"),
    "simulation": ("ranks", "ranks_per_member"),
    "drops": ("policy", "kind_weights", "rank_weights"),
    "training": ("held_out_share", "held_out_steps", "held_out_members", "held_out_draw"),
}


def check_alike(first: Run, other: Run) -> None:
    if other.config.run.id in (0, first.config.run.id) or other.secret == first.secret:
        raise HeadraceError(
            f"{other.directory} needs an id and a secret of its own: give a new directory, and copy no files."
        )
    if differing := _differences(first.config, other.config):
        raise HeadraceError(
            f"Runs on one stream must agree on {', '.join(differing)}: copy those from "
            f"{first.directory / 'run.toml'} to {other.directory / 'run.toml'}, or give a new directory."
        )


def _differences(one: Config, other: Config) -> list[str]:
    return [
        f"{section}.{key}"
        for section, keys in SHARED_SETTINGS.items()
        for key in keys
        if getattr(getattr(one, section), key) != getattr(getattr(other, section), key)
    ]


def name_prefix(run: Run) -> str:
    """Of its link. It tells a feeder that a network file system still shows the keepers' old addresses."""
    keepers = hashlib.sha256(" ".join(run.config.run.keepers).encode()).hexdigest()[:8]
    return f"{run.config.run.id}.{keepers}-"


def wanting_samples(first: Path) -> set[str]:
    """The names of their links. Raises OSError if the file system cannot say."""
    try:
        return {name for name in os.listdir(first / ATTACHED_DIRECTORY) if "." in name}
    except FileNotFoundError:
        return set()


def first_of(directory: Path) -> Path | None:
    """The run whose simulation this one is attached to."""
    with suppress(OSError):
        return (directory / FIRST_LINK).readlink()
    return None


def leads_to(link: Path, directory: Path) -> bool:
    """A copy of a run has the original's id and links, so only this tells the two apart."""
    try:
        return link.samefile(directory)
    except FileNotFoundError:
        return False


def is_attached_to(first: Path, other: Path) -> bool:
    return leads_to(other / FIRST_LINK, first)


def is_anothers(link: Path, directory: Path) -> bool:
    """Whether it leads to some other directory than this, which is still there."""
    return link.exists() and not leads_to(link, directory)


def on_one_stream(directory: Path) -> list[Path]:
    """All the runs that have shared this one's simulation, the first one first. Empty if it is alone."""
    first = first_of(directory) or directory
    with suppress(OSError):
        named = {link.readlink() for link in (first / ATTACHED_DIRECTORY).iterdir() if "." not in link.name}
        runs = [first, *sorted(each for each in named if not is_anothers(each / FIRST_LINK, first))]
        if runs[1:] and any(leads_to(each, directory) for each in runs):
            return runs
    return []


def note_ended_before(directory: Path, endings: Endings) -> None:
    (directory / ENDED_FILE).write_bytes(msgspec.msgpack.encode(endings))


def as_lines(endings: Endings) -> bytes:
    """For ENDED_LATELY_FILE."""
    return "\n".join(f"{rank} {incarnation} {how} ." for (rank, incarnation), how in endings.items()).encode()


def ended_before(directory: Path) -> Endings:
    """The files are not synced or copied. Without them, the ledger calls those samples open."""
    endings: Endings = {}
    with suppress(OSError):
        for rank, incarnation, how in _ENDING.findall((directory / ENDED_LATELY_FILE).read_bytes()):
            endings[int(rank), int(incarnation)] = how.decode()
    with suppress(OSError, msgspec.DecodeError):
        endings |= msgspec.msgpack.decode((directory / ENDED_FILE).read_bytes(), type=Endings)
    return endings


def finished_ranks(endings: Endings) -> set[int]:
    return {rank for (rank, _), how in endings.items() if how == "finished"}


def links_with_id(first: Path, run: Run) -> list[Path]:
    """Those that want samples for this run, or for a copy of it."""
    names = wanting_samples(first)
    return [first / ATTACHED_DIRECTORY / name for name in names if name.startswith(f"{run.config.run.id}.")]


def withdraw(first: Path, run: Run) -> None:
    """The feeders sign off from that run, when they next look."""
    for link in links_with_id(first, run):
        if not is_anothers(link, run.directory):
            link.unlink(missing_ok=True)
