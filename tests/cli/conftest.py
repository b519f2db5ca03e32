import pytest
import torch


@pytest.fixture(autouse=True)
def one_thread():
    """Tensors this small are many times slower on a pool of threads that shares its cores."""
    before = torch.get_num_threads()
    torch.set_num_threads(1)
    yield
    torch.set_num_threads(before)
