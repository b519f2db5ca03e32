"""The audit excuses only waits for a core. The deadline also excuses a freeze in code that only computes."""

import fcntl
import io
import math
import mmap
import os
import signal
import struct
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
from rich.console import Console

from headrace import Ledger
from headrace.cli import report
from headrace.core.stored.records import Offered, RankClosed, RankOpened, Stalled
from headrace.producer.budget import GRACE_S, Stopwatch
from headrace.ring import layout as ring
from headrace.ring.overruns import read_overruns
from headrace.transport.machine import core_waits_s
from tests.ledger.book import FEEDER, Book
from tests.producer.rig import each_client, soon
from tests.producer.test_limits import SLOW

SPIN = "import time\nprint(flush=True)\nend = time.time() + 60\nwhile time.time() < end: pass"


@pytest.mark.parametrize(
    ("waits_s", "excused_s"),
    [([1.0, 1.5], 0.5 - 0.0005), ([1.0, 1.0003], 0), ([math.nan, 1.5], 0), ([1.0, math.nan], 0)],
    ids=["less the reading's age", "perhaps before the call", "no count before", "no count after"],
)
def test_only_what_must_have_been_within_the_call_is_excused(waits_s, excused_s):
    watch = Stopwatch(iter([0, 0.0002, 0.0005, 0.9, 0.9005]).__next__, iter(waits_s).__next__)
    watch.start()
    assert watch.lap() == (0.0002, 0)
    watch.start()
    assert watch.lap() == pytest.approx((0.9, excused_s))


@pytest.mark.parametrize("reading", [0, 1], ids=["at the start", "at the end"])
@pytest.mark.parametrize("counted", [True, False], ids=["before the count", "after it"])
def test_a_wait_during_a_reading_is_excused_unless_it_may_have_come_before_the_call(reading, counted):
    clock = SimpleNamespace(now=0.0, waited_s=0.0, readings=0)

    def waits_s():
        before_s = clock.waited_s
        if clock.readings == reading:
            clock.now, clock.waited_s = clock.now + 0.6, 0.6
        clock.readings += 1
        return clock.waited_s if counted else before_s

    watch = Stopwatch(lambda: clock.now, waits_s)
    watch.start()
    clock.now += 0.1  # the call's own work
    assert watch.lap() == pytest.approx((0.7, 0 if counted and reading == 0 else 0.6))


def test_a_slow_reading_is_not_excused_if_the_count_has_not_grown():
    clock = SimpleNamespace(now=0.0, delays_s=[0, 0.6, 0])

    def waits_s():
        clock.now += clock.delays_s.pop(0)
        return 5.0

    watch = Stopwatch(lambda: clock.now, waits_s)
    watch.start()
    clock.now += 1
    watch.start()
    assert watch.lap() == pytest.approx((0.6, 0))


def test_reading_the_count_gives_no_other_thread_a_turn_for_which_the_put_would_wait():
    interval_s, go, turns = sys.getswitchinterval(), threading.Event(), []
    sys.setswitchinterval(60)
    try:
        rival = threading.Thread(target=lambda: turns.append(go.wait()))
        rival.start()
        go.set()
        for _ in range(2000):
            core_waits_s()
        assert not turns
    finally:
        sys.setswitchinterval(interval_s)
    rival.join()


@each_client
def test_a_put_that_shares_its_core_is_excused_what_its_own_thread_waited(make_world):
    world = make_world("[simulation]\ndeadline_ms = 200")
    world.publish([])
    world.feeder()
    out, core = world.producer(), {max(os.sched_getaffinity(0))}

    def put():
        os.sched_setaffinity(0, core)
        before_s = core_waits_s()
        out.put(1, x=SLOW)
        return 1e3 * (core_waits_s() - before_s)

    out.put(0, x=SLOW[:1])
    with subprocess.Popen([sys.executable, "-c", SPIN], stdout=subprocess.PIPE) as rival:
        try:
            os.sched_setaffinity(rival.pid, core)
            rival.stdout.readline()
            with ThreadPoolExecutor(1) as pool:
                waited_ms = pool.submit(put).result()
        finally:
            rival.kill()
    out.put(2, x=SLOW[:1])
    out.close()
    world.until(lambda: world.keeper.of(RankClosed))
    _, shared, after = world.keeper.of(Offered)
    assert 0 < shared.excused_ms <= waited_ms + 1e-6 if waited_ms > 0 else shared.excused_ms == 0
    assert shared.excused_ms < shared.blocked_ms and after.excused_ms < after.blocked_ms
    for row in world.keeper.of(Stalled):
        assert row.raw or row.step != 1 or not shared.excused_ms or row.blocked_ms < shared.blocked_ms


class Kernel:
    """Counts that a test moves by hand."""

    def __init__(self):
        self.now = self.waited_s = self.worked_s = 0.0
        self.faults, self.in_next_reading = 0, {}
        self.watch = Stopwatch(
            lambda: self.now, self._waits_s, lambda: (self.worked_s, self.worked_s, self.faults)
        )

    def spend(self, waiting=0.0, working=0.0, standing=0.0, faults=0):
        self.now += waiting + working + standing
        self.waited_s, self.worked_s = self.waited_s + waiting, self.worked_s + working
        self.faults += faults

    def _waits_s(self):
        self.spend(**self.in_next_reading)
        self.in_next_reading = {}
        return self.waited_s


@pytest.mark.parametrize(
    ("how", "may_sleep", "excused_s"),
    [
        ({"standing": 1}, False, 1 - GRACE_S),
        ({"standing": 0.5, "waiting": 0.3, "working": 0.2}, False, 0.8 - GRACE_S),
        ({"working": 1}, False, 0),
        ({"standing": 1, "faults": 1}, False, 0),
        ({"standing": 1}, True, 0),
        ({"standing": 0.7, "waiting": 0.3}, True, 0.3),
    ],
    ids=["frozen", "a bit of each", "computing", "reading a mapped file", "asleep", "asleep, then waiting"],
)
def test_the_deadline_excuses_a_freeze_and_the_audit_gets_only_what_the_kernel_counts(
    how, may_sleep, excused_s
):
    kernel = Kernel()
    kernel.watch.start()
    kernel.watch.may_sleep(may_sleep)
    kernel.spend(**how)
    kernel.watch.may_sleep(False)
    assert kernel.watch.own_now() == pytest.approx(1 - excused_s)
    assert kernel.watch.lap() == pytest.approx((1, excused_s))
    off_core = how.get("waiting", 0), how.get("standing", 0)
    assert (kernel.watch.waited_s, kernel.watch.idle_s) == pytest.approx(off_core)


@pytest.mark.parametrize("how", ["waiting", "standing"])
def test_a_wait_or_freeze_before_the_first_reading_is_excused_once(how):
    kernel = Kernel()
    kernel.in_next_reading = {how: 0.6}
    kernel.watch.start()
    kernel.spend(working=0.1)
    assert kernel.watch.lap() == pytest.approx((0.7, 0.6 - GRACE_S))


def finished(world):
    """The audit's complaints of blocks, its doubts, and the longest raw block."""
    world.until(lambda: world.keeper.of(RankClosed))
    world.until(lambda: not any(service.feeder._sources for service, _ in world.feeders.values()))
    world.run_for(0.2)
    book = Book()
    book.write(FEEDER, *world.keeper.of(Offered | Stalled))
    ledger = book.read()
    return (
        [said for said in map(str, ledger.audit()) if "blocked" in said],
        ledger.unproven(),
        ledger.max_block_ms(),
    )


def keep_frozen(world, rank):
    world.until(lambda: Path(f"/proc/{rank.pid}/stat").read_text().split()[2] == "T")
    world.run_for(0.7)
    rank.send_signal(signal.SIGCONT)


# It stops when the copy reaches a page that cannot be read, so always inside the put, and inside C too.
FROZEN_RANK = """
import ctypes, mmap, os, signal, sys, numpy as np
x, out = np.ones((48, 1 << 18), "f4"), Producer(sys.argv[1], node="node")
out.reserve(3 * x.nbytes)
out.put(0, x=x[:1])
libc, page = ctypes.CDLL(None), ctypes.c_void_p(x[8].ctypes.data & -mmap.PAGESIZE)

@ctypes.CFUNCTYPE(None, ctypes.c_int)
def freeze(_):
    libc.signal(signal.SIGSEGV, None)
    libc.mprotect(page, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE)
    os.kill(os.getpid(), signal.SIGSTOP)

libc.signal(signal.SIGSEGV, freeze)
libc.mprotect(page, mmap.PAGESIZE, 0)
receipt = out.put(1, x=x)
out.close()
assert not receipt.dropped, receipt
"""

# A watch on /proc/net stops it as it opens a file there, to count its neighbours: in C too.
FROZEN_AS_IT_COUNTS = """
import ctypes, fcntl, os, signal, sys, numpy as np
out, libc, IN_OPEN = Producer(sys.argv[1], node="node"), ctypes.CDLL(None), 0x20
watch = libc.inotify_init()
os.open("/proc/self/net", os.O_PATH)
assert libc.inotify_add_watch(watch, b"/proc/self/net", IN_OPEN) >= 0
fcntl.fcntl(watch, fcntl.F_SETOWN, os.getpid())
fcntl.fcntl(watch, fcntl.F_SETSIG, signal.SIGSTOP)
fcntl.fcntl(watch, fcntl.F_SETFL, os.O_ASYNC)
receipt = out.put(0, x=np.ones(4))
os.close(watch)
out.close()
assert not receipt.dropped, receipt
"""


@each_client
@pytest.mark.parametrize("program", [FROZEN_RANK, FROZEN_AS_IT_COUNTS], ids=["copying", "counting"])
def test_a_rank_that_is_frozen_in_a_put_drops_nothing_and_neither_passes_nor_fails_the_audit(world, program):
    world.feeder()
    rank = world.spawn_rank(program)
    keep_frozen(world, rank)
    world.until(lambda: rank.poll() is not None)
    complaints, doubts, raw_ms = finished(world)
    assert (rank.returncode, complaints, len(doubts)) == (0, [], 1) and raw_ms > 700


# The kernel stops it at an event on a descriptor, so always inside the call, and inside C too.
STOPPING = """
import ctypes, fcntl, os, signal, socket, sys, numpy as np
from headrace.core.settings.run import Run
from headrace.ring.handover import list_signs, socket_address
run, libc, IN_OPEN, IN_ONESHOT = Run.open(sys.argv[1]), ctypes.CDLL(None), 0x20, 1 << 31

def stop_at_news_of(descriptor):
    fcntl.fcntl(descriptor, fcntl.F_SETOWN, os.getpid())
    fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGSTOP)
    fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)

Producer(sys.argv[1], node="node").close()  # so that no page of the code has to come from a disk
if WHERE == "opening":
    stop_at_news_of(watch := libc.inotify_init())
    libc.inotify_add_watch(watch, bytes(run.directory / "run.toml"), IN_OPEN | IN_ONESHOT)
out = Producer(sys.argv[1], node="node")
if WHERE == "offering":  # to a feeder that never accepts
    (feeder := socket.socket(socket.AF_UNIX)).bind(socket_address(run, "node"))
    feeder.listen()
    stop_at_news_of(feeder)
out.put(0, x=np.ones(4))
if WHERE == "closing":  # as it breaks its sign's pipe
    while not (signs := list_signs(run, "node")):
        pass
    stop_at_news_of(os.open(f"/proc/self/fd/{signs.pop().split('-')[2]}", os.O_RDONLY))
    out.__exit__(RuntimeError, RuntimeError(), None)  # or the sign would stay up for a late feeder
out.close()
"""


@each_client
@pytest.mark.parametrize("where", ["opening", "offering", "closing"])
def test_a_freeze_is_noted_but_not_as_work_wherever_it_falls(make_world, where):
    world = make_world("[simulation]\ndeadline_ms = 30")  # for which a close looks for its feeder
    rank = world.spawn_rank(f"WHERE = {where!r}" + STOPPING)
    keep_frozen(world, rank)
    world.until(lambda: rank.poll() is not None)
    assert (rank.returncode, [row.is_worked for row in read_overruns(world.directory)]) == (0, [False])


@each_client
def test_a_freeze_does_not_excuse_the_sleep_that_it_falls_in(world):
    """A lease on run.toml holds up whoever opens it, as a slow file system would."""
    with (world.directory / "run.toml").open("r+") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # which is ignored
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        rank = world.spawn_rank("import sys\nProducer(sys.argv[1], node='node').close()")
        world.until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
        rank.send_signal(signal.SIGSTOP)
        keep_frozen(world, rank)
        world.run_for(1.5)
    world.until(lambda: rank.poll() is not None)
    assert (rank.returncode, len(read_overruns(world.directory))) == (0, 1)


TRAPPING_RANK = """
import ctypes, math, time
from headrace.producer.budget import Stopwatch, work_done
watch = Stopwatch(time.monotonic, lambda: math.nan, work_done)
ctypes.CDLL("libm.so.6").feenableexcept(1)  # FE_INVALID
watch.start()
time.sleep(0.002)
watch.lap()
"""


def test_a_simulation_in_python_that_traps_invalid_operations_survives_a_kernel_with_no_count():
    subprocess.run([sys.executable, "-c", TRAPPING_RANK], check=True)


class Lazy:
    def __array__(self, *_, **__):
        time.sleep(0.6)
        return np.ones(4)


@pytest.mark.parametrize("where", ["argument", "list", "offer", "close"])
def test_a_call_that_sleeps_does_not_pass_the_audit(world, monkeypatch, where):
    world.feeder()
    out = world.producer()
    world.until(lambda: world.keeper.of(RankOpened))
    if where == "offer":
        offer = out._doorbell._offer
        monkeypatch.setattr(out._doorbell, "_offer", lambda: time.sleep(0.6) or offer())
        out._doorbell._hang_up()
    elif where == "close":
        sign = out._doorbell._sign
        out._doorbell._sign = SimpleNamespace(close=lambda: time.sleep(0.6) or sign.close())
    out.put(0, x={"argument": Lazy(), "list": [Lazy()]}.get(where, np.ones(4)))
    out.close()
    complaints, doubts, _ = finished(world)
    assert not complaints and len(doubts) == 1 and "a freeze or a block" in doubts[0]


# The handler computes inside the put of step 1, in C too. Step 2 then sleeps there for longer.
COMPUTING_RANK = """
import ctypes, mmap, signal, sys, time, numpy as np
x, out = np.ones((48, 1 << 12), "f4"), Producer(sys.argv[1], node="node")
libc, page = ctypes.CDLL(None), ctypes.c_void_p(x[8].ctypes.data & -mmap.PAGESIZE)

@ctypes.CFUNCTYPE(None, ctypes.c_int)
def hold_up(_):
    libc.mprotect(page, mmap.PAGESIZE, mmap.PROT_READ | mmap.PROT_WRITE)
    end = time.thread_time() + 0.6
    while step == 1 and time.thread_time() < end:
        pass
    time.sleep(step - 1)

libc.signal(signal.SIGSEGV, hold_up)
for step in 1, 2:
    libc.mprotect(page, mmap.PAGESIZE, 0)
    out.put(step, x=x)
out.close()
"""


@each_client
def test_a_step_that_computes_too_long_fails_the_audit_though_a_longer_one_is_only_in_doubt(world):
    world.feeder()
    rank = world.spawn_rank(COMPUTING_RANK)
    world.until(lambda: rank.poll() is not None)
    (complaint,), (doubt,), _ = finished(world)
    assert "rank 0, step 1" in complaint and "of step 2" in doubt
    assert [(row.step, row.is_worked) for row in read_overruns(world.directory)] == [(2, False), (1, True)]


@each_client
@pytest.mark.parametrize("is_worked", [True, False])
def test_a_block_that_no_feeder_hears_of_does_not_pass_the_audit(make_world, monkeypatch, is_worked):
    world = make_world()
    with world.producer() as out:
        out.put(0, x=np.ones(4))
    assert read_overruns(world.directory) == []
    with monkeypatch.context() as patch:  # by a relative path, and the simulation then moves elsewhere
        patch.chdir(world.directory.parent)
        patch.setattr(world, "directory", Path(world.directory.name))
        out, path = world.producer_and_ring()
    with path.open("r+b") as file, mmap.mmap(file.fileno(), ring.PAGE_BYTES) as header:
        words = (ring.WORKED_US, ring.WORKED_STEP) if is_worked else (ring.UNEXCUSED_US, ring.UNEXCUSED_STEP)
        for word, value in zip(words, (900_000, 7), strict=True):
            struct.pack_into("<q", header, 8 * word, value)
    out.close()
    soon(lambda: read_overruns(world.directory))
    Book().store(world.run.keeper_directory(0))
    world.host.close()
    ledger = Ledger.open(world.directory)
    console = Console(record=True, width=200, file=io.StringIO())
    assert report.audit(ledger, console) is not is_worked
    said = console.export_text()
    assert ("P1: The simulation was blocked for 900 ms at rank 0, step 7" in said) is is_worked
    assert ("P1 is not shown: Rank 0 spent 900 ms of step 7" in said) is not is_worked
    assert "passed" not in said
    assert ledger.max_block_ms(raw=False) == 900
