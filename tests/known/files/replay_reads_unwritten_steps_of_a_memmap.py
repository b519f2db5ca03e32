"""A .npy from `open_memmap` whose writer died after 3 of 6 steps passes with 6 steps, 3 of zeros.

Promise: rehearsing.md, "Any format: ... an array that is filled only in part". Cause: replay/datasets.py checks last
steps only in HDF5. A .npy has no record by which true zeros could be told. The control writes all steps.
"""

import numpy as np
from _rig import IS_CONTROL, check_files, main


def check(tmp):
    u = np.lib.format.open_memmap(tmp / "u.npy", "w+", "f4", (6, 64, 64))
    u[: 6 if IS_CONTROL else 3] = 1
    u.flush()
    code, said = check_files(tmp, "[kinds.k]\ntile = [8, 8]\n", "u.npy", "--step-axis", "0")
    return 2 if code is None else int((code == 0) != IS_CONTROL), f"exit {code}: {said}"


main(check)
