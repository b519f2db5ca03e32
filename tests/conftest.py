import gc
import sys


def pytest_collection_finish():
    # A thread for each core in every worker would starve the runs that the other workers have started.
    if torch := sys.modules.get("torch"):
        torch.set_num_threads(min(2, torch.get_num_threads()))
    # With every test's imports on the heap, one full collection takes 500 ms, and some tests time a put.
    gc.collect()
    gc.freeze()
