"""How processes come to know that a keeper has been replaced."""

from contextlib import ExitStack, closing
from itertools import permutations

import pytest
from msgspec import msgpack

from headrace.core.messages import Ask, Heartbeat, Knock, Unavailable
from headrace.core.messages.keepers import MOST_REPLACEMENTS, KeepersReplaced, Replacement
from headrace.core.settings.config import Config, RunSettings
from headrace.core.settings.run import Run
from headrace.core.stored.records import CommitPointer
from headrace.transport.blocking import Connection
from headrace.transport.host import RealHost
from headrace.transport.keeper_addresses import REPLACED_FILE, KeeperAddresses, keeper_addresses
from tests.transport.rig import ANY_PORT, RUN, Recorder, off_loop, until

A, B, C, D, E, F = (f"{name}.invalid:7400" for name in "abcdef")


def run_in(directory, keepers=(A, B, C), id=1):
    directory.mkdir(exist_ok=True)
    return Run(directory, Config(RunSettings(keepers, id=id)), RUN.secret)


@pytest.mark.parametrize(
    "nonsense",
    [(3, A, D), (1 << 62, A, D), (0, A, A), (0, B, D), (0, A, C), (0, A, ""), (0, "", D), (0, A, "a b:1")],
)
def test_senseless_news_is_neither_believed_nor_passed_on(tmp_path, nonsense):
    addresses = KeeperAddresses(run_in(tmp_path))
    assert not addresses.learn([Replacement(1, *nonsense)])
    assert (addresses.current, addresses.replacements) == ((A, B, C), [])


def test_a_flood_of_news_is_bounded_and_still_fits_a_message_and_a_note(tmp_path):
    addresses = KeeperAddresses(run := run_in(tmp_path))
    for first in range(0, 3000, 200):
        addresses.learn(Replacement(n, 0, A, f"{'h' * 200}{n}:7400") for n in range(first, first + 200))
    assert len(addresses.replacements) == MOST_REPLACEMENTS
    news = KeepersReplaced(addresses.replacements)
    assert msgpack.decode(msgpack.encode(news), type=KeepersReplaced) == news
    assert addresses.write_note() and KeeperAddresses(run).replacements == addresses.replacements


def test_any_order_of_news_gives_the_same_addresses_and_the_later_of_two_rivals_wins(tmp_path):
    news = [Replacement(5, 0, A, D), Replacement(7, 0, A, E), Replacement(9, 2, C, F)]
    for order in permutations(news):
        addresses = KeeperAddresses(run_in(tmp_path))
        assert [addresses.learn([each]) for each in (*order, *order)] == [True] * 3 + [False] * 3
        assert addresses.current == (E, B, F)
        assert [address for address in (A, B, C, D, E, F) if addresses.is_retired(address)] == [A, C, D]


@pytest.mark.parametrize(("listed", "current"), [(D, E), (E, E), (F, F)], ids=["old", "edited", "moved"])
def test_what_run_toml_may_list(tmp_path, listed, current):
    addresses = KeeperAddresses(run_in(tmp_path, (listed, B, C)))
    addresses.learn([Replacement(5, 0, A, D), Replacement(7, 0, D, E)])
    assert addresses.current == (current, B, C)
    assert addresses.was_replaced(0) == addresses.is_predecessor(0, []) == (current == E)


def test_notes_are_merged_and_another_runs_or_a_damaged_one_is_ignored(tmp_path):
    one, other = KeeperAddresses(run := run_in(tmp_path)), KeeperAddresses(run)
    one.learn([Replacement(5, 0, A, D)])
    other.learn([Replacement(7, 1, B, E)])
    assert one.write_note() and other.write_note() and not one.write_note(tmp_path / "missing")
    assert KeeperAddresses(run).current == (D, E, C)
    assert KeeperAddresses(run_in(tmp_path, id=2)).current == (A, B, C)
    (tmp_path / REPLACED_FILE).write_text("{")
    assert KeeperAddresses(run).current == (A, B, C)
    run.keeper_directory(2).mkdir()
    assert one.write_note(run.keeper_directory(2))
    assert KeeperAddresses(run).current == (D, B, C)


@pytest.fixture
def hosts(tmp_path):
    """Makes hosts on one loop, each with its own directory, and so with its own knowledge."""
    with ExitStack() as exits:
        made = []

        def make(keepers=(A, B, C)):
            run = run_in(tmp_path / str(len(made)), keepers)
            made.append(exits.enter_context(closing(RealHost(run, made[0].loop if made else None))))
            return made[-1], run

        yield make


def test_a_link_to_a_replaced_keeper_ends_and_the_next_dial_reaches_its_successor(hosts):
    (others, _), old, new, caller = hosts(), Recorder(), Recorder(), Recorder()
    at_old, at_new = (others.listen(ANY_PORT, each, limit=4) for each in (old, new))
    (host, run), (teller, tellers_run) = hosts((at_old,)), hosts((at_old,))
    (first := host.dial(at_old, caller)).send(Knock())
    until(host, lambda: old.messages)
    keeper_addresses(tellers_run).learn([Replacement(1, 0, at_old, at_new)])
    teller.dial(host.listen(ANY_PORT, told := Recorder(), limit=4), Recorder()).send(Unavailable())
    until(host, lambda: caller.down == [first] and told.messages)
    assert told.messages == [Unavailable()], "no role sees the news"
    host.dial(at_old, caller).send(Knock())
    until(host, lambda: new.messages and KeeperAddresses(run).current == (at_new,))


def test_a_predecessors_heartbeat_is_not_heard_and_it_is_told_why(hosts):
    (survivor, run), (old, olds_run), (new, news_run), heard = hosts(), hosts(), hosts(), Recorder()
    address = survivor.listen(ANY_PORT, heard, limit=4)
    (link := old.dial(address, Recorder())).send(Heartbeat(0, False, CommitPointer(), 1))
    until(survivor, lambda: heard.messages)
    keeper_addresses(news_run).learn([Replacement(1, 0, A, D)])
    new.dial(address, Recorder()).send(Heartbeat(0, False, CommitPointer(), 2))
    until(survivor, lambda: len(heard.messages) == 2)
    link.send(Heartbeat(0, False, CommitPointer(), 3))
    until(survivor, lambda: keeper_addresses(olds_run).is_retired(A))
    assert [heartbeat.noted for heartbeat in heard.messages] == [1, 2]
    assert keeper_addresses(run).current == (D, B, C)


def test_a_client_notes_what_comes_ahead_of_its_answer(hosts, tmp_path):
    class Standby(Recorder):
        def on_message(self, link, message, payload):
            link.send(Unavailable())

    (host, run), clients_run = hosts(), run_in(tmp_path / "client")
    keeper_addresses(run).learn([Replacement(1, 0, A, D)])
    address = host.listen(ANY_PORT, Standby(), limit=4)

    def ask():
        with Connection(clients_run, address, 60) as connection:
            connection.send(Ask())
            return connection.receive(60)[0]

    assert off_loop(host, ask) == Unavailable()
    assert KeeperAddresses(clients_run).current == (D, B, C)
