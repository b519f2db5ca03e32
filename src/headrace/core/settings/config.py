"""The settings in run.toml. docs/configuration.md describes each for users."""

import ipaddress
import re
import tomllib
from typing import Annotated, Literal, get_args, get_type_hints

import msgspec
from msgspec import Meta, Struct, field

from headrace.core.errors import HeadraceError

MB = 1 << 20
Positive = Annotated[float, Meta(gt=0, le=1e9)]
Size = Annotated[float, Meta(ge=0, le=1e9)]  # in MB; 0 leaves it to memory_budget.py
LEAST_MEMORY_MB = 128
MOST_CARDS = 16
Weight = Annotated[float, Meta(ge=1e-9, le=1e9)]
Count = Annotated[int, Meta(ge=0, lt=1 << 31)]
TOOK_SHORT_STRETCHES = 5  # the last format in which pairs might outlast a held-out stretch
HeldOutDraw = Literal["digits", "aligned", "dealt", "lattice", "rank"]


class Section(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class RunSettings(Section, frozen=True):
    keepers: tuple[str, ...] = ("127.0.0.1:7400",)  # each keeper's etcd member takes the next two ports
    seed: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] = 0
    lost_after_s: Annotated[float, Meta(ge=1, le=1e6)] = 5.0
    give_up_s: Annotated[float, Meta(ge=1, le=1e9)] = 3 * 86400.0  # see client/patience.py
    # With "all", nobody who can read or alter packets gets at samples or gradients. It is off because it
    # doubles the processor time for samples (1.3-1.45 to 2.7-3.0 s a GB), and a 64 MB round took 304-454 ms
    # in place of 131-139. Turn it on where others share the network. See journal/relay-and-tls.md.
    tls: Literal["control", "all"] = "control"  # "all" also encrypts samples and gradients
    id: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] = 0  # drawn as the run is made; 0 if it has none
    founding: Annotated[int, Meta(ge=0, le=(1 << 63) - 1)] = 0  # drawn by `headrace init --anew`
    format: Annotated[int, Meta(ge=0, le=1 << 30)] = 0  # the FORMAT in which it was made; 0 if unknown
    was_moved: bool = False  # so a keeper's directory that has other addresses is a copy from before

    def __post_init__(self) -> None:
        if len(self.keepers) not in (1, 3, 5) or len(set(self.keepers)) != len(self.keepers):
            raise ValueError("list 1, 3 or 5 different keepers")
        taken: set[tuple[str, int]] = set()
        for address in self.keepers:
            host, _, port = address.rpartition(":")
            if not (host and _is_keeper_port(port)):
                raise ValueError(f"write the keeper {address!r} as host:port")
            ports = {(host, int(port) + offset) for offset in range(3)}
            if ports & taken:
                raise ValueError("set the ports of one host's keepers 3 apart, as etcd takes the next two")
            taken |= ports


class SimulationSettings(Section, frozen=True):
    # The stream ends once this many have finished; with 0, at `headrace stop`. A ledger may list them all.
    ranks: Annotated[int, Meta(ge=0, le=1 << 22)] = 0
    ranks_per_member: Annotated[int, Meta(ge=0, le=1 << 22)] = 0  # 0 unless the run is an ensemble
    deadline_ms: Annotated[float, Meta(gt=0, le=450)] = 400.0
    ring_mb: Size = 0.0  # the most that one rank's ring may grow to
    memory_mb: Size = 0.0  # for a simulation node's rings and its feeder

    def __post_init__(self) -> None:
        _check_memory(self.memory_mb)
        if self.ranks_per_member and self.ranks % self.ranks_per_member:
            raise ValueError("set ranks to those of all members together: a multiple of ranks_per_member")

    def member_of(self, rank: int) -> int:
        """A run that is no ensemble has only member 0."""
        return rank // self.ranks_per_member if self.ranks_per_member else 0


class DropSettings(Section, frozen=True):
    # "weighted" keeps more of some kinds or ranks under overload. Its gain in learning was not measured. It
    # is off because it biases the mix on purpose: turn it on if a rare kind or region matters most. See
    # journal/promises.md for how it is checked; it has no entry of its own.
    policy: Literal["uniform", "weighted"] = "uniform"
    kind_weights: dict[str, Weight] = field(default_factory=dict)
    rank_weights: dict[str, Weight] = field(default_factory=dict)  # keys such as "7" or "0-63"
    # A limit keeps stale samples out of training. Its gain was not measured. It is off because it drops
    # samples even under a light load: set it if only the latest state is worth learning. See
    # journal/promises.md for how it is checked; it has no entry of its own.
    max_age_s: Annotated[float, Meta(ge=0)] = 0.0  # 0 means no limit

    def __post_init__(self) -> None:
        if self.policy == "uniform" and (self.kind_weights or self.rank_weights):
            raise ValueError('set policy = "weighted" to use weights')
        for ranks in self.rank_weights:
            _rank_range(ranks)

    def weight(self, rank: int, kind: str) -> float:
        """How much likelier these samples are to be kept than the least favoured ones: 1 or more."""
        by_rank = next((w for ranks, w in self.rank_weights.items() if rank in _rank_range(ranks)), 1.0)
        least = min([1.0, *self.kind_weights.values()]) * min([1.0, *self.rank_weights.values()])
        return by_rank * self.kind_weights.get(kind, 1.0) / least


class StagingSettings(Section, frozen=True):
    unseen_mb: Size = 0.0
    reservoir_mb: Size = 0.0
    group_size: Count = 0  # 0 picks it from the number of stagers
    feeder_links: Annotated[int, Meta(ge=1, le=64)] = 16
    held_out_mb: Size = 0.0
    memory_mb: Size = 0.0  # for all that Headrace allocates on a trainer node
    # "memory" sheds nothing until the buffers are full, however long an overload lasts. It is off because
    # that favours early steps (0.68 of the first was used, and 0.01 of the last). Turn it on to train on all
    # of a run that fits in memory. See journal/fair-over-time.md.
    stock: Literal["steps", "memory"] = "steps"  # what limits the unseen samples under overload
    carry_over_mb: Annotated[float, Meta(ge=0, le=1e9)] = 256.0  # each stager's save at a close
    carry_over_s: Annotated[float, Meta(ge=1, le=1e6)] = 30.0
    carry_over_dir: Annotated[str, Meta(pattern=r"^[^\x00]*$")] = ""  # in place of the run's own directory
    # Gradients are striped over these network cards: two carry nearly twice what one does. None is named
    # by default, since a card may lead to a network that the run should stay off. Name them if the training
    # nodes have several fast ones. See journal/stripes.md.
    cards: Annotated[tuple[str, ...], Meta(max_length=MOST_CARDS)] = ()

    def __post_init__(self) -> None:
        _check_memory(self.memory_mb)
        if len({card for card in self.cards if re.fullmatch(r"[\w.:-]{1,15}", card)}) < len(self.cards):
            raise ValueError('name each network card once, and in full, as in cards = ["ib0", "ib1"]')


class TrainingSettings(Section, frozen=True):
    replay_share: Annotated[float, Meta(ge=0, lt=1)] = 0.5
    checkpoint_every_s: Positive = 30.0
    checkpoint_history_mb: Annotated[float, Meta(ge=0, le=1e9)] | Literal["auto"] = "auto"
    update_log_mb: Size = 0.0
    grace_ms: Annotated[float, Meta(ge=0, le=1e6)] = 10.0  # the least that a round waits for a straggler
    # "bfloat16" halves the bytes: with 32 trainers and 64 MB, a round took 207 ms in place of 295. It is off
    # because it rounds gradients, and on one machine it made no more versions (1.00 of float32's). Turn it on
    # if a step is mostly exchange. See journal/bf16.md.
    # "int8" sends 0.26 of the bytes. It is off because it rounds more coarsely, which cost up to 0.3% of
    # held-out loss. Turn it on when the links limit the round, as `plan` and `status` tell.
    # At 25 M parameters and 1 Gbit/s it made 1.7 times DDP's versions. See journal/int8.md.
    wire_dtype: Literal["float32", "bfloat16", "int8"] = "float32"
    # This, and `held_out_members`, give a loss on samples that were never trained on. That is no gain that
    # could be measured. They are off because those samples are lost to training, and the script needs an
    # `evaluate`: set one to see whether the model generalises. See journal/held-out.md and
    # journal/ensembles.md.
    held_out_share: Annotated[float, Meta(ge=0, le=0.5)] = 0.0
    held_out_steps: Annotated[int, Meta(ge=1, le=1 << 62)] = 1  # consecutive ones that are held out together
    held_out_members: tuple[Count, ...] = ()
    held_out_draw: HeldOutDraw = "digits"  # another only for a run of an earlier release: see migrations.py
    evaluate_every: Annotated[int, Meta(ge=1, lt=1 << 31)] = 20  # versions
    # The named score whose lowest value makes a checkpoint the best; after a "-", whose highest.
    best_by: Annotated[str, Meta(max_length=65)] = ""  # by default, the loss on the same held-out samples
    leave_timeout_s: Positive = 300.0  # that `Trainer.close` waits for a commit, beyond the save's own time
    max_replays: Annotated[float, Meta(ge=0, le=1e9)] = (
        32.0  # for each fresh sample; stager/samples/serving.py
    )
    # These two finish a schedule after the stream. With the sampler alone, 299 more versions took a loss from
    # 65.1 to 52.6; the gain in a real run was not measured. They are off because the job then outlasts its
    # simulation: set one if the stream ends while the learning rate is high. See journal/learning.md.
    train_on_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0
    train_on_versions: Count = 0
    wait_for_trainer_s: Positive = 1800.0  # that lives and does not answer; protocol/recovery/absences.py
    wait_for_node_s: Positive = 60.0  # whose trainers may be alive, though no stager answers for it
    hung_after_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # launch/silence.py; 0 for wait_for_trainer_s

    def __post_init__(self) -> None:
        if (self.train_on_s or self.train_on_versions) and not self.replay_share:
            raise ValueError("set replay_share above 0 to train on after the stream, which is done by replay")

    def history_bytes(self, checkpoint_bytes: float) -> float:
        """Each keeper's room for earlier checkpoints, beside the latest."""
        if self.checkpoint_history_mb == "auto":
            return max(10_000 * MB, 4.1 * checkpoint_bytes)  # four, whose headers differ in length
        return self.checkpoint_history_mb * MB

    @property
    def longest_silence_s(self) -> float:
        """Before a launcher restarts a trainer."""
        return self.hung_after_s or self.wait_for_trainer_s

    @property
    def holds_out(self) -> bool:
        return bool(self.held_out_share or self.held_out_members)


class LedgerSettings(Section, frozen=True):
    compact_after_mb: Annotated[float, Meta(gt=0, le=1024)] = 32.0
    # Shrinking takes a full-size archive from 10 GB an hour to 0.58, in a benchmark that flatters it. It is
    # off because old samples lose their versions, and compaction has less headroom. Turn it on for a run
    # whose ledger would fill the keepers' disks. See journal/compaction.md.
    shrink_after_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.0  # 0 keeps all detail
    scrub_mb_s: Positive = 20.0


class Config(Section, frozen=True):
    run: RunSettings = field(default_factory=RunSettings)
    simulation: SimulationSettings = field(default_factory=SimulationSettings)
    drops: DropSettings = field(default_factory=DropSettings)
    staging: StagingSettings = field(default_factory=StagingSettings)
    training: TrainingSettings = field(default_factory=TrainingSettings)
    ledger: LedgerSettings = field(default_factory=LedgerSettings)

    def __post_init__(self) -> None:
        ranks, size, held_out = (
            self.simulation.ranks,
            self.simulation.ranks_per_member,
            self.training.held_out_members,
        )
        if held_out and not size:
            raise ValueError("set simulation.ranks_per_member, as only an ensemble has members to hold out")
        if held_out and ranks and max(held_out) >= ranks // size:
            raise ValueError(f"list held_out_members from 0 to {ranks // size - 1}")


def parse_config(text: bytes, source: str = "run.toml") -> Config:
    try:
        return msgspec.convert(tomllib.loads(text.decode("utf-8-sig")), Config)
    except UnicodeDecodeError:
        raise HeadraceError(f"Correct {source}: it is not UTF-8 text, so save it as that.") from None
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        problem = str(error).replace("`$.", "`")
        problem += _choices_for(problem)
        raise HeadraceError(
            f"Correct {source} (docs/configuration.md lists the settings): {problem}."
        ) from None


def _choices_for(problem: str) -> str:
    """The words that a setting takes, if msgspec has found another there."""
    if not (found := re.fullmatch(r"Invalid enum value .* - at `(\w+)\.(\w+)`", problem, re.DOTALL)):
        return ""
    kind = get_type_hints(get_type_hints(Config)[found[1]])[found[2]]
    words = [word for part in (kind, *get_args(kind)) for word in get_args(part) if isinstance(word, str)]
    choices = [f'"{word}"' for word in words] + ["a number"] * (float in get_args(kind))
    return f", which takes {' or '.join(choices)}"


def check_keeper_hosts(config: Config) -> None:
    """Before they reach etcd, which would commit a host that fits no URL, and then crash at every start."""
    for address in config.run.keepers:
        if not _is_host(address.rpartition(":")[0]):
            raise HeadraceError(f"Write the keeper {address!r} as host:port.")


def is_keeper_address(address: str) -> bool:
    host, _, port = address.rpartition(":")
    return _is_host(host) and len(host) < 256 and _is_keeper_port(port)


def _is_keeper_port(port: str) -> bool:
    return port.isdecimal() and 0 < int(port) < 65534


def _is_host(text: str) -> bool:
    try:
        return ipaddress.IPv6Address(text.removeprefix("[").removesuffix("]")).scope_id is None
    except ValueError:
        return bool(re.fullmatch(r"[A-Za-z0-9_.-]+", text))


def _check_memory(memory_mb: float) -> None:
    if 0 < memory_mb < LEAST_MEMORY_MB:
        raise ValueError(f"set memory_mb to at least {LEAST_MEMORY_MB}, or to 0 for a share of the node's")


def _rank_range(text: str) -> range:
    first, dash, last = text.partition("-")
    last = last if dash else first
    if not (first.isdecimal() and last.isdecimal() and int(first) <= int(last)):
        raise ValueError(f'write the ranks {text!r} as "7" or "0-63"')
    return range(int(first), int(last) + 1)
