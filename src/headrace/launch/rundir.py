"""Sets a run up: its directory, with the secret and a commented run.toml, and free ports for its keepers."""

import json
import os
import random
import secrets
import socket
import time
from collections.abc import Container, Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from headrace.client.exits import LAUNCHER_LOCK
from headrace.core import durable
from headrace.core.errors import HeadraceError
from headrace.core.messages import Ask
from headrace.core.settings.config import Config, check_keeper_hosts, parse_config
from headrace.core.settings.run import Run, check_has_locks, check_path, create_secret, is_held, locked
from headrace.core.stored import forget_notes
from headrace.core.stored.migrations import FORMAT
from headrace.ring.lost_calls import notes_of_calls
from headrace.transport.keepers import ask
from headrace.transport.local import count_ours

Settings = Mapping[str, Mapping[str, Any]]

NOTES = {
    "keepers": "1, 3 or 5 of host:port. Each keeper's etcd member takes the next two ports.",
    "id": "Tells this run from any other that has the same secret. Leave it as it is.",
    "founding": "Tells this run from an earlier one with the same id. `headrace init --anew` draws it.",
    "format": "Says which release made the run. Leave it as it is.",
    "was_moved": "Says that the keepers have been moved. Leave it as it is.",
    "seed": "Keys the permutation that decides which samples go first.",
    "lost_after_s": "A node that is silent for this long is declared lost, with the samples that it held.",
    "give_up_s": "What was started by hand waits for so long for keepers, or for ranks that have all gone.",
    "tls": 'Control and file links are always under TLS. With "all", so are samples and gradients.',
    "ranks": "The stream ends once this many ranks have finished; with 0, at `headrace stop`.",
    "ranks_per_member": "For an ensemble: the ranks of each member. `ranks` then counts those of all.",
    "deadline_ms": "A step's time for copying, at most 450. What is not copied by then is dropped.",
    "ring_mb": "The most that one rank's ring may grow to; 0 divides memory_mb among the node's ranks.",
    "memory_mb": "For all that Headrace allocates on one such node; 0 takes a share of what the node has.",
    "policy": '"uniform" gives every sample the same chance; "weighted" uses the weights below.',
    "kind_weights": "Such as { particles = 2.0 }. A kind that is not named weighs 1.",
    "rank_weights": 'Such as { "0-63" = 2.0 }. A rank that is not named weighs 1.',
    "max_age_s": "Unseen samples older than this are dropped; 0 means no limit.",
    "unseen_mb": "Each stager's room for samples that have not been trained on yet; 0 goes by memory_mb.",
    "reservoir_mb": "Each stager's room for seen samples from the whole run, to replay; 0 goes by memory_mb.",
    "stock": 'What limits unseen samples under overload: "steps" (a few steps\' worth), or "memory".',
    "group_size": "Stagers in a group; 0 picks it from their number.",
    "cards": 'The network cards that a training node stripes gradients over, such as ["ib0", "ib1"].',
    "feeder_links": "The most stagers that a feeder sends to at a time.",
    "held_out_mb": "Each stager's room for held-out samples from the whole run; 0 goes by memory_mb.",
    "carry_over_mb": "The most that each stager saves for the next job; with 0, no sample is written.",
    "carry_over_s": "The longest that a close waits for that save.",
    "carry_over_dir": "Where it goes, if not in the run's directory.",
    "replay_share": "The share of each batch that is replayed.",
    "checkpoint_every_s": "The interval between committed checkpoints.",
    "checkpoint_history_mb": "Each keeper's room for earlier checkpoints, which you can go back to.",
    "update_log_mb": "Recent updates kept for trainers that fell behind; 0 goes by memory_mb.",
    "grace_ms": "The least that a round waits for a trainer that is late.",
    "wire_dtype": '"bfloat16" rounds gradients to half the bytes, and "int8" to a quarter, for thin links.',
    "held_out_share": "The share of the steps that is never trained on, and kept for evaluation.",
    "held_out_steps": "Steps are held out in stretches of this many. Give ten times a pair's span.",
    "held_out_members": "Such as [3, 7]: members of an ensemble that are held out whole.",
    "held_out_draw": "Only for a run that an earlier release began, whose keepers then log what to set.",
    "evaluate_every": "Versions between two evaluations on held-out samples.",
    "best_by": 'The score that picks the best checkpoint, if not the held-out loss; "-name" for its highest.',
    "leave_timeout_s": "How long a trainer that leaves waits for its commit, before it raises.",
    "max_replays": "Replays stand in for missing fresh samples, up to this many for each fresh one.",
    "train_on_s": "Train on the reservoirs for this long after the stream has ended and been drained.",
    "train_on_versions": "Or for this many versions. If both are set, the first to be reached ends the run.",
    "wait_for_trainer_s": "How long to wait for busy trainers that are needed, before undoing their work.",
    "wait_for_node_s": "The same for a node on which no stager answers, whose trainers may have died.",
    "hung_after_s": "A launcher restarts a trainer that makes no call for so long; 0 for wait_for_trainer_s.",
    "compact_after_mb": "Segments of the ledger are compacted into Parquet when they come to this much.",
    "shrink_after_s": "Older records keep a sample's state and reason, not its version; 0 keeps all.",
    "scrub_mb_s": "The rate at which each keeper reads its copy of the ledger, to find and repair damage.",
}

FIRST_PORT = 10_002
ASK_S, DYING_S = 1.0, 5.0


def claim_directory(directory: Path, patience_s: float = 0) -> AbstractContextManager[object]:
    """Makes the directory if need be, and keeps other launchers out of it during the block."""
    check_path(directory)
    return locked(directory / LAUNCHER_LOCK, "stop that run, or choose another path", patience_s)


def claim_secret(run: Run) -> AbstractContextManager[object]:
    """Keep a second run on this machine from using the same secret, with which it would join this one."""

    # Anybody can bind a name that was seen before, so each claim has a new one, and only this user's count.
    def name_for(inode: str) -> str:
        return f"headrace-launcher-{run.key(f'launcher/{inode}').hex()[:32]}"

    claim = socket.socket(socket.AF_UNIX)
    claim.bind(f"\0{name_for(str(os.fstat(claim.fileno()).st_ino))}")
    if count_ours(name_for) > 1:
        claim.close()
        raise HeadraceError(
            f"A run on this machine has the same secret as {run.directory}, which may be a copy of it: "
            "wait for it to end, or give this one a new secret and, by `headrace move`, other ports."
        )
    return claim


def check_keepers_have_locks(run: Run) -> None:
    """For a launcher that has claimed the directory. A keeper's own may be a link to another file system."""
    for index in range(len(run.config.run.keepers)):
        is_there = run.keeper_directory(index).exists()
        check_has_locks(run.keeper_lock(index) if is_there else run.directory / LAUNCHER_LOCK)


def check_not_live(run: Run) -> None:
    """For a launcher that would start all the keepers. Those of one that was just killed get time to go."""
    keepers, give_up_at = range(len(run.config.run.keepers)), time.monotonic() + DYING_S
    while any(is_held(run.keeper_lock(index)) for index in keepers) or ask(run, Ask(), ASK_S).alive:
        if time.monotonic() > give_up_at:
            raise HeadraceError(
                f"{run.directory} is in use, by keepers that are running already: stop that run first. "
                "To add a trainer to it, start `headrace stager` and then the training program."
            )
        time.sleep(0.2)


def create_run(directory: Path, settings: Settings) -> None:
    run = settings.get("run", {})
    if isinstance(run, Mapping):  # or else `render` says what is wrong
        settings = {**settings, "run": {"id": 1 + secrets.randbelow((1 << 63) - 1), "format": FORMAT, **run}}
    text = render(settings)
    draft = directory / "run.toml.new"
    try:
        create_secret(directory)
        remove_orders_to_forget(directory)
        draft.write_text(text)
        durable.rename(draft, directory / "run.toml")  # an empty one would read as all the defaults
        durable.sync_folder(directory.absolute().parent)
    except OSError as error:
        raise HeadraceError(f"Cannot write in {directory} ({error.strerror}): choose another path.") from None


def remove_orders_to_forget(directory: Path) -> None:
    """Those that an earlier run has left at the same path."""
    for note in (
        *(directory / forget_notes.FOLDER).glob(f"*{forget_notes.SUFFIX}"),
        *notes_of_calls(directory),
    ):
        note.unlink(missing_ok=True)


def render(settings: Settings) -> str:
    """The text of run.toml. Settings that were not given appear as comments, with their defaults."""
    defaults = msgspec.to_builtins(Config())
    lines = ["# A Headrace run. Every machine needs the same copy of this file, and of the secret."]
    for section in defaults | dict(settings):
        given = settings.get(section, {})
        if not isinstance(given, Mapping):
            raise HeadraceError(f"Put {section!r} in its section, as in {{'staging': {{'group_size': 4}}}}.")
        lines += ["", f"[{section}]"]
        for key, value in (defaults.get(section, {}) | dict(given)).items():
            lines += [f"# {NOTES[key]}"] if key in NOTES else []
            lines.append(f"{'' if key in given else '# '}{key} = {_toml(value)}")
    text = "\n".join(lines) + "\n"
    check_keeper_hosts(parse_config(text.encode(), "the settings"))
    return text


def _toml(value: object) -> str:
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_toml(str(key))} = {_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, float):
        return str(float(value))  # JSON has another word for `inf`
    return json.dumps(value.item() if isinstance(value, np.generic) else value, ensure_ascii=False)


@contextmanager
def free_keepers(count: int, but: Container[str] = ()) -> Iterator[list[str]]:
    """Free ports for keepers on this machine.

    A port is only found free, not held, since the keeper must bind it. So launchers also claim each triple by
    an abstract socket, which the kernel frees with its owner; and the ports lie below the ephemeral range,
    where no outgoing connection can take one while its keeper is restarting.

    Addresses, each with the two ports after it, that no other launcher picks during the block.
    """
    ephemeral = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
    # Where nearly every port is ephemeral there is no safe one, and a free one has to do.
    ports = list(range(FIRST_PORT, (ephemeral if ephemeral > FIRST_PORT + 1000 else 32768) - 2, 3))
    ports = [port for port in ports if f"127.0.0.1:{port}" not in but]
    random.SystemRandom().shuffle(ports)
    with ExitStack() as claims:
        found: list[str] = []
        while len(found) < count:
            if not ports:
                raise HeadraceError("No port is free for a keeper: name some in run.keepers.")
            if claim := _claim(port := ports.pop()):
                claims.enter_context(claim)
                found.append(f"127.0.0.1:{port}")
        yield found


def _claim(port: int) -> socket.socket | None:
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0headrace-port-{port}")
        for offset in range(3):
            with socket.socket() as probe:
                probe.bind(("127.0.0.1", port + offset))
    except OSError:
        claim.close()
        return None
    return claim
