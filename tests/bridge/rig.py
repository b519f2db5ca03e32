"""Starts real writers, and bridges from them into a running system. SST is told to use only loopback."""

import json
import subprocess
import sys
from contextlib import ExitStack
from os import environ

import numpy as np

import headrace
from headrace.transport.gate import KEY_VARIABLE, guarded_environment
from tests.system.notes import Notes
from tests.system.rig import ENV, HEADRACE, PATIENCE_S

LOOPBACK = {"NetworkInterface": "lo", "DataTransport": "WAN"}


class Writer:
    def __init__(self, process):
        self.process, self.written = process, []

    def write(self, steps=1, mistake=""):
        for _ in range(steps):
            print(mistake, file=self.process.stdin, flush=True)
            self.written.append(int(self.process.stdout.readline()))

    def close(self):
        self.process.stdin.close()
        assert self.process.wait(PATIENCE_S) == 0


class Rig(ExitStack):
    def __init__(self, directory):
        super().__init__()
        self.root, self.directory, self.notes = directory, directory / "run", Notes(directory / "notes")

    def start(self, argv, env=environ, **options):
        process = self.enter_context(subprocess.Popen(argv, env=env | ENV, text=True, **options))
        self.callback(process.kill)
        return process

    def start_writer(self, argv, **options):
        """Behind the gate, though its run may not exist yet. On loopback any key will do."""
        return self.start(argv, guarded_environment() | {KEY_VARIABLE: 64 * "7"}, **options)

    def writer(self, format="adios", stream="stream", through=(), **parameters):
        """`format` is "adios", or one of openPMD's encodings."""
        module, name = "tests.bridge.adios_writer", str(self.root / stream)
        options = LOOPBACK | {key: str(value) for key, value in parameters.items()}
        if format != "adios":
            module, name = "tests.bridge.openpmd_writer", f"{name}.sst"
            options = {"iteration_encoding": format, "adios2": {"engine": {"parameters": options}}}
        argv = [*through, sys.executable, "-m", module, name, json.dumps(options)]
        return Writer(self.start_writer(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE))

    def bridge(self, kinds, stream="stream", may_block_writer=True):
        """Its command. openPMD-api's wheel has an ADIOS2 inside it, which the gate cannot reach."""
        kinds = f"may_block_writer = {json.dumps(may_block_writer)}\n{kinds}"
        file = self.root / f"{stream}.toml"
        file.write_text(
            "\n".join([kinds, "[sst]", *(f'{key} = "{value}"' for key, value in LOOPBACK.items())])
        )
        return [*HEADRACE, "bridge", str(self.root / stream), str(file)]

    def launch(self, simulation=None, training=True, **counts):
        trainer = [sys.executable, "-m", "tests.bridge.training", str(self.notes.directory)]
        return self.enter_context(
            headrace.LocalRun(
                self.directory,
                simulation=simulation,
                training=trainer if training else None,
                env=ENV,
                **counts,
            )
        )

    def finish(self, run):
        run.wait(PATIENCE_S)
        ledger = headrace.Ledger.open(self.directory)
        totals = ledger.totals()
        assert ledger.audit() == []
        assert (totals["in_flight"], totals["unaccounted"]) == (0, 0)
        assert totals["used"] == len(self.notes.read("sample"))
        return ledger

    def samples(self, kind):
        found = [sample for sample in self.notes.read("sample") if sample.kind == kind]
        for sample in found:
            sample.fields = {
                name: np.frombuffer(bytes.fromhex(data), dtype).reshape(shape)
                for name, (dtype, shape, data) in sample.fields.items()
            }
        return found

    def expect(self, kind, expected):
        """`expected` has the fields of each (step, *position). Returns the attributes that all share."""
        samples = self.samples(kind)
        assert sorted((sample.step, *sample.position) for sample in samples) == sorted(expected)
        for sample in samples:
            assert exactly(sample.fields) == exactly(expected[sample.step, *sample.position])
            assert sample.attributes == samples[0].attributes
        return samples[0].attributes


def exactly(fields):
    return {name: (array.dtype, array.shape, array.tobytes()) for name, array in fields.items()}


def window(mesh, corner, tile, halo=(0, 0), modes=("edge", "edge")):
    """A tile with its halo, by another road than the system's."""
    for axis, (width, mode) in enumerate(zip(halo, modes, strict=True)):
        mesh = np.pad(mesh, [(width, width) if at == axis else (0, 0) for at in range(mesh.ndim)], mode)
    return mesh[tuple(slice(at, at + size + 2 * h) for at, size, h in zip(corner, tile, halo, strict=True))]
