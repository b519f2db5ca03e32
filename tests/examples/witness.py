"""Runs an example's script as it is, and notes what passes through Headrace's public calls.

Usage: python -m tests.examples.witness NOTES SCRIPT [OPTIONS]
"""

import runpy
import sys
import time
from pathlib import Path

import numpy as np
import xxhash

import headrace
from tests.meshes import reference
from tests.system.notes import Notes

GLIMPSE = 8  # elements of each gradient


def fingerprints(fields):
    arrays = {name: np.asarray(value) for name, value in fields.items()}
    return {
        name: f"{a.dtype} {a.shape} {xxhash.xxh3_64_hexdigest(a.tobytes())}" for name, a in arrays.items()
    }


class Producer(headrace.Producer):
    def __init__(self):
        super().__init__()
        self.declared, self.before = {}, {}

    def declare(self, kind, **how):
        super().declare(kind, **how)
        self.declared[kind] = how

    def put(self, step, kind, **fields):
        how = self.declared[kind]
        self.note("put", step, kind, reference.cut(fields, **how))
        if "match" in how:
            if earlier := self.before.pop((kind, step - how["target_after"]), None):
                self.note("pair", step - how["target_after"], kind, reference.matched(earlier, fields, **how))
            self.before[kind, step] = {name: array.copy() for name, array in fields.items()}
        return super().put(step, kind, **fields)

    def note(self, what, step, kind, samples):
        for index, (position, sample) in enumerate(samples):
            notes.write(
                what, id=[self.rank, step, kind, index], position=position, fields=fingerprints(sample)
            )


def watch_trainers():
    """PyTorch is imported only by those who train."""
    import torch

    from tests.system.model import digest

    def glimpse(model):
        """Of the complex parameters' gradients, as real and imaginary parts."""
        gradients = [p.grad.flatten()[:GLIMPSE] for p in model.parameters() if p.is_complex()]
        return [torch.view_as_real(gradient).tolist() for gradient in gradients]

    class Trainer(headrace.Trainer):
        def __init__(self, model, optimizer, scheduler):
            def on_version(version, how):
                weights = digest(dict(model.named_parameters()))
                whole = digest([weights, optimizer.state_dict(), scheduler.state_dict()])
                notes.write("version", id=self.id, version=version, how=how, weights=weights, whole=whole)

            def before_update(*_):
                notes.write("mean", version=self.version + 1, gradient=glimpse(model))

            super().__init__(model, optimizer, scheduler, on_version=on_version)
            optimizer.register_step_pre_hook(before_update)
            self.model = model

        def batches(self, size):
            for batch in super().batches(size):
                self.size = len(batch)
                for kind, samples in batch.kinds.items():
                    note_samples(kind, samples)
                yield batch
                while notes.raised("hold"):
                    time.sleep(0.01)

        def step(self, loss):
            gradient = glimpse(self.model)
            outcome = super().step(loss)
            notes.write("step", id=self.id, version=outcome.version, size=self.size, gradient=gradient)
            return outcome

    headrace.Trainer = Trainer


def note_samples(kind, samples):
    for row, (rank, _, step, _, index) in enumerate(samples.ids):
        fields = fingerprints({name: samples[name][row] for name in samples.names})
        notes.write(
            "got", id=[rank, step, kind, index], position=samples.position[row].tolist(), fields=fields
        )


notes, script = Notes(sys.argv[1]), Path(sys.argv[2])
if script.stem == "train":
    watch_trainers()
headrace.Producer = Producer
sys.argv = sys.argv[2:]
sys.path.insert(0, str(script.parent))
runpy.run_path(str(script), run_name="__main__")
