"""Gloo's best case on separate machines: one flat tensor, summed in place, with no samples on the network."""

import argparse
import json
import os
import time
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist

WARM_UPS, ROUNDS = 3, 15
REST_S, LINGER_S = 0.1, 3.0
PATIENCE = timedelta(seconds=90)


def all_reduce(elements: int, options: argparse.Namespace) -> dict[str, Any]:
    os.environ["TORCH_GLOO_LAZY_INIT"] = "1"
    torch.set_num_threads(1)
    index, count = options.index, options.trainers
    dist.init_process_group("gloo", f"tcp://{options.meet}", PATIENCE, count, index)
    pattern, waits_ms, right = torch.arange(elements) % 1021.0, [], True
    for number in range(WARM_UPS + ROUNDS):
        gradient = pattern + (index + number)
        time.sleep(REST_S)
        began = time.monotonic()
        dist.all_reduce(gradient)
        waits_ms.append(1000 * (time.monotonic() - began))
        right &= torch.equal(gradient, (pattern + number) * count + count * (count - 1) // 2)
    result = {"trainers": count, "right": right, "waits_ms": waits_ms[WARM_UPS:]}
    options.records.mkdir(parents=True, exist_ok=True)
    (options.records / f"gloo-{index}.json").write_text(json.dumps(result))
    time.sleep(LINGER_S)  # a barrier would dial new links, through a store that may have gone
    dist.destroy_process_group()
    return {"right": right}
