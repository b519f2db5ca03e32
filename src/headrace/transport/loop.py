"""The event loop: uvloop, held to the rules of core/host.py. Timers never fire early, and the first exception
ends it.
"""

import gc
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import cache, partial
from typing import Any, TypeVar

import uvloop

from headrace.core.native.tasks import Crew, Task

T = TypeVar("T")
Action = Callable[[], object]

# Set where SIGTERM is a scheduler's notice to every process, of which the launcher makes an orderly close.
NOTICE_VARIABLE = "HEADRACE_TERM_IS_NOTICE"
WORKER_THREADS = 8
SOCKET_THREADS = 1 << 16  # as many as there are tasks, since any may wait for a paused peer
ROUND_UP_S = 0.00051  # uvloop rounds a delay to the nearest millisecond


class Loop:
    def __init__(self) -> None:
        self._uv = uvloop.new_event_loop()
        self._workers = ThreadPoolExecutor(WORKER_THREADS, "headrace-worker")
        self._crews: dict[int, Crew] = {}  # by the most threads that each may have
        self._native_workers = min(WORKER_THREADS, len(os.sched_getaffinity(0)))
        self._after_poll: list[Action] = []
        self._failure: BaseException | None = None
        self._stopping = False
        self.between_callbacks: Action | None = None  # for what cannot wait until a long turn has ended
        self.on_term: Action | None = None  # is run at the next SIGTERM, in place of an exit

    def after(self, delay_s: float, action: Action) -> None:
        if delay_s > 0:
            self._set_timer(delay_s, time.monotonic() + delay_s, action)
            return
        if not self._after_poll:
            self._uv.call_soon(self._await_poll)
        self._after_poll.append(action)

    def soon(self, action: Action) -> None:
        """Run `action` on the loop's next turn, whether or not messages are waiting."""
        self._uv.call_soon(self._call, action)

    def watch(self, fd: int, action: Action) -> None:
        """Call `action` while `fd` is readable. If a socket fails, it is called one last time."""
        self._uv.add_reader(fd, self._call, action)

    def unwatch(self, fd: int) -> None:
        self._uv.remove_reader(fd)

    def watch_writable(self, fd: int, action: Action) -> None:
        self._uv.add_writer(fd, self._call, action)

    def unwatch_writable(self, fd: int) -> None:
        self._uv.remove_writer(fd)

    def post(self, action: Action) -> None:
        """Run `action` on the loop. Any thread may call this."""
        with suppress(RuntimeError):  # the loop was closed meanwhile
            self._uv.call_soon_threadsafe(self._call, action)

    def in_thread(self, work: Callable[[], T], done: Callable[[T], None]) -> None:
        """Run `work` on a worker thread, then `done` with its result on the loop."""
        if isinstance(work, Task):
            return self._crew(self._native_workers).start(work, done)

        def report(future: Future[T]) -> None:
            self.post(lambda: done(future.result()))

        self._workers.submit(work).add_done_callback(report)

    def on_socket(self, task: Task[T], done: Callable[[T], None]) -> None:
        """As `in_thread`, but it waits for no other task."""
        self._crew(SOCKET_THREADS).start(task, done)

    def run(self) -> None:
        """Run until `stop`. Raises what a callback raised, and SystemExit on SIGTERM or SIGINT."""
        _calm_the_collector()
        on_main = threading.current_thread() is threading.main_thread()
        numbers = (signal.SIGTERM, signal.SIGINT) if on_main else ()
        handlers = {number: signal.signal(number, self._on_signal) for number in numbers}
        try:
            if self._failure is None:
                self._uv.run_forever()
        finally:
            self._stopping = False
            for number, handler in handlers.items():
                signal.signal(number, handler)
        if self._failure is not None:
            raise self._failure

    def stop(self) -> None:
        """Any thread may call this. The loop may be run again."""
        self._stopping = True
        self.post(self._stop_if_asked)

    def close(self) -> None:
        self._workers.shutdown()
        for crew in self._crews.values():
            self.unwatch(crew.bell)
        self._uv.close()
        self._crews.clear()

    def _crew(self, most_threads: int) -> Crew:
        if (crew := self._crews.get(most_threads)) is None:
            crew = self._crews[most_threads] = Crew(most_threads)
            self.watch(crew.bell, partial(self._collect, crew))
        return crew

    def _collect(self, crew: Crew) -> None:
        self._call_all([partial(done, result) for done, result in reversed(crew.collect())])

    def _call(self, action: Action) -> None:
        # uvloop finishes its turn before it stops, and nothing may act on a state that is half changed.
        if self._failure is None:
            try:
                action()
                if self.between_callbacks:
                    self.between_callbacks()
            except BaseException as failure:
                self._failure = failure
                self._uv.stop()

    def _set_timer(self, delay_s: float, due: float, action: Action) -> None:
        self._uv.call_later(delay_s + ROUND_UP_S, self._on_timer, due, action)

    def _on_timer(self, due: float, action: Action) -> None:
        # uvloop's clock counts whole milliseconds, so even a delay that was rounded up can end early.
        if (left_s := due - time.monotonic()) > 0:
            self._set_timer(left_s, due, action)
        else:
            self._call(action)

    def _await_poll(self) -> None:
        # uvloop polls its sockets between two turns of callbacks, but not always before the first.
        self._uv.call_soon(self._call_all, self._after_poll[::-1])
        self._after_poll.clear()

    def _call_all(self, actions: list[Action]) -> None:
        while actions:
            self._call(actions.pop())

    def _stop_if_asked(self) -> None:
        if self._stopping:
            self._uv.stop()

    def _on_signal(self, number: int, _frame: Any) -> None:
        if number == signal.SIGTERM and NOTICE_VARIABLE in os.environ:
            return
        if number == signal.SIGTERM and (action := self.on_term):
            self.on_term = None
            return self.post(action)
        self._failure = self._failure or SystemExit(128 + number)
        self._uv.call_soon_threadsafe(self._uv.stop)


@cache
def _calm_the_collector() -> None:
    """Make full garbage collections cheap and rare: each stalls all links, and finds next to nothing."""
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
