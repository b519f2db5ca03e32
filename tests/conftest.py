import gc
import os
import signal
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

from headrace.transport.owners import can_tell

# Whoever owns the folders above these could change the tests themselves.
os.environ["HEADRACE_TRUSTED_FOLDERS"] = f"{Path(__file__).parents[1]}:{tempfile.gettempdir()}:/tmp"
if not can_tell():
    os.environ["HEADRACE_OPEN_PORTS"] = "1"

# The same examples in each run, and no clock. To search for new ones, pass `--hypothesis-profile default`.
with suppress(ModuleNotFoundError):  # the emulated ARM machine has only pytest
    from hypothesis import HealthCheck, settings

    settings.register_profile(
        "steady", derandomize=True, deadline=None, suppress_health_check=[HealthCheck.too_slow]
    )
    settings.load_profile("steady")


@pytest.fixture(autouse=True)
def same_draws():
    """A model's first weights must not depend on chance, or on the tests that ran before."""
    np.random.seed(0)
    if torch := sys.modules.get("torch"):
        torch.default_generator.manual_seed(0)


@pytest.fixture(autouse=True)
def same_process():
    """A role or command that runs in this process sets it up as its own. No later test may inherit that."""
    before, thresholds, hook = dict(os.environ), gc.get_threshold(), sys.excepthook
    handlers = {number: signal.getsignal(number) for number in (signal.SIGINT, signal.SIGTERM)}
    yield
    gc.set_threshold(*thresholds)
    sys.excepthook = hook
    for number, handler in handlers.items():
        signal.signal(number, handler)
    for name in os.environ.keys() - before.keys():
        del os.environ[name]
    os.environ.update(before)


@pytest.fixture
def open_folder():
    """One that other users can enter. `tmp_path` is private, and would pass every check by itself."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory).resolve()


def pytest_collection_finish():
    # A thread for each core in every worker would starve the runs that the other workers have started.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(min(2, torch.get_num_threads()))
    # With every test's imports on the heap, one full collection takes 500 ms, and some tests time a put.
    gc.collect()
    gc.freeze()
