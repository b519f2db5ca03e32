"""The kinds of file in and beside a keeper's directory, and what can befall each."""

import contextlib
import random
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

from benchmarks.disks.originals import copy

# By name, where they are in the run's directory. K stands for the keeper's index.
IN_DIRECTORY = {
    "directory": "keeper-K",
    "checkpoint": "keeper-K/checkpoint/*",
    "segment": "keeper-K/segment/*",
    "archive": "keeper-K/archive/*",
    "head": "keeper-K/head.json",
    "mark": "keeper-K/mark.json",
    "identity": "keeper-K/identity.json",
    "home": "keeper-K/home",
    "settled": "keeper-K/settled.json",
    "custody": "keeper-K/etcd.custody",
    "tls": "keeper-K/tls/*",
    "etcd": "keeper-K/etcd",
    "etcd-log": "keeper-K/etcd/member/wal/*.wal",
    "etcd-database": "keeper-K/etcd/member/snap/db",
    "etcd-snapshot": "keeper-K/etcd/member/snap/*.snap",
}
BESIDE = {"reached": "reached-K.json", "exits": "exits.json", "settings": "run.toml", "secret": "secret"}
SAMPLES = "samples"  # what the stagers saved: no run may stop for these, and each must say what is wrong
KINDS = IN_DIRECTORY | BESIDE | {SAMPLES: "carry-over/*.samples"}
SHARED = ("settings", "secret")  # there is one for all keepers here, so three are no better off than one
NEVER_READ = ("lock", "etcd.log", "etcd.log.1", "*.tmp", "*.partial", "compacting/*")
DAMAGES = ("flipped", "torn", "short", "missing", "old", "foreign", "full")


def applies(kind: str, damage: str) -> bool:
    return not (kind in BESIDE and damage == "full") and not (kind in SHARED and damage == "old")


def unknown_files(run: Path) -> list[str]:
    """Those in a keeper's directory that are of no kind above, so that a new one is not left out."""
    patterns = [pattern.replace("K", "0") for pattern in IN_DIRECTORY.values()] + list(NEVER_READ)
    files = (path for path in run.glob("keeper-0/**/*") if path.is_file())
    return sorted(path.name for path in files if not any(map(path.match, patterns)))


def spoil(run: Path, kind: str, keeper: int, damage: str, donor: tuple[Path, int], rng: random.Random) -> str:
    """Says what it did, or nothing if there is no such file. `donor` has the old or the foreign copy.

    A full disk also lacks the file, so that it cannot be written again.
    """
    pattern = KINDS[kind].replace("K", str(keeper))
    if not (paths := sorted(run.glob(pattern))):
        return ""
    if damage in ("old", "foreign"):
        for path in paths:
            _remove(path)
        for source in donor[0].glob(KINDS[kind].replace("K", str(donor[1]))):
            copy(source, paths[0].with_name(source.name) if "*" in pattern else paths[0])
        return pattern
    path = rng.choice([paths[-1], rng.choice(paths)])  # the latest matters most
    if damage in ("missing", "full"):
        if damage == "missing" or kind not in ("directory", SAMPLES):
            _remove(path)
        return str(path.relative_to(run))
    files = [file for file in sorted(path.rglob("*")) if file.is_file()] if path.is_dir() else [path]
    return ", ".join(f"{file.relative_to(run)} at {_mangle(file, damage, rng)}" for file in files)


def _remove(path: Path) -> None:
    shutil.rmtree(path) if path.is_dir() else path.unlink()


def _mangle(path: Path, damage: str, rng: random.Random) -> int:
    """At a byte that is in use, which it returns. As often as not, a cut is near the end."""
    size, content = path.stat().st_size, path.read_bytes().rstrip(b"\0")
    if not (used := [at for at, byte in enumerate(content) if byte]):
        return 0
    at = rng.choice(used if damage == "flipped" else rng.choice([used, used, used[-300:], used[-300:], [0]]))
    with path.open("r+b") as file:
        if damage == "flipped":
            file.seek(at)
            file.write(bytes([content[at] ^ 1 << rng.randrange(8)]))
        else:
            file.truncate(at)
            file.truncate(size if damage == "torn" else at)
    return at


@contextlib.contextmanager
def full_disk(directory: Path) -> Iterator[None]:
    """Needs root. What is written meanwhile is in the directory afterwards."""
    aside = directory.rename(directory.with_name("aside"))
    directory.mkdir(mode=0o700)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "full", directory], check=True)
    try:
        subprocess.run(["cp", "-aT", "--sparse=never", aside, directory], check=True)  # etcd leaves no holes
        shutil.rmtree(aside)
        with contextlib.suppress(OSError), (directory / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 16))
        yield
    finally:
        (directory / "ballast").unlink(missing_ok=True)
        copy(directory, aside)
        subprocess.run(["umount", "--lazy", directory], check=True)
        aside.replace(directory)
