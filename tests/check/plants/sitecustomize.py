"""Bugs planted in a real run, in Headrace's own code or at its edge. PLANTS names them, with commas.

Python imports this file into every process that has its directory on PYTHONPATH.
"""

import os
import sys
import time
from pathlib import Path

PLANTS = os.environ["PLANTS"].split(",")
RANK, TRAINER = "check.clients.rank", "check.clients.forker"
planted = {}
sys.path.append(str(Path(__file__).parents[3]))


def around(cls, name):
    """Replace a method with a function that is also given the original."""

    def replace(function):
        original = getattr(cls, name)
        setattr(cls, name, lambda self, *args, **kwargs: function(original, self, *args, **kwargs))

    return replace


def in_a_rank(headrace):
    @around(headrace.Producer, "put")
    def put(original, self, step, **fields):
        kind = fields["kind"]
        if "slow put" in PLANTS and step == 5:
            time.sleep(0.2)  # each of the step's puts is within the limit by itself
        if "flipped bit" in PLANTS and kind == "rows":
            fields["x"].view("u4")[:, 1, 2] ^= 1
        if "spill" in PLANTS and kind == "rows" and len(fields["mark"]):
            Path(os.environ["HEADRACE_RUN"], "spill").write_bytes(fields["mark"].tobytes())
        if "stale mesh" in PLANTS and kind == "mesh":
            fields["u"] = planted.setdefault(fields["u"].shape, fields["u"].copy())
        if "wrong scalar" in PLANTS and kind == "parts":
            fields["at"] += 1
        if "wrong origin" in PLANTS and kind == "mesh":
            fields["origin"] = fields["origin"][0], 1
        return original(self, step, **fields)

    @around(headrace.Producer, "declare")
    def declare(original, self, kind, **rules):
        if "wrong declaration" in PLANTS:
            rules |= {"origin": (0, 0)} if kind == "ghosted" else {"attributes": None}
        return original(self, kind, **rules)


def a_c_put_ignores_strides():
    from check.clients import native

    @around(native.Producer, "put")
    def put(original, self, step, **fields):
        if fields["kind"] == "ghosted":
            fields["u"] = fields["u"].ravel("K").reshape(fields["u"].shape)
        return original(self, step, **fields)

    @around(native.Producer, "declare")
    def declare(original, self, kind, **rules):  # since every rank must declare a kind alike
        return original(self, kind, **rules | {"attributes": None})


def in_a_trainer(headrace):
    @around(headrace.Trainer, "__init__")
    def construct(original, self, model, *args, on_version, **kwargs):
        def moved(version, how):
            weights = model.dense.data
            before = weights.clone()
            if "other weights" in PLANTS and version == 22:
                weights += os.getpid()
            if not ("skipped version" in PLANTS and version == 32):
                on_version(version, how)
            weights.copy_(before)

        if "own average" in PLANTS:
            average = self.ema_state_dict
            self.ema_state_dict = lambda: average() | {"pid": model.dense.new_tensor([os.getpid()])}
        planted.update(parameters=list(model.layers), steps=0)
        original(self, model, *args, on_version=moved, **kwargs)

    @around(headrace.Trainer, "step")
    def step(original, self, loss, **options):
        gradients = [parameter.grad for parameter in planted["parameters"]]
        if not options:  # the call that shows a step with no gradient to be refused
            return original(self, loss)
        planted["steps"] += 1
        honest = [gradient.clone() for gradient in gradients]
        for index, gradient in enumerate(gradients if planted["steps"] % 5 == 0 else []):
            if "lost gradient" in PLANTS or ("lost slice" in PLANTS and index == 1):
                gradient.zero_()
            elif "applied twice" in PLANTS:
                gradient += planted["previous"][index]
            elif "wrong weight" in PLANTS:
                gradient *= 1.05
        planted["previous"] = honest
        return original(self, loss, **options)


def a_put_that_waits():
    from headrace.ring.writer import RingWriter

    @around(RingWriter, "publish_put")
    def publish_put(original, self, entry, chunks):
        if entry.step == 9:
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
        if decision.version in (10, 20, 30) and os.environ["HEADRACE_NODE"] == "t1":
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

    def add(terms, out, model, lo, divisor=1, original=reducer.adding):
        return original([*terms, terms[-1]], out, model, lo, divisor)

    reducer.adding = add


def a_changed_gradient_is_not_sent_again():
    from headrace.trainer.gradients.streaming import GradientStream

    @around(GradientStream, "stands")
    def stands(original, self):
        original(self)  # which is also how the stream learns that it may stream
        return True


def a_shadow_is_stepped_with_half_the_mean():
    """Only while the round is open, so that the constructor's trial passes."""
    from headrace.trainer.optimizer.early import EarlySweep

    halves = {}  # by token: the stepper reads later ranges in the first vector that it was given

    @around(EarlySweep, "mean_ready")
    def mean_ready(original, self, token, vector, ranges):
        if token not in halves:
            halves.clear()
            halves[token] = vector.copy()
        for start, stop in ranges:
            halves[token][start:stop] = vector[start:stop] / 2
        return original(self, token, halves[token], ranges)


def a_follower_of_checkpoints_gets_another_bit():
    import headrace

    @around(headrace.Follower, "poll")
    def poll(original, self):
        if (news := original(self)) and self._only_checkpoints:
            news[1]["dense"].numpy().view("u4")[0] ^= 1
        return news


INSIDE = {
    "followed bit": (TRAINER, a_follower_of_checkpoints_gets_another_bit),
    "stale gradient": (TRAINER, a_changed_gradient_is_not_sent_again),
    "wrong shadow": (TRAINER, a_shadow_is_stepped_with_half_the_mean),
    "ignored strides": (RANK, a_c_put_ignores_strides),
    "waiting put": (RANK, a_put_that_waits),
    "used stays unseen": ("stager", used_samples_stay_unseen),
    "other bits": ("stager", a_stager_hands_out_other_bits),
    "unstored commit": ("keeper", a_commit_is_never_stored),
    "partial sum added twice": ("stager", an_owner_adds_a_partial_sum_twice),
}
for program, patch in (INSIDE[plant] for plant in PLANTS if plant in INSIDE):
    if program in sys.orig_argv:
        patch()

for script, plant_in in ((RANK, in_a_rank), (TRAINER, in_a_trainer)):
    if script in sys.orig_argv:
        import headrace

        plant_in(headrace)
