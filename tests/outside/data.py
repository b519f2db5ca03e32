"""What the ranks put. Every value follows from a life's salt, the step and its place, so a trainer can
work it out again."""

import json
import os
import time

import numpy as np

MARK = np.frombuffer(bytes(b ^ 0x80 for b in b"a sample's bytes"), np.uint8)  # searched for on disk
TILE, BUNCH, AFTER = 8, 8, 2


class Record:
    """Lines of JSON, each written at once, so that they outlive SIGKILL."""

    def __init__(self, path):
        self.fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)

    def __call__(self, event, **fields):
        os.write(self.fd, (json.dumps({"e": event, "t": time.time(), **fields}) + "\n").encode())


def noise(*parts):
    x = np.zeros(1, np.uint64)
    for part in parts:
        x = (x ^ np.asarray(part).astype(np.uint64)) * np.uint64(0x9E3779B97F4A7C15) + np.uint64(1)
        x ^= x >> np.uint64(29)
    return (x >> np.uint64(40)).astype(np.int32)


def rows(salt, step, index):
    at = np.asarray(index)
    x = noise(salt, step, at[:, None, None], np.arange(3)[:, None], np.arange(5)).astype(np.float32)
    tails = [
        noise(salt, step, i, np.arange(n)).astype(np.int16)[:n]
        for i, n in zip(at, noise(salt, step, at) % 4, strict=False)
    ]
    return x, tails


def padding(salt, step, index, kb):
    return noise(salt, step, np.asarray(index), 3)[: len(index), None] + np.arange(256 * kb, dtype=np.int32)


def boxes(step, many):
    """(origin, height, width). One is missing now and then, one changes its size, and their order turns."""
    all_of = (
        [(0, 16, 20)]
        + [(100, 8, 16)] * (many and step % 17 != 5)
        + [(200, 8 + 4 * (step // 23 % 2), 8)] * many
    )
    return all_of[step % len(all_of) :] + all_of[: step % len(all_of)]


def cells(salt, step, origin, xs, ys):
    return noise(salt, step, np.arange(2)[:, None, None], origin + xs[:, None], ys)


def starts(size):
    return [min(at, size - TILE) for at in range(0, size, TILE)]


def particles(salt, step):
    ids = np.arange(36)
    ids = ids[noise(salt, step, ids) % 8 != 0]
    ids = ids[np.argsort(noise(salt, step, ids, 1), kind="stable")]
    return ids, noise(salt, step, ids, 2)


def same(got, wanted):
    got = np.asarray(got)
    return got.dtype == wanted.dtype and got.shape == wanted.shape and np.array_equal(got, wanted)


def verify(kind, samples, targets, kb):
    """Yields (promise, sentence) for whatever in a batch's samples of one kind is not what was put."""
    field = {name: samples[name] for name in samples.names}
    later = range(1, (targets or 1) + 1)

    def piece(name, i):
        ragged = field[name]
        return np.asarray(ragged.values[int(ragged.offsets[i]) : int(ragged.offsets[i + 1])])

    for i, (step, index) in enumerate(zip(samples.step.tolist(), samples.index.tolist(), strict=False)):
        salt, who = int(field["salt"][i]), samples.ids[i]
        if not same(field["at"][i], np.array(step / 2)):
            yield "I1", f"{who} has the scalar {field['at'][i]}"
        if kind != "rows":
            steps = np.array([(step + AFTER * k) / 2 for k in later])
            if (
                not same(field["target/at"][i], steps if targets else steps[0])
                or (field["target/salt"][i] != salt).any()
            ):
                yield "I3", f"{who} has targets from {field['target/at'][i]}, or from another life"
        if kind == "rows":
            x, tails = rows(salt, step, [index])
            if not (
                same(field["x"][i], x[0])
                and same(piece("tail", i), tails[0])
                and same(field["mark"][i], MARK)
                and same(field["pad"][i], padding(salt, step, [index], kb)[0])
            ):
                yield "I1", f"{who} has other bytes"
        elif kind == "mesh":
            tiles = [
                (o, h, w, x, y)
                for o, h, w in boxes(step, bool(field["many"][i]))
                for x in starts(h)
                for y in starts(w)
            ]
            origin, h, w, x, y = tiles[index]
            xs, ys = np.arange(x - 1, x + TILE + 1) % h, np.arange(y - 1, y + TILE + 1) % w
            if (
                not same(field["u"][i], cells(salt, step, origin, xs, ys))
                or samples.position[i].tolist() != [origin + x, y]
                or int(field["box"][i]) != origin
                or samples.attributes != {"u": {"unit": "V"}}
            ):
                yield "I2", f"{who} is another tile"
            wanted = np.stack([cells(salt, step + AFTER * k, origin, xs, ys) for k in later])
            if not same(field["target/u"][i], wanted if targets else wanted[0]):
                yield "I3", f"{who} has other targets"
        else:
            ids, v = (column[index * BUNCH : (index + 1) * BUNCH] for column in particles(salt, step))
            if not (same(piece("id", i), ids) and same(piece("v", i), v)):
                yield "I1", f"{who} is another bunch"
                continue
            found = np.stack([np.isin(ids, particles(salt, step + AFTER * k)[0]) for k in later], 1)
            wanted = np.stack([noise(salt, step + AFTER * k, ids, 2) for k in later], 1) * found
            if not targets:
                found, wanted = found[:, 0], wanted[:, 0]
            if not (same(piece("@matched", i), found) and same(piece("target/v", i), wanted)):
                yield "I4", f"{who} has other particles' targets"
