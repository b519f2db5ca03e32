import gc

import pytest


@pytest.fixture(autouse=True)
def earlier_tests_heap_is_left_alone():
    """Each seed begins with a full collection, which would walk all that earlier tests have left behind."""
    gc.collect()
    gc.freeze()
    yield
    gc.unfreeze()
