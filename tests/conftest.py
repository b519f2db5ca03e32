import gc


def pytest_collection_finish():
    """With every test's imports on the heap, one full collection takes 500 ms, and some tests time a put."""
    gc.collect()
    gc.freeze()
