"""Followers amid every seed's faults, with faults of their own; and a large tree of them by itself."""

from functools import partial
from random import Random

import numpy as np
import pytest

from headrace.core.columns import checksum
from headrace.core.host import AwakeClock, Receiver
from headrace.core.layout import Member
from headrace.core.messages import Answer, Hello, LentFile, Standing, WantDonor
from headrace.core.stored.records import FileRef
from headrace.core.transfer.weight_tree import BEAT_S, SPARE_PLACES, Branch, WeightsFile
from headrace.follower.member import PLACES, TreeMember
from headrace.follower.service import MAX_LINKS
from headrace.stager.training import followers
from headrace.stager.training.followers import FollowerLinks
from tests.protocol import script
from tests.simulator import story
from tests.simulator.model import digest_of
from tests.simulator.network import Network
from tests.simulator.scenario import RETRAINED
from tests.simulator.world import Process, World

pytestmark = pytest.mark.long
FOLLOWERS = 6


class Watcher(Receiver):
    """A follower's process, but for the checkpoints that it would read. It starts again when it is killed."""

    def __init__(self, network, machine, find, is_reachable=True, lender=None):
        self._lender = lender
        self._network, self._machine, self._find, self._is_reachable = network, machine, find, is_reachable
        self.got, self.committed, self._asked = {}, set(), []
        self._start()

    @property
    def version(self):
        return self.member.whole.version if self.member.whole else -1

    def _start(self):
        again = partial(self._network.world.after, 0.3, self._start)
        self.process = process = Process(self._network, self._machine, self._machine, again)
        allocate, look = partial(np.empty, dtype=np.uint8), partial(self._find, self)
        self.member = TreeMember(
            process, "model", allocate, self._note, partial(self._later, look), self._lender
        )
        address = self._network.listen(process, f"{self._machine}:0", self.member, MAX_LINKS)
        self.member.address = address if self._is_reachable else f"{self._machine}:1"
        self._later(look, 0)

    def _later(self, look, failed):
        self.process.after(0.3, partial(look, failed))

    def _note(self):
        if whole := self.member.whole:
            assert self.got.setdefault(whole.version, digest_of(whole.data)) == digest_of(whole.data)
        self.committed |= set(filter(self.member.standing.covers, [*self.got][-3:]))

    def ask_keepers(self, keepers, failed):
        while self._asked:
            self._asked.pop().close()
        if self.member._root is None:
            self._asked = [self.process.dial(address, self) for address in keepers]
            for link in self._asked:
                link.send(WantDonor("weights", failed))
            self._later(partial(self.ask_keepers, keepers), failed)

    def on_message(self, link, message, payload):
        link.close()
        if isinstance(message, Answer) and message.donor:
            self.member.join(message.donor)


def strike(world, random, watchers, for_s, every_s):
    def one(process, pause_s):
        if pause_s:
            process.pause()
            world.after(pause_s, process.resume)
        else:
            process.exit()

    for _ in range(int(for_s / every_s)):
        victim, pause_s = random.choice(watchers), random.choice((0, 0.5, 3.0))
        world.after(random.uniform(0, for_s), lambda w=victim, s=pause_s: one(w.process, s))


def follow(seed, monkeypatch):
    """Returns the violations, and how many versions were delivered."""
    play, require_progress, sites, watchers = story._play, story._require_progress, [], []

    def play_with_followers(site, faults, result):
        def find(watcher, failed):
            watcher.ask_keepers(site.scenario.config.run.keepers, failed)

        if not sites:
            watchers.extend(Watcher(site.network, f"desk-{n}", find) for n in range(FOLLOWERS))
        sites.append(site)
        strike(site.world, Random(seed), watchers, site.scenario.faults_s, 1.0)
        play(site, faults, result)

    def require_news(site):
        recovery_s, version = require_progress(site), max(site.truth.decided)
        story._await(site.world, 15.0, lambda: "a follower lags" * any(w.version < version for w in watchers))
        return recovery_s

    with monkeypatch.context() as patch:
        patch.setattr(story, "_play", play_with_followers)
        patch.setattr(story, "_require_progress", require_news)
        violations = story.simulate(seed).violations
    truth = sites[0].truth
    decisions = {pointer.decision for pointer in truth.pointers if pointer.decision}
    on_record = {pointer.decision.version: pointer.state for pointer in truth.pointers if pointer.state}
    on_record |= {each.version - 1: each.base_state for each in decisions if each.base_state}
    undone = {
        v for each in decisions if each.restores is not None for v in range(each.restores + 1, each.version)
    }
    for watcher in watchers:
        violations += [("wrong weights", v) for v, state in watcher.got.items() if on_record.get(v) != state]
        violations += [("not committed", v) for v in watcher.committed & undone]
    return violations, sum(len(watcher.got) for watcher in watchers)


@pytest.mark.parametrize("seeds", [range(1, 5), range(9, 13), RETRAINED[1:4]], ids=str)
def test_followers_get_only_the_weights_on_record_and_break_no_promise(seeds, monkeypatch):
    results = {seed: follow(seed, monkeypatch) for seed in seeds}
    assert not {seed: violations for seed, (violations, _) in results.items() if violations}
    assert sum(delivered for _, delivered in results.values()) > 5 * FOLLOWERS * len(seeds)


def test_weights_that_are_given_out_unconfirmed_are_caught(monkeypatch):
    def trust(self, feed):
        if feed.unconfirmed:
            feed.branch.offer(feed.unconfirmed[0])
            feed.unconfirmed = None

    monkeypatch.setattr(FollowerLinks, "_confirm", trust)
    assert any(what == "wrong weights" for seed in range(1, 100) for what, _ in follow(seed, monkeypatch)[0])


@pytest.mark.parametrize("fits", [True, False])
def test_the_stagers_copies_come_out_of_its_buffers_or_else_it_makes_none(fits, monkeypatch, capsys):
    monkeypatch.setattr(followers, "MOST_COPIES", 3 if fits else 10**6)
    with script.story(homes=(0,), staging={"memory_mb": 256, "reservoir_mb": 0}) as run:
        view, keepers = run.site.posts["stager-0"].program.view, run.site.scenario.config.run.keepers
        before = view.budget.reservoir_bytes
        watcher = Watcher(run.site.network, "desk", lambda each, failed: each.ask_keepers(keepers, failed))
        run.wait(6.0)
        run.train(2)
        assert bool(watcher.got) == (view.budget.reservoir_bytes < before) == fits
        assert capsys.readouterr().out.count("Followers get only checkpoints") == (not fits)
        watcher.process.pause()
        run.wait(5.0)
        assert view.budget.reservoir_bytes == before


class Root(Receiver):
    def __init__(self, network):
        self.process = Process(network, "stager", "stager", lambda: None)
        self._clock = AwakeClock(self.process, 2 * BEAT_S)
        self.branch, self.files = Branch(self._clock, places=1), {}
        self.branch.stand(Standing())
        self.member = Member(1, "stager", network.listen(self.process, "stager:0", self, 512), "")
        self._tick()

    def _tick(self):
        self.process.after(BEAT_S, self._tick)
        self.branch.tick()

    def on_message(self, link, message, payload):
        if not isinstance(message, Hello):
            self.branch.on_message(link, message, payload)

    def publish(self):
        version = len(self.files)
        data = np.random.default_rng(version).integers(0, 256, 300_000 + version, np.uint8)
        self.files[version] = digest_of(data)
        self.branch.offer(
            WeightsFile(FileRef("checkpoint", version, checksum(data), len(data)), data, len(data))
        )
        return version


@pytest.mark.parametrize(("count", "unreachable"), [(200, 0), (20, 3)])
def test_a_crowd_forms_a_shallow_tree_that_mends_itself(count, unreachable):
    network = Network(world := World(count, trace=False), 1e-3)
    root = Root(network)
    watchers = []
    for n in range(count):  # the first to come are those that nobody can call
        watchers.append(
            Watcher(network, f"desk-{n}", lambda w, _: w.member.join(root.member), n >= unreachable)
        )
        world.run(1.0 if n < unreachable else 0.0)

    def all_get_the_next(within_s, among):
        version = root.publish()
        world.run(
            within_s, lambda: world.events % 256 == 0 and all(each.version == version for each in among)
        )
        assert all(each.version == version and each.got.items() <= root.files.items() for each in among)

    all_get_the_next(10.0, watchers)
    all_get_the_next(0.5, watchers)
    assert root.process.sockets() <= 1 + unreachable
    assert max(each.process.sockets() for each in watchers) <= 1 + PLACES + SPARE_PLACES * bool(unreachable)
    strike(world, Random(0), watchers, 3.0, 0.2)
    for _ in range(12):
        root.publish()
        world.run(0.5)
    for each in watchers[unreachable::4]:
        each.process.pause()
    all_get_the_next(15.0, [each for each in watchers if each.process.awake])


@pytest.mark.parametrize(
    "slow", [["desk-0"], ["desk-1"], ["desk-0", "desk-1", "desk-2"], ["stager"]], ids=str
)
def test_a_slow_follower_sinks_until_it_holds_up_no_other(slow):
    network = Network(world := World(0, trace=False), 1e-3)
    root, watchers = Root(network), {}
    for name in (f"desk-{n}" for n in range(12)):
        watchers[name] = Watcher(network, name, lambda w, _: w.member.join(root.member))
        world.run(0.5)
    network.bytes_per_s = dict.fromkeys(slow, 30_000)
    for _ in range(60):
        version = root.publish()
        world.run(1.0)
    for name, watcher in watchers.items():
        assert watcher.version >= version - 25 * (name in slow or slow == ["stager"]), name


@pytest.mark.parametrize("slow", [["desk-0"], ["desk-1"], ["desk-0", "desk-1", "desk-2"]], ids=str)
def test_so_does_one_that_is_slow_only_in_sending(slow):
    network = Network(world := World(0, trace=False), 1e-3)
    root, watchers = Root(network), {}
    for name in (f"desk-{n}" for n in range(12)):
        watchers[name] = Watcher(network, name, lambda w, _: w.member.join(root.member))
        world.run(0.5)
    network.bytes_per_s, network.one_way = dict.fromkeys(slow, 30_000), dict.fromkeys(slow, "out")
    for _ in range(60):
        version = root.publish()
        world.run(1.0)
    assert {watcher.version for watcher in watchers.values()} == {version}


class MachinesMemory:
    def __init__(self, machine, is_shut):
        self.machine, self._is_shut, self._lent = machine, is_shut, []

    def lend(self, file, data):
        self._lent.append(data)
        return LentFile(file, self.machine, len(self._lent) - 1, 0)

    def borrow(self, loan):
        assert loan.pid == self.machine
        return None if self._is_shut else self._lent[loan.fd]


def test_each_machine_gets_one_copy_unless_its_followers_cannot_map_each_others_memory():
    network = Network(world := World(0, trace=False), 1e-3)
    root, memories = Root(network), [MachinesMemory(1 + n, is_shut=n == 3) for n in range(6)]
    watchers = [
        Watcher(network, f"desk-{n}", lambda w, _: w.member.join(root.member), lender=memories[n % 6])
        for n in range(48)
    ]

    def copies_of_the_next():
        for _ in range(12):
            version = root.publish()
            world.run(1.5)
        assert all(each.version == version and each.got.items() <= root.files.items() for each in watchers)
        return [len({id(each.member.whole.data) for each in watchers[n::6]}) for n in range(6)]

    assert copies_of_the_next() == [1, 1, 1, 8, 1, 1]
    strike(world, Random(0), watchers, 3.0, 0.2)
    copies = copies_of_the_next()
    assert copies.pop(3) == 8 and max(copies) <= 2  # one that avoids a silent parent leaves its neighbours
