"""One life of a rank: puts tagged samples, and records each call, its receipt and how long it took.

SIGTERM makes it finish, SIGUSR1 makes it go back to an earlier step, and SIGUSR2 makes it put a wrong
argument. SIGHUP makes it race through short episodes, each from step 0, and then finish.
"""

import contextlib
import json
import os
import random
import signal
import sys
import time

import data
import numpy as np

import headrace

EPISODES = 700  # enough to fill the ring's table of records

job = json.loads(sys.argv[1])
mix, record, orders = job["mix"], data.Record(job["record"]), []
for number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
    signal.signal(number, lambda number, _: orders.append(number))
Producer, Ragged = headrace.Producer, headrace.Ragged
schedstat, spent = os.open("/proc/thread-self/schedstat", os.O_RDONLY), []


def ctrl_c(_, frame):
    while frame and "headrace" not in frame.f_globals["__name__"]:
        frame = frame.f_back
    if frame:
        raise KeyboardInterrupt


def timed(call, *args, **kwargs):
    waited, began = int(os.pread(schedstat, 99, 0).split()[1]), time.time()
    try:
        return call(*args, **kwargs)
    finally:
        spent.append((began, time.time(), (int(os.pread(schedstat, 99, 0).split()[1]) - waited) / 1e9))


def put(step, kind, n, box=None, **fields):
    global reached
    first = counts.get(kind, 0)
    counts[kind] = first + n
    record("putting", step=step, kind=kind, first=first, n=n, salt=salt)
    if box is not None:
        fields |= {"origin": (box[0], 0), "box": box[0]}
    try:
        if mix["interrupts"] and made and random.random() < 0.02:
            signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, 4e-4))
        receipt = timed(out.put, step, kind=kind, salt=salt, at=step / 2, **fields)
    except KeyboardInterrupt:
        record("interrupted", step=step, kind=kind, first=first, n=n, inc=out.incarnation)
        raise
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
    reached = step
    for value in fields.values():
        if isinstance(value, np.ndarray):
            value[...] = 0
    dropped = {reason: receipt.indices(reason).tolist() for reason, count in receipt.dropped.items() if count}
    record(
        "put",
        rank=receipt.rank,
        inc=receipt.incarnation,
        step=step,
        kind=kind,
        salt=salt,
        first=first,
        n=n,
        box=box,
        says=[receipt.first, receipt.offered, receipt.kept],
        kept=receipt.indices().tolist(),
        dropped=dropped,
    )
    unstaged.append((receipt, [receipt.incarnation, step, kind, first]))


def put_step(step):
    index = 0
    for part in range(1 + (mix["boxes"] and step % 3 == 0)):
        n = int(data.noise(salt, step, part)[0]) % 13 * job["heavy"]
        x, tails = data.rows(salt, step, np.arange(index, index + n))
        x = (x, np.asfortranarray(x), np.repeat(x, 2, 2)[:, :, ::2])[step % 3]
        tail = Ragged(np.concatenate([np.zeros(0, np.int16), *tails]), np.cumsum([0, *map(len, tails)]))
        put(
            step,
            "rows",
            n,
            x=x,
            tail=tail,
            mark=np.tile(data.MARK, (n, 1)),
            pad=data.padding(salt, step, np.arange(index, index + n), mix["pad_kb"]),
        )
        index += n
    for origin, h, w in data.boxes(step, mix["boxes"]):
        u = data.cells(salt, step, origin, np.arange(h), np.arange(w))
        n = len(data.starts(h)) * len(data.starts(w))
        put(
            step, "mesh", n, (origin, h, w), u=np.asfortranarray(u) if step % 2 else u, many=int(mix["boxes"])
        )
    ids, v = data.particles(salt, step)
    put(step, "parts", -(-len(ids) // data.BUNCH), id=ids, v=v)


def wrong_put(step):
    try:
        out.put(
            step,
            kind="rows",
            salt=salt,
            at=0.0,
            x=np.zeros((3, 3, 5), np.float32),
            tail=[],
            mark=np.zeros((2, 16), np.uint8),
            pad=data.padding(salt, step, [0], mix["pad_kb"]),
        )
        record("wrong", promise="B3", what="a put with fields of different lengths did not raise")
    except (ValueError, TypeError):
        record("refused", promise="B3")


try:
    signal.signal(signal.SIGALRM, ctrl_c)
    record("start", rank=job["number"])
    out = timed(Producer, rank=job["rank"], member=job["member"])
    window = {"target_after": data.AFTER, "targets": mix["targets"]}
    timed(
        out.declare,
        "mesh",
        tile=(data.TILE,) * 2,
        axes=(-2, -1),
        halo=1,
        periodic=True,
        attributes={"u": {"unit": "V"}},
        **window,
    )
    timed(out.declare, "parts", bunch=data.BUNCH, match="id", **window)
    salt, step, made, unstaged = int.from_bytes(os.urandom(6), "big"), job["step"], 0, []
    # The last step with a receipt. An interrupted put may not have been offered, so only a step before
    # this one is sure to be an earlier step to the Producer.
    episodes, reached = 0, -1
    while True:
        counts = {}
        with contextlib.suppress(KeyboardInterrupt):
            put_step(step)
        made += 1
        if made == job["die_after"]:
            record("dying")
            os.kill(os.getpid(), signal.SIGKILL)
        if signal.SIGTERM in orders or made == job["steps"] or episodes == EPISODES:
            timed(out.close)
            record("step", step=step, spent=spent)
            record("closed")
            break
        record("step", step=step, spent=spent)
        spent.clear()
        if signal.SIGUSR2 in orders:
            orders.remove(signal.SIGUSR2)
            wrong_put(step)
        if signal.SIGHUP in orders:
            step += 1
            if step > 1 and reached > 0:
                salt, step, made, episodes = int.from_bytes(os.urandom(6), "big"), 0, 0, episodes + 1
            continue
        time.sleep(mix["step_s"])
        done = [entry for entry in unstaged[-150:] if entry[0].staged]
        if done:
            record("staged", puts=[name for _, name in done])
        unstaged = [entry for entry in unstaged[-150:] if entry not in done]
        step += 1
        back = max(0, step - 2 - salt % 9)
        if signal.SIGUSR1 in orders and step > 2 and back < reached:
            orders.remove(signal.SIGUSR1)
            salt, step, made = int.from_bytes(os.urandom(6), "big"), back, 0
except Exception as error:
    record("wrong", promise="B2", what=f"raised {error!r}")
    raise
