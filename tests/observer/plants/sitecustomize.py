"""Bugs planted in a real run, in Headrace's own code or at its edge. PLANT names the one to plant.

Python imports this file into every process that has its directory on PYTHONPATH.
"""

import os
import sys
import time
from pathlib import Path


def around(cls, name):
    """Replace a method with a function that is also given the original."""

    def replace(function):
        original = getattr(cls, name)
        setattr(cls, name, lambda self, *args, **kwargs: function(original, self, *args, **kwargs))

    return replace


def in_a_rank(headrace, plant):
    @around(headrace.Producer, "put")
    def put(original, self, step, **arrays):
        if plant == "slow put" and step == 5:
            time.sleep(0.3)  # each of the step's two puts is within the limit by itself
        if plant == "flipped bit" and "phi" in arrays:
            arrays["phi"].view("u4")[:, 3, 5] ^= 1
        if plant == "spill" and step == 5 and "phi" in arrays:
            Path(os.environ["HEADRACE_RUN"], "spill").write_bytes(arrays["marker"].tobytes())
        if plant == "wrong meshes" and arrays["kind"] == "pairs":
            arrays["u"] = planted.setdefault("u", arrays["u"].copy())
        if plant == "wrong boxes" and arrays["kind"] == "windows":
            arrays["time"] += 1
        if plant == "wrong boxes" and arrays["kind"] == "boxes":
            del arrays["origin"]
        return original(self, step, **arrays)

    @around(headrace.Producer, "declare")
    def declare(original, self, kind, *, origin, **rules):
        if plant == "wrong meshes" and kind == "mesh":
            origin = (origin[0], origin[1] + 1)
        if plant == "wrong meshes" and kind == "bunches":
            rules["attributes"] = None
        return original(self, kind, origin=origin, **rules)


def a_c_put_ignores_strides():
    from observer import native

    @around(native.Producer, "put")
    def put(original, self, step, **arrays):
        if arrays["kind"] == "mesh":
            arrays["u"] = arrays["u"].ravel("K").reshape(arrays["u"].shape)
        return original(self, step, **arrays)


def in_a_trainer(headrace, plant):
    @around(headrace.Trainer, "__init__")
    def construct(original, self, model, *args, on_version, **kwargs):
        def moved(version, how):
            weights = model.out.bias.data
            before = weights.clone()
            if plant == "other weights" and version == 12:
                weights += os.getpid()
            if not (plant == "skipped version" and version == 12):
                on_version(version, how)
            weights.copy_(before)

        if plant == "wrong boxes":  # a moving average that is each trainer's own
            average = self.ema_state_dict
            self.ema_state_dict = lambda: average() | {"pid": os.getpid()}
        planted.update(parameters=list(model.parameters()), steps=0)
        original(self, model, *args, on_version=moved, **kwargs)

    @around(headrace.Trainer, "step")
    def step(original, self, loss, **options):
        planted["steps"] += 1
        gradients = [parameter.grad for parameter in planted["parameters"]]
        honest = [gradient.clone() for gradient in gradients]
        if planted["steps"] % 5 == 0:
            for index, gradient in enumerate(gradients):
                if plant == "lost gradient" or (plant == "lost slice" and index == 0):
                    gradient.zero_()
                elif plant == "applied twice":
                    gradient += planted["previous"][index]
                elif plant == "wrong weight":
                    gradient *= 1.05
        planted["previous"] = honest
        return original(self, loss, **options)


def a_put_that_waits():
    from headrace.ring.writer import RingWriter

    @around(RingWriter, "publish_put")
    def publish_put(original, self, entry, chunks):
        if entry.step == 5:
            time.sleep(0.3)
        return original(self, entry, chunks)


def used_samples_stay_unseen():
    from headrace.stager.samples.replay_buffer import ReplayBuffer

    @around(ReplayBuffer, "mark_used")
    def mark_used(original, self, draws, version):
        return self.give_back(draws) if 5 <= version < 15 else original(self, draws, version)


def a_stager_hands_out_other_bits():
    from headrace.stager.training.catch_up import UpdateLinks

    @around(UpdateLinks, "add")
    def add(original, self, decision, vector, *token):
        if decision.version % 10 == 0 and os.environ["HEADRACE_NODE"] == "stager-1":
            honest, vector = vector, self._view.memory.take(vector.nbytes).view(vector.dtype)
            vector[:] = honest
            vector.view("u4")[:] ^= 1
        original(self, decision, vector, *token)


def a_commit_is_never_stored():
    from headrace.storage.disk import FileWriter

    @around(FileWriter, "finish")
    def finish(original, self, done):
        if self._file.number <= 20:
            return original(self, done)
        self.abandon()
        done(True)


def an_owner_adds_a_partial_sum_twice():
    from headrace.stager.training import reducer

    def add(terms, out, model, lo, divisor=1, original=reducer.add):
        return original([*terms, terms[-1]], out, model, lo, divisor)

    reducer.add = add


def a_changed_gradient_is_not_sent_again():
    from headrace.trainer.gradients.streaming import GradientStream

    @around(GradientStream, "stands")
    def stands(original, self):
        original(self)  # which is also how the stream learns that it may stream
        return True


def a_shadow_is_stepped_with_half_the_mean():
    """Only while the round is open, so that the constructor's trial passes."""
    from headrace.trainer.optimizer.ahead import AheadStepper

    halves = {}  # by token: the stepper reads later ranges in the first vector that it was given

    @around(AheadStepper, "mean_ready")
    def mean_ready(original, self, token, vector, ranges):
        if token not in halves:
            halves.clear()
            halves[token] = vector.copy()
        for start, stop in ranges:
            halves[token][start:stop] = vector[start:stop] / 2
        return original(self, token, halves[token], ranges)


INSIDE = {
    "stale gradient": ("observer.training", a_changed_gradient_is_not_sent_again),
    "wrong shadow": ("observer.training", a_shadow_is_stepped_with_half_the_mean),
    "wrong meshes": ("observer.simulation", a_c_put_ignores_strides),
    "waiting put": ("observer.simulation", a_put_that_waits),
    "used stays unseen": ("stager", used_samples_stay_unseen),
    "other bits": ("stager", a_stager_hands_out_other_bits),
    "unstored commit": ("keeper", a_commit_is_never_stored),
    "partial sum added twice": ("stager", an_owner_adds_a_partial_sum_twice),
}
if inside := INSIDE.get(os.environ["PLANT"]):
    program, patch = inside
    if program in sys.orig_argv:
        patch()

planted = {}
for script, plant_in in (("observer.simulation", in_a_rank), ("observer.training", in_a_trainer)):
    if script in sys.orig_argv:
        import headrace

        plant_in(headrace, os.environ["PLANT"])
