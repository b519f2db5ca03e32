"""A follower: records the bits of all that it is given, and now and then pauses or kills its own process."""

import contextlib
import random
import time
from pathlib import Path
from typing import Any

import psutil
import torch

import headrace
from check.clients.model import crc
from check.records import Recorder

POLL_EVERY_S, STRIKE_EVERY_S = 0.05, 15


def run(job: dict[str, Any]) -> None:
    record, options = Recorder(Path(job["root"], "records", job["life"])), job["follows"]
    torch.set_num_threads(1)
    try:
        while True:  # through every close and resume
            with headrace.follow(**options) as follower:
                _follow(follower, record, options.get("ema", False))
            time.sleep(2)
    except Exception as error:
        record("wrong", promise="W3", what=f"following raised {error!r}")


def _follow(follower: Any, record: Recorder, ema: bool) -> None:
    before, said, kept = -1, -1, None
    while not follower.ended:
        if news := follower.poll():
            if kept and _bits(kept[0]) != kept[1]:
                record("wrong", promise="W1", what=f"the weights of version {before} changed in its hands")
            kept = news[1], _bits(news[1])
            record("followed", v=news[0], before=before, ema=ema, bits=kept[1])
            before = news[0]
        if follower.committed and said != before:
            record("followed commit", v=(said := before))
        if random.random() < POLL_EVERY_S / STRIKE_EVERY_S:
            _strike()
        time.sleep(POLL_EVERY_S)


def _bits(weights: dict[str, torch.Tensor]) -> int:
    return crc(weights[key] for key in sorted(weights))


def _strike() -> None:
    for child in psutil.Process().children():
        with contextlib.suppress(psutil.Error):
            child.suspend()
            time.sleep(random.choice([0, 0.5, 3]))
            random.choice([child.resume, child.kill])()
