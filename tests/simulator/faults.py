"""What can go wrong. Each run draws from a few kinds of fault only, so that rare ones get to pile up.

A fault books its own end with `_until`, and `heal` ends all that are left. One keeper is the run's victim
and may lose its files any number of times; the promises do not cover two.
"""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from headrace.core import messages
from headrace.core.stored.records import CommitPointer
from tests.simulator import grey
from tests.simulator.network import End
from tests.simulator.phases import PHASES
from tests.simulator.scenario import GREY, IN_PARTS
from tests.simulator.site import Post, Site
from tests.simulator.storage import Platter
from tests.simulator.world import Action

ROLES = ("keeper", "stager", "stager", "trainer", "feeder")
WORST_MOMENTS = (
    *(
        "Block",
        "Taken",
        "Gradient",
        "Slice",
        "Slice",
        "Update",
        "Verdict",
        "Reached",
        "Committed",
        "BatchRef",
    ),
    *(
        "Snapshot",
        "WantSnapshot",
        "LoggedUpdate",
        "FileChunk",
        "Stored",
        "EventBatches",
        "NewLayout",
        "StagerJoin",
    ),
    *("Attach", "Keep", "Expelled", "GroupReport", "FeederReports"),
    *("Begin", "Slot", "Written", "Written", "MeanArrived", "StartBy", "Withdrawn", "WantSlices"),
    *("Save", "Saved", "Load", "Collect", "WantChunk", "WantChunk"),
)
KINDS: list[Callable[["Faults"], None]] = []


def fault(method: Callable[["Faults"], None]) -> Callable[["Faults"], None]:
    KINDS.append(method)
    return method


class Faults:
    def __init__(self, site: Site, seed: int) -> None:
        self._site, self._world, self._network = site, site.world, site.network
        self._random = random = Random(f"faults {seed}")
        self._kinds = random.sample(KINDS, random.choice((2, 4, 8, len(KINDS))))
        if site.scenario.late_share:
            others = self._kinds[: random.choice((0, 2, 4, 8))]
            self._kinds = others + [Faults.aim_at_phases] * max(1, len(others))
        if any(seed in seeds for seeds in (*GREY, IN_PARTS[::2])):
            self._kinds += [Faults.turn_grey] * len(self._kinds)
        self._aims: dict[str, None] = {}  # the phases at which a strike is waiting
        self._victim = random.randrange(len(site.platters))
        self._backups: list[tuple[dict, CommitPointer | None]] = [({}, None)]
        self._endings: dict[Action, None] = {}
        self._machines = sorted({post.machine for post in site.posts.values()})
        self._healed = False
        self.fired: Counter[str] = Counter()

    def begin(self) -> None:
        self._healed, self._network.lossy = False, True
        self._world.after(self._random.uniform(0, 2), self._fire)

    def heal(self) -> None:
        self._healed, self._network.lossy = True, False
        self._network.ambushes.clear()
        self._aims.clear()
        self._site.truth.ruined_until = min(self._site.truth.ruined_until, self._world.now + 2)
        while self._endings:
            self._endings.popitem()[0]()

    def _fire(self) -> None:
        if not self._healed:
            kind, platter = self._random.choice(self._kinds), self._site.platters[self._victim]
            self._backups.append((dict(platter.files), platter.pointer))
            self._world.say(f"FAULT {kind.__name__}")
            self.fired[kind.__name__] += 1
            kind(self)
            self._world.after(self._random.expovariate(1 / self._site.scenario.fault_gap_s), self._fire)

    # Processes.

    @fault
    def crash(self) -> None:
        self._kill(self._some(self._random.choice(ROLES)))

    @fault
    def pause(self) -> None:
        self._freeze(self._some(self._random.choice((*ROLES, "rank"))))

    @fault
    def strike_leader(self) -> None:
        self._strike([self._site.posts[f"keeper-{max(0, self._site.truth.pointer.keeper)}"]])

    @fault
    def strike_keepers_majority(self) -> None:
        keepers = self._site.of("keeper")
        self._strike(self._random.sample(keepers, min(2, len(keepers))))

    @fault
    def strike_group(self) -> None:
        for post in self._alive("stager"):
            view = post.program.view
            group = {member.name for member in view.layout.groups[view.group]} if view.members else set()
            self._strike([post for post in self._site.of("stager", "trainer") if post.machine in group])

    @fault
    def strike_machine(self) -> None:
        machine = self._random.choice(self._machines)
        self._strike([post for post in self._site.posts.values() if post.machine == machine])

    @fault
    def power_loss_everywhere(self) -> None:
        for machine in self._machines:
            self._power_off([post for post in self._site.posts.values() if post.machine == machine])

    @fault
    def ambush(self) -> None:
        """Strike the sender or the receiver of the next message of some kind."""

        def spring(end: End) -> None:
            name = self._random.choice((end, end.peer)).process.name
            if self._random.random() < 0.2:
                self._break(end)
            elif name in self._site.posts:
                self._world.after(0, lambda: self._healed or self._strike([self._site.posts[name]]))

        self._network.ambushes[getattr(messages, self._random.choice(WORST_MOMENTS))] = spring

    def aim_at_phases(self) -> None:
        """Slices are fetched only if their spread has stopped, so that aim brings the other with it."""
        phase = self._random.choice(PHASES)
        self._aims |= dict.fromkeys((phase, "spreading") if phase == "fetching" else (phase,))

    def in_phase(self, phase: str) -> None:
        """Pause or crash the process that is in it, the leader, a stager, a trainer or a whole node."""
        random, site = self._random, self._site
        if phase not in self._aims or random.random() < 0.5:  # so not always at the phase's first event
            return
        del self._aims[phase]
        here, leader = site.posts[self._world.running.name], site.posts[f"keeper-{site.truth.pointer.keeper}"]
        node = here.machine if here.role == "stager" else random.choice(site.of("stager") or [here]).machine
        there = [post for post in site.of("stager", "trainer") if post.machine == node]
        trainer = [post for post in there if post.role == "trainer"][-1:]
        victims = random.choice(([here], [leader], self._alive("stager"), trainer, there))
        how, blow = random.choice((("crash", self._kill), ("pause", self._freeze)))

        def strike() -> None:
            if not self._healed and any(post.alive and post.process.awake for post in victims):
                self._world.say(f"{how} while {phase}")
                site.truth.counts[f"{how}_while_{phase}"] += 1
                blow(victims)

        self._world.after(0, strike)

    @fault
    def skew_clock(self) -> None:
        for post in self._alive("keeper"):
            post.process.skew_s = self._random.choice((-3600, -2, 2, 3600))

    # The network.

    @fault
    def break_links(self) -> None:
        for post in self._alive("keeper", "stager", "feeder"):
            share = self._random.choice((0.3, 1))
            for end in list(post.process.ends):
                if end.up and self._random.random() < share:
                    self._break(end)

    @fault
    def cut_pair(self) -> None:
        one, other = self._random.sample(self._machines, 2)
        self._cut([one], [other], both_ways=self._random.random() < 0.5)

    @fault
    def cut_off(self) -> None:
        sides = [self._random.choice(self._machines)], self._machines
        self._cut(*self._random.sample(sides, 2), both_ways=self._random.random() < 0.5)

    @fault
    def partition(self) -> None:
        machines = self._random.sample(self._machines, len(self._machines))
        half = len(machines) // 2
        self._cut(machines[:half], machines[half:], both_ways=self._random.random() < 0.7)

    @fault
    def delay(self) -> None:
        machine = self._random.choice(self._machines)
        self._network.slow[machine] = self._random.choice((0.02, 0.1, 0.5))
        self._until(lambda: self._network.slow.pop(machine, None))

    def turn_grey(self) -> None:
        site, pick = self._site, self._random.choice
        machine = pick((pick(self._machines), *(post.machine for post in site.of("stager"))))
        if self._random.random() < 0.25:
            machine = f"keeper-{max(0, site.truth.pointer.keeper)}"
        begin, *how = pick(
            (
                (grey.thin_link, pick((0.1, 0.5, 2.0)), pick((None, "in", "out"))),
                (grey.lossy_link, pick((0.02, 0.05, 0.2))),
                (grey.throttle, pick((0.05, 0.18)), pick((0.02, 0.05))),
                (grey.flap, pick((0.2, 1.0)), pick((0.3, 1.0))),
            )
        )
        self._world.say(f"{begin.__name__} {machine} {how}")
        self._hinder([machine], self._machines, begin(site, machine, *how))

    # The store and the disks.

    @fault
    def store_trouble(self) -> None:
        self._for_a_while(self._site.consensus.troubles, self._random.choice((0.1, 0.5, 1.0)))

    @fault
    def slow_disk(self) -> None:
        self._for_a_while(self._random.choice(self._site.platters).slow, self._random.choice((0.1, 0.5, 1.5)))

    @fault
    def full_disk(self) -> None:
        platter = self._random.choice(self._site.platters)
        platter.full += 1
        self._until(lambda: setattr(platter, "full", platter.full - 1))

    @fault
    def old_or_empty_disk(self) -> None:
        if platter := self._damage():
            self._kill([self._site.posts[f"keeper-{self._victim}"]])
            files, platter.pointer = self._random.choice(
                (self._backups[0], self._random.choice(self._backups))
            )
            platter.files, platter.unsynced_removals = dict(files), {}

    @fault
    def corrupt_files(self) -> None:
        if platter := self._damage():
            for file in platter.files:
                if file.kind == "checkpoint" or self._random.random() < 0.2:
                    platter.files[file] = b"rot"

    @fault
    def ruin_checkpoint(self) -> None:
        """Every copy at once, until somebody puts a good one back."""
        truth, platters = self._site.truth, self._site.platters
        commit = truth.pointer.commit
        holders = [platter for platter in platters if commit and platter.holds(commit.file)]
        if not holders or len(truth.damaged) == len(platters):
            return
        good, damaged = holders[0].files[commit.file], truth.damaged
        truth.damaged, truth.ruined_until = list(platters), float("inf")
        for platter in holders:
            platter.files[commit.file] = b"rot"

        def put_back() -> None:
            for platter in platters:
                platter.files[commit.file] = good
            truth.damaged = damaged

        self._until(put_back)

    # The user's side.

    @fault
    def lose_all_trainers(self) -> None:
        if self._random.random() < 0.6:
            return self._kill(self._site.of("trainer"))
        self._leave([post for post in self._site.of("trainer") if post.alive])

    @fault
    def trainer_leaves(self) -> None:
        self._leave(self._alive("trainer"))

    @fault
    def trainers_join(self) -> None:
        """Under names that are taken."""
        site = self._site
        room = 2 * len(site.scenario.homes) + 2 - len(site.of("trainer"))
        for _ in range(min(room, self._random.choice((1, len(site.scenario.homes))))):
            site.add_trainer(f"node-{self._random.randrange(site.scenario.stagers)}", "trainer-0")

    @fault
    def slow_trainer(self) -> None:
        """For good, if it is only half as fast."""
        for post in self._alive("trainer"):
            post.program.slowness = self._random.choice((2, 10, 40))
            self._until(partial(setattr, post.program, "slowness", 2))

    @fault
    def bad_batch(self) -> None:
        for post in self._alive("trainer"):
            if self._random.random() < 0.6:
                post.program.replica.non_finite = True
            else:
                post.program.skipping = True

    @fault
    def meddling_trainer(self) -> None:
        for post in self._alive("trainer"):
            post.program.meddling = self._random.choice(("during", "after"))

    @fault
    def optimizer_glitch(self) -> None:
        for post in self._alive("trainer"):
            post.program.replica.glitch = True

    @fault
    def rank_dies(self) -> None:
        self._kill(self._some("rank"))

    @fault
    def rank_rewinds(self) -> None:
        for post in self._alive("rank"):
            post.program.step = max(0, post.program.step - 3) if post.program.step > 4 else post.program.step

    @fault
    def huge_step(self) -> None:
        for post in self._alive("rank"):
            post.program.swell = 12

    def _break(self, end: End) -> None:
        for trainers_end in (end, end.peer):
            if trainers_end.process.name.startswith("trainer"):
                return trainers_end.peer.refuse()
        end.snap()

    def _some(self, role: str) -> list[Post]:
        posts = self._site.of(role)
        return self._random.sample(
            posts, min(len(posts), self._random.choice((1, 1, 2, 1 + len(posts) // 8)))
        )

    def _alive(self, *roles: str) -> list[Post]:
        """One, if there is one."""
        posts = [post for post in self._site.of(*roles) if post.alive]
        return self._random.sample(posts, min(1, len(posts)))

    def _until(self, ending: Callable[[], object]) -> None:
        def end() -> None:
            self._world.say("a fault ends")
            self._endings.pop(end, None)
            ending()

        lost_after_s = self._site.scenario.config.run.lost_after_s
        longest_s = self._random.choice((0.1, 0.5, 2.5, 2.5, 1.5 * lost_after_s, 10))
        self._endings[end] = None
        self._world.after(longest_s * self._random.uniform(0.3, 1), lambda: end in self._endings and end())

    def _for_a_while(self, spells: list[float], value: float) -> None:
        spells.append(value)
        self._until(partial(spells.remove, value))

    def _strike(self, posts: list[Post]) -> None:
        self._random.choice((self._kill, self._freeze, self._isolate, self._power_off))(posts)

    def _hold(self, posts: list[Post]) -> None:
        def release() -> None:
            for post in posts:
                post.holds -= 1
                self._site.restart(post)

        for post in posts:
            post.holds += 1
        self._until(release)

    def _kill(self, posts: list[Post]) -> None:
        self._world.say(f"kill {[post.name for post in posts]}")
        self._hold(posts)
        for post in posts:
            if post.alive:
                post.process.exit()

    def _leave(self, posts: list[Post]) -> None:
        self._hold(posts)
        for post in posts:
            post.program.leaving = True

    def _freeze(self, posts: list[Post]) -> None:
        self._world.say(f"pause {[post.name for post in posts]}")
        processes = [post.process for post in posts if post.alive]
        for process in processes:
            process.pause()
        feeding = [process.machine for process in processes if process in self._site.feeders]
        self._hinder(feeding, self._machines, lambda: [process.resume() for process in processes])

    def _isolate(self, posts: list[Post]) -> None:
        inside = sorted({post.machine for post in posts})
        self._cut(inside, [machine for machine in self._machines if machine not in inside], both_ways=True)

    def _power_off(self, posts: list[Post]) -> None:
        """Nobody is told that the links have gone until the machines answer again."""
        machines = {post.machine for post in posts}
        self._isolate(posts)
        self._kill([post for post in self._site.posts.values() if post.machine in machines])
        for index, platter in enumerate(self._site.platters):
            if f"keeper-{index}" in machines:
                platter.lose_power()

    def _cut(self, left: list[str], right: list[str], both_ways: bool) -> None:
        self._world.say(f"cut {left} {'<->' if both_ways else '->'} {right}")
        cuts = [(frozenset(left), frozenset(right)), (frozenset(right), frozenset(left))][: 1 + both_ways]
        self._network.cuts += cuts
        self._hinder(left, right, lambda: [self._network.mend(cut) for cut in cuts])

    def _hinder(self, left: list[str], right: list[str], ending: Callable[[], object]) -> None:
        began = self._world.now

        def end() -> None:
            self._site.truth.hindrances.append((began, self._world.now, left, right))
            ending()

        self._until(end)

    def _damage(self) -> Platter | None:
        truth, platters = self._site.truth, self._site.platters
        if len(platters) == 1 or len(truth.damaged) == len(platters):
            return None
        self._world.say(f"damage keeper-{self._victim}")
        truth.damaged = [platters[self._victim]]
        return platters[self._victim]
