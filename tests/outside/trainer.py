"""One life of a trainer: verifies its batches, and records each gradient, each outcome and each version
that it holds.

SIGTERM makes it leave, SIGUSR1 makes it spoil its own weights, and SIGUSR2 makes it leave its loop and
enter it again, perhaps with a new `Trainer`.
SIGHUP makes it close in the handler. Other orders come in a file: see `obey`.
"""

import itertools
import json
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

import data

job = json.loads(sys.argv[1])
mix, style, record, orders = job["mix"], job["style"], data.Record(job["record"]), []
for number in (signal.SIGTERM, signal.SIGUSR1, signal.SIGUSR2, signal.SIGHUP):
    signal.signal(number, lambda number, _: orders.append(number))

import model as models  # noqa: E402
import torch  # noqa: E402

import headrace  # noqa: E402

torch.set_num_threads(1)
exposed = False
told = {"steps": 0, "until": None, "closed": False, "wrong": False, "save_s": 0}
model = models.Model(mix["rows"])
optimizer, scheduler = model.optimizer(job["rate"])


def own_columns():
    for block in range(1, models.COLUMNS // 16):
        try:
            os.close(os.open(f"{job['columns']}/{block}", os.O_CREAT | os.O_EXCL))
        except FileExistsError:
            continue
        yield from range(16 * block, 16 * block + 16)
    record("wrong", promise="check", what="the run was too long for the model's columns")


def listed(batch):
    found = []
    for kind, samples in batch.kinds.items():
        if len(samples):
            for promise, what in data.verify(kind, samples, mix["targets"], mix["pad_kb"]):
                record("wrong", promise=promise, what=what)
            columns = (
                samples.rank,
                samples.incarnation,
                samples.step,
                samples.index,
                samples.fresh,
                samples["salt"],
                samples.member,
                samples.chance,
            )
            found += [
                [r, inc, step, kind, *rest]
                for r, inc, step, *rest in zip(*(c.tolist() for c in columns), strict=False)
            ]
    if not 0 < len(found) == len(batch) <= job["batch"]:
        record("wrong", promise="I5", what=f"a batch of length {len(batch)} has {len(found)} samples")
    return found


def took(batch):
    """Says that this trainer has these fresh samples, though it may never get to their gradient."""
    keys = [
        [r, inc, step, kind, index]
        for kind, s in batch.kinds.items()
        for r, inc, step, index, fresh in zip(
            *(c.tolist() for c in (s.rank, s.incarnation, s.step, s.index, s.fresh)), strict=True
        )
        if fresh
    ]
    record("took", samples=keys)
    return batch


def ctrl_c(*_):
    """Raises only while Headrace's own code runs, so that our records stay whole."""
    global exposed
    signal.setitimer(signal.ITIMER_REAL, random.uniform(0.2, 4))
    if exposed:
        exposed = False
        raise KeyboardInterrupt


def within(call, flag=True):
    def called(*args, **kwargs):
        global exposed
        before, exposed = exposed, flag
        try:
            return call(*args, **kwargs)
        finally:
            exposed = before

    return called


def on_version(version, how):
    told["wrong"] &= how != "load"
    if told["wrong"]:
        return record("wrong version", v=version)
    seen = models.describe(model.state_dict(), optimizer.state_dict(), scheduler.state_dict())
    ema = models.crc(value for _, value in sorted(trainer.ema_state_dict().items())) if mix["ema"] else 0
    record(
        "version",
        v=version,
        how=how,
        committed=trainer.committed,
        main=trainer.is_main,
        metrics=trainer.metrics,
        ema=ema,
        **seen,
    )


def evaluate(batch):
    loss = random.random()
    model.drift += 1000
    record("score", v=trainer.version, samples=listed(batch), loss=loss)
    return loss


def fetched_ahead(batches):
    held = list(itertools.islice(batches, 1))
    for batch in batches:
        held.append(batch)
        yield held.pop(0)
    yield from held


def refuses(promise, what, call):
    try:
        call()
        record("wrong", promise=promise, what=f"{what} was not refused")
    except headrace.HeadraceError:
        record("refused", promise=promise)


class Noisy(torch.optim.SGD):
    def step(self):
        for group in self.param_groups:
            group["params"][0].data += random.random()


def close_in_handler(*_):
    signal.setitimer(signal.ITIMER_REAL, 0)
    trainer.close()
    record("closed")
    sys.exit(0)


def close_from_thread():
    told["closed"] = True
    trainer.close()


def glitch(*_):
    model.dense.data[0] += 1
    told["wrong"] = True
    told.pop("hook").remove()


def slow_down(*_):
    """A save calls state_dict twice, and so does a load. Our own calls are not slowed."""
    if exposed and told["save_s"] and os.path.exists(told["lasts"]):
        time.sleep(told["save_s"] / 2)


def obey():
    """Between two steps. True if it is time to leave, as it is once the version `until` is held."""
    if (path := Path(job["orders"])).exists():
        order = json.loads(path.read_text())
        path.unlink()
        told["until"] = order.get("until")
        if order["what"] == "validate":
            time.sleep(order["seconds"])
        elif order["what"] == "slow":
            told.update(steps=order["steps"], seconds=order["seconds"])
        elif order["what"] == "slow saves":
            told.update(save_s=order["seconds"], lasts=order["lasts"])
        elif order["what"] == "close":
            told.update(steps=1, seconds=0.6)
            threading.Timer(order["seconds"], close_from_thread).start()
        else:
            told["hook"] = optimizer.register_step_post_hook(glitch)
    return told["until"] is not None and trainer.version >= told["until"]


def train(batch):
    column, samples, luck = next(columns), listed(batch), random.random() if mix["odd"] else 1
    seconds = (
        mix["compute_s"] * (2 if style == "slow" else 1) * (random.uniform(1, 3) if mix["uneven"] else 1)
    )
    odd = "skip" if luck < 0.01 else "nan" if luck < 0.02 else "spoilt" if signal.SIGUSR1 in orders else None
    if odd == "spoilt":
        orders.remove(signal.SIGUSR1)
        model.layers[1].data[0, 0] += 1
    if told["steps"]:
        told["steps"], seconds = told["steps"] - 1, told["seconds"]
    if told["wrong"] and not odd:
        odd = "spoilt"
    record("gradient", c=column, base=trainer.version, samples=samples, odd=odd)
    named = [batch] if style == "fetch" else []
    if column % 97 == 0 and not odd and not told["closed"]:
        refuses("G10", "a step with no gradient", lambda: trainer.step(0.0, *named))
    model.drift += column % 7
    if style == "accumulate":
        (model(column, seconds / 2) / 4).backward()
        loss = model(column, seconds / 2)
        (loss * 0.75).backward()
    elif style == "edit" and column % 4 == 0:
        model(0, seconds / 2).backward()  # column 0 is nobody's, and must be in no version
        model.zero_grad(set_to_none=column % 8 == 0)
        loss = model(column, seconds / 2)
        loss.backward()
    else:
        loss = model(column, seconds)
        loss.backward()
    if odd == "nan":
        model.layers[0].grad[0, 0] = float("nan")
    if odd == "skip":
        trainer.skip(*named)
        return
    outcome = within(trainer.step)(loss, *named, metrics={"m": column % 11})
    record(
        "outcome",
        c=column,
        status=outcome.status,
        number=outcome.number,
        v=outcome.version,
        holds=trainer.version,
    )


def join():
    options = {
        "step_ahead": style == "ahead",
        "ema_decay": 0.9 if mix["ema"] else None,
        "evaluate": within(evaluate, False) if mix["held_out"] else None,
    }
    trainer = headrace.Trainer(
        model,
        optimizer,
        scheduler,
        on_version=within(on_version, False),
        name=job["name"],
        averaged_buffers=["drift"],
        **options,
    )
    record("start", id=trainer.id, style=style, rate=job["rate"])
    return trainer


try:
    columns = own_columns()
    if mix["calm"]:
        other = torch.nn.Linear(2, 2)
        refuses(
            "V8",
            "an optimizer that draws random numbers",
            lambda: headrace.Trainer(other, Noisy(other.parameters(), 0.1)),
        )
    trainer = join()
    model.register_state_dict_post_hook(slow_down)
    signal.signal(signal.SIGHUP, close_in_handler)
    if mix["interrupts"]:
        signal.signal(signal.SIGALRM, ctrl_c)
        ctrl_c()
    while signal.SIGTERM not in orders:
        batches = (
            headrace.Loader(job["batch"], took, trainer=trainer, prefetch=2)
            if style == "loader"
            else map(took, trainer.batches(job["batch"]))
        )
        batches = fetched_ahead(batches) if style == "fetch" else iter(batches)
        try:
            while (batch := within(next)(batches, None)) is not None and not {
                signal.SIGTERM,
                signal.SIGUSR2,
            } & set(orders):
                train(batch)
                if obey():
                    orders.append(signal.SIGTERM)
                    break
        except KeyboardInterrupt:
            record("interrupted")
            model.zero_grad()
        else:
            if batch is None:
                record("left" if told["closed"] else "drained", v=trainer.version)
                break
        del batches
        while signal.SIGUSR2 in orders:
            orders.remove(signal.SIGUSR2)
            if anew := random.random() < 0.5:
                trainer.close()
            time.sleep(random.choice([0, 0.5, 3]))
            trainer = join() if anew else trainer
    signal.setitimer(signal.ITIMER_REAL, 0)
    trainer.close()
    record("closed")
except Exception as error:
    signal.setitimer(signal.ITIMER_REAL, 0)
    if not (told["closed"] and isinstance(error, headrace.HeadraceError)):
        record("raised", what=repr(error))
        raise
    record("closed")  # by another thread
