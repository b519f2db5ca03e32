"""What befalls which node, and when. Every system gets the same schedule for the same seed.

A schedule is a row of *stretches*, each measured by itself. Times are seconds after the window opens.
"""

import itertools
import random
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

WARM_S = 6.0  # before the first stretch
REST_S = 4.0  # between two grey faults


class Spell(Struct, frozen=True):
    """`slow` compute and `thin` links take `amount` times as long. `lossy` links lose `amount` percent."""

    kind: Literal["slow", "thin", "lossy", "paused", "trainer_paused", "dead"]
    who: (
        int | Literal["leader", "etcd_leader", "standby"]
    )  # a training node, or whichever keeper then is that
    amount: float = 0.0
    ways: tuple[str, ...] = ("in", "out")  # of a thin link
    turns_s: tuple[float, float] | None = None  # it comes and goes: so long on, and so long off
    at_s: float = 0.0
    for_s: float = 0.0


class Stretch(Struct, frozen=True):
    name: str
    at_s: float
    for_s: float
    spells: list[Spell] = []

    @property
    def end_s(self) -> float:
        return self.at_s + self.for_s


# The seed chooses the training node, in place of the 0.
GREY = {
    "link_tenth": Spell("thin", 0, 10),
    "link_thirtieth": Spell("thin", 0, 30),
    "link_in": Spell("thin", 0, 30, ways=("in",)),
    "link_out": Spell("thin", 0, 30, ways=("out",)),
    "lossy": Spell("lossy", 0, 5),
    "flapping": Spell("lossy", 0, 100, turns_s=(1, 1)),
    "throttled": Spell("paused", 0, turns_s=(0.2, 0.05)),
    "leader_link": Spell("thin", "leader", 30),
    "leader_lossy": Spell("lossy", "leader", 5),
    "leader_flapping": Spell("lossy", "leader", 100, turns_s=(1, 1)),
    "leader_throttled": Spell("paused", "leader", turns_s=(0.18, 0.02)),
    "etcd_throttled": Spell("paused", "etcd_leader", turns_s=(0.15, 0.05)),
    "standby_throttled": Spell("paused", "standby", turns_s=(0.15, 0.05)),
}
ALWAYS_PAUSED_S = {"always_paused": 2.0, "always_paused_briefly": 0.3}  # as one node wakes, the next stops
FAULTS = (*GREY, *ALWAYS_PAUSED_S)

# The weather of a job on 2,048 nodes. journal/measuring-the-weather.md gives the basis of each number.
PAUSES_A_MINUTE, PAUSE_S = 8, (0.1, 0.5)
FREEZES_A_MINUTE, FREEZE_S = 0.8, 2.0
ALWAYS_SLOW_TIMES = 1.1
SLOW_SHARE, SLOW_TIMES = 0.73, 1.25
CONGESTED_SHARE, CONGESTED_TIMES = 0.8, 4
RARE_A_MINUTE = {"link_down": 0.04, "death": 0.009}  # each is played once, and charged at this rate
LINK_DOWN_S, RARE_S = 5.0, 12.0


def thin(seconds: float) -> list[Stretch]:
    return [Stretch("thin", WARM_S, seconds)]


def bad_link(seconds: float, nodes: int, seed: int) -> list[Stretch]:
    """The link goes bad as the stretch begins, so the time that it takes to notice counts."""
    spell = Spell("thin", random.Random(seed).randrange(nodes), 10, at_s=WARM_S, for_s=seconds)
    return [Stretch("bad_link", WARM_S, seconds, [spell])]


def grey(seconds: float, nodes: int, seed: int, faults: list[str]) -> list[Stretch]:
    """Calm comes only first, so that harm which outlasts one fault cannot flatter the next."""
    stretches = [Stretch("calm", WARM_S, seconds)]
    at_s = stretches[0].end_s
    for name in faults:
        order = random.Random(f"{seed} {name}").sample(range(nodes), nodes)
        if name in GREY:
            spell = GREY[name]
            spells = [replace(spell, who=spell.who or order[0], at_s=at_s, for_s=seconds)]
        else:
            count = max(1, round(seconds / ALWAYS_PAUSED_S[name]))
            each_s = seconds / count
            spells = [
                Spell("paused", order[n % nodes], at_s=at_s + n * each_s, for_s=each_s) for n in range(count)
            ]
        stretches.append(Stretch(name, at_s, seconds, spells))
        at_s += seconds + REST_S
    return stretches


def fleet(seconds: float, nodes: int, seed: int) -> list[Stretch]:
    """Short events come at random moments, but in their expected number and with their expected length."""
    rng, calm = random.Random(seed), Stretch("calm", WARM_S, seconds / 5)
    victims, at_s = itertools.cycle(rng.sample(range(nodes), nodes)), calm.end_s
    # The two long states overlap for as long as independent ones would.
    congested_at_s = at_s + SLOW_SHARE * (1 - CONGESTED_SHARE) * seconds
    spells = [
        Spell("slow", next(victims), ALWAYS_SLOW_TIMES, at_s=at_s, for_s=seconds),
        Spell("slow", next(victims), SLOW_TIMES, at_s=at_s, for_s=SLOW_SHARE * seconds),
        Spell("thin", next(victims), CONGESTED_TIMES, at_s=congested_at_s, for_s=CONGESTED_SHARE * seconds),
    ]
    pauses, (least_s, most_s) = round(PAUSES_A_MINUTE * seconds / 60), PAUSE_S
    events = [("trainer_paused", least_s + (most_s - least_s) * (n + 0.5) / pauses) for n in range(pauses)]
    events += [("paused", FREEZE_S)] * round(FREEZES_A_MINUTE * seconds / 60)
    for kind, for_s in events:
        spells.append(Spell(kind, next(victims), at_s=at_s + rng.uniform(0, seconds - for_s), for_s=for_s))
    down_at_s, death_at_s = at_s + seconds, at_s + seconds + RARE_S
    down = Spell("lossy", next(victims), 100, at_s=down_at_s + 1, for_s=LINK_DOWN_S)
    death = Spell("dead", next(victims), at_s=death_at_s, for_s=RARE_S)
    return [
        calm,
        Stretch("fleet", at_s, seconds, spells),
        Stretch("link_down", down_at_s, RARE_S, [down]),
        Stretch("death", death_at_s, RARE_S, [death]),
    ]


def live_share(stretch: Stretch, nodes: int) -> float:
    """What the training nodes could compute in this stretch if none waited, over what they could in calm."""
    lost_s = 0.0
    for spell in stretch.spells:
        if spell.kind == "slow":
            lost_s += spell.for_s * (1 - 1 / spell.amount)
        elif spell.kind in ("paused", "trainer_paused", "dead"):
            lost_s += spell.for_s
    return 1 - lost_s / nodes / stretch.for_s
