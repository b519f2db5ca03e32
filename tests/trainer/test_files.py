import torch

from headrace.storage import snapshot
from headrace.trainer import threads
from headrace.trainer.state.files import file_of, state_of


def test_threads_write_the_same_file_and_read_it_into_tensors_of_their_own(monkeypatch):
    monkeypatch.setattr(threads, "BYTES_PER_THREAD", 100)
    monkeypatch.setattr(threads, "COLD_BYTES", 100)
    state = {"a": torch.randn(31, 7).T, "b": [torch.empty(0, 3), torch.randn(5).bfloat16(), torch.tensor(2)]}
    file = file_of(state)
    assert file.tobytes() == snapshot.dumps(state)
    loaded = state_of(file, state)
    file[:] = 0
    assert snapshot.are_equal(loaded, state)
