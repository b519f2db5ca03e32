"""What a keeper believes of etcd when one member's database is damaged."""

from types import SimpleNamespace

import pytest
from msgspec import msgpack

from headrace.core.stored.records import CommitPointer
from headrace.protocol.log.swap import POINTER_KEY, checksum_of_others
from headrace.storage.etcd.checked_store import DAMAGED, CheckedStore, seal
from tests.etcd.test_disk import each_bit_flipped

OTHERS = {"books/ids": b"ids", "version/7": b"seven"}


def at(serial):
    """What a member holds after that many swaps, and what a keeper should make of it."""
    pointer = msgpack.encode(CommitPointer(serial, others=checksum_of_others(OTHERS)))
    return tuple((serial + 1, OTHERS | {POINTER_KEY: value}) for value in (seal(pointer, serial), pointer))


STORED, RIGHT = at(10)


class Keeper:
    """Keeper 0, with its etcd members. Each holds what it is given, or is silent for None."""

    leader, current = None, 0

    def __init__(self, *stored, confirmed=False):
        self.stored, self.count, self.timers, self.mended = list(stored), len(stored), [], []
        host = SimpleNamespace(after=lambda delay_s, action: self.timers.append(action))
        known = CommitPointer(10 if confirmed else 0)
        peers = SimpleNamespace(index=0, others=range(1, self.count), pointer=known, confirmed=confirmed)
        self.store = CheckedStore(host, self, peers, lambda: self.mended.append(True), run_id=1)

    def read(self, prefix, done):
        done(self.stored[self.current])

    def read_from(self, member, done):
        done(self.stored[member])

    def prefer(self, member):
        self.current = member

    def believes(self):
        answers = []
        self.store.read("", answers.append)
        (answer,) = answers
        return answer


def damaged_values():
    revision, keys = STORED
    for key, value in keys.items():
        rest = {other: keys[other] for other in keys if other != key}
        yield revision, rest
        yield revision, rest | {key[:-1] + "?": value}
        yield from ((revision, rest | {key: wrong}) for wrong in each_bit_flipped(value))


def damages():
    """The last three match their checksums: a wrong revision, and a member that is behind or empty."""
    return [*damaged_values(), (STORED[0] ^ 64, STORED[1]), at(9)[0], (0, {})]


@pytest.mark.parametrize("confirmed", [False, True])
def test_a_damaged_member_is_passed_over_and_its_keeper_has_it_replaced(confirmed):
    for wrong in damages():
        keeper = Keeper(wrong, STORED, STORED, confirmed=confirmed)
        assert keeper.believes() == RIGHT and keeper.current != 0
        if confirmed:
            keeper.timers.pop()()
            assert keeper.mended and not keeper.store.own_is_sound


def test_a_sound_member_is_never_replaced_nor_is_any_without_a_sound_majority():
    wrong = damages()[0]
    for members in (
        (STORED, wrong, wrong),
        (wrong, STORED, None),
        (wrong, STORED, wrong),
        (None, STORED, STORED),
    ):
        keeper = Keeper(*members, confirmed=True)
        keeper.timers.pop()()
        assert not keeper.mended and keeper.timers


def test_one_members_word_is_not_enough_for_a_keeper_that_has_just_started():
    assert Keeper(STORED, None, None).believes() is None
    assert Keeper(at(9)[0], STORED, None).believes() is None
    assert Keeper(STORED, None, STORED).believes() == RIGHT
    assert Keeper(STORED, None, None, confirmed=True).believes() == RIGHT


def test_a_lone_member_that_is_damaged_is_an_error():
    for wrong in damaged_values():
        keeper = Keeper(wrong)
        assert (keeper.believes(), keeper.store.error, keeper.timers) == (None, DAMAGED, [])
    keeper.stored = [STORED]
    assert (keeper.believes(), keeper.store.error) == (RIGHT, "")


def test_a_swap_that_skips_revisions_counts_as_unanswered():
    keeper, answers = Keeper(STORED), []
    for new in (12, 76, 0):
        keeper.swap = lambda revision, puts, deletes, done, new=new: done(new)
        keeper.store.swap(11, RIGHT[1], [], answers.append)
    assert answers == [12, None, 0]


@pytest.mark.parametrize("takers", [1, 2])
def test_a_bid_that_only_a_member_that_is_behind_has_taken_is_refused(takers):
    keeper, answers, (ours, bid) = Keeper(STORED, STORED, STORED, confirmed=True), [], at(11)
    assert keeper.believes() == RIGHT
    keeper.stored = [ours] * takers + [at(12)[0]] * (3 - takers)
    keeper.swap = lambda revision, puts, deletes, done: done(12)
    keeper.store.swap(11, bid[1], [], answers.append)
    assert answers == [12 if takers == 2 else 0]


@pytest.mark.parametrize("members", [1, 3])
def test_values_from_before_there_were_checksums_are_read(members):
    old = 5, OTHERS | {POINTER_KEY: msgpack.encode({"serial": 4})}
    assert Keeper(*[old] * members).believes() == old


@pytest.mark.parametrize("run", [1, 2])
def test_a_sound_database_is_believed_only_if_it_is_this_runs(run):
    pointer = msgpack.encode(CommitPointer(10, others=checksum_of_others(OTHERS), run=run))
    keeper = Keeper((11, OTHERS | {POINTER_KEY: seal(pointer, 10)}))
    assert (keeper.believes() is None, keeper.store.error) == ((True, DAMAGED) if run == 2 else (False, ""))
