"""A plain openPMD-api program, which knows nothing of Headrace. It makes an iteration for each line."""

import sys

import numpy as np
import openpmd_api as io

from tests.bridge.truth import MESH, particles, values

LENGTH, MASS, TIME, CURRENT = (getattr(io.Unit_Dimension, symbol) for symbol in "LMTI")


def store(component, array, unit=1.0):
    """In two chunks, as two writers would."""
    component.reset_dataset(io.Dataset(array.dtype, array.shape))
    component.unit_SI = unit
    half = len(array) // 2
    for start, chunk in ((0, array[:half]), (half, array[half:])):
        if chunk.size:
            component.store_chunk(chunk.copy(), [start] + [0] * (array.ndim - 1), chunk.shape)


def store_constant(component, value, shape, unit=1.0):
    component.reset_dataset(io.Dataset(value.dtype, shape))
    component.unit_SI = unit
    component.make_constant(value)


series = io.Series(sys.argv[1], io.Access.create_linear, sys.argv[2])
for number, line in enumerate(sys.stdin):
    step = 10 * number
    iteration = series.snapshots()[step]
    iteration.dt, iteration.time_unit_SI = 0.25, 1e-15

    field = iteration.meshes["E"]
    field.grid_spacing, field.grid_global_offset = [0.1, 1 / 3], [-1.5, 2.0]
    field.set_attribute("gridUnitSI", 1e-6)
    field.unit_dimension = {LENGTH: 1, MASS: 1, TIME: -3, CURRENT: -1}
    store(field["x"], values("Ex", step, (MESH[0], MESH[1] + 1), "f4"), unit=1e9 / 7)
    store(field["y"], values("Ey", step, (MESH[0] + 1, MESH[1]), "f4"), unit=1e9 / 7)
    store_constant(field["z"], np.float32(step + 0.1), MESH)
    if "complex" in line:
        store_constant(iteration.meshes["A"]["y"], np.complex128(1j), MESH)
    field["x"].position, field["y"].position, field["z"].position = [0.5, 0.0], [0.0, 0.5], [0.0, 0.0]

    density = iteration.meshes["rho"]  # in a window that moves by three cells an iteration
    density.grid_spacing, density.grid_global_offset = [0.1, 0.1], [0.3 * number, -0.2]
    store(density, values("rho", step, MESH))
    if number % 2 == 0 or "grown" in line:
        store_constant(iteration.meshes["B"]["z"], np.float64(step / 3), (5 if "grown" in line else 4, 4))

    electrons, count = iteration.particles["electrons"], particles(step)
    electrons["position"].unit_dimension = electrons["positionOffset"].unit_dimension = {LENGTH: 1}
    for axis in "xy":
        store(electrons["position"][axis], values(axis, step, count, "f4"), unit=1e-7)
    store(electrons["positionOffset"]["x"], values("cell", step, count, "i4"), unit=3e-7)
    store_constant(electrons["positionOffset"]["y"], np.int32(5), [count], unit=3e-7)
    store_constant(electrons["charge"], np.float64(-1), [count], unit=1.602176634e-19)
    store(electrons["id"], values("id", step, count, "i4" if "retyped" in line else "u8"))
    store(electrons["spin"], values("spin", step, count, "i1"))
    store(iteration.particles["ions"]["position"]["x"], values("ion", step, 9))
    store_constant(iteration.particles["ions"]["positionOffset"]["x"], np.int32(7), [9])
    iteration.close()
    print(step, flush=True)
series.close()
