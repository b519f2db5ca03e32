"""The GPU device, for a model whose parameters are all on one CUDA device: its batches, digests and
gradients.
"""

import logging
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import cached_property, lru_cache
from itertools import groupby
from typing import Any

import msgspec
import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import Tensor

from headrace.core.columns import Bytes, checksum
from headrace.storage import snapshot
from headrace.trainer.batch import Placement, Runs
from headrace.trainer.cuda import fast
from headrace.trainer.cuda.pinning import Pinning
from headrace.trainer.cuda.words import has_own_memory, word_of, words_of
from headrace.trainer.cuda.writer import DeviceGradients, DeviceWriter
from headrace.trainer.device import Device, recall
from headrace.trainer.gradients.gradients import Gradients
from headrace.trainer.gradients.writer import GradientWriter

log = logging.getLogger(__name__)

ROW_WORDS = 1 << 12
CHUNK_WORDS = 1 << 24  # a chunk needs 12 bytes a word of the GPU's memory
LEAST_GATHERED_BYTES = 16 << 20  # the host gathers a smaller field in 2 ms, with no sample pinned
KEYS = [xxhash.xxh3_64_intdigest(b"%d" % column) >> 1 | 1 for column in range(ROW_WORDS)]


class BatchUpload(Placement):
    """One batch on its way to a GPU: gathered into pinned memory, and copied on a stream of its own.

    A batch is served while the one before is being computed, so the copy is mostly over before anyone looks.
    """

    def __init__(self, stream: torch.cuda.Stream, pinning: Pinning) -> None:
        self._stream, self._pinning = stream, pinning
        # PyTorch would hand a source's memory out again, since it cannot tell that NumPy's view is of it.
        self._flying: list[tuple[Tensor | None, Tensor]] = []
        self._landed: Any = None

    def take(self, nbytes: int) -> Bytes:
        return torch.empty(nbytes, dtype=torch.uint8, device="cpu", pin_memory=True).numpy()

    def gathered(self, memory: Bytes, runs: Runs, shape: tuple[int, ...], dtype: Any) -> Any:
        """It waits for the kernel, since the stager may reuse that memory once the batch has been made."""
        device, nbytes = self._pinning.device, int(runs[1].sum())
        if nbytes < LEAST_GATHERED_BYTES or not fast.is_on("batches") or not fast.kernels_for(device):
            return None
        starts, sizes = (each[runs[1] > 0] for each in runs)
        like, addresses = super().tensor(np.empty(0, dtype)), memory.ctypes.data + starts
        are_words = isinstance(like, Tensor) and not ((addresses | sizes) % 4).any()
        if not (are_words and self._pinning.pin_runs(memory, starts, sizes)):
            return None
        with torch.cuda.stream(self._stream):
            target = torch.empty(nbytes, dtype=torch.uint8, device=device)
            fast.kernels_for(device).gather(addresses, sizes, target)
            self._landed = self._stream.record_event()
        self._landed.synchronize()
        self._flying.append((None, target))
        return target.view(like.dtype).view(shape)

    def tensor(self, array: NDArray[Any]) -> Any:
        source = super().tensor(array)
        if not isinstance(source, Tensor):
            return source
        with torch.cuda.stream(self._stream):
            target = source.to(self._stream.device, non_blocking=True)
            self._landed = self._stream.record_event()
        self._flying.append((source, target))
        return target

    def wait(self) -> None:
        if self._flying:
            self._landed.synchronize()
            for _, target in self._flying:  # or a later batch could be copied over it while it is in use
                target.record_stream(torch.cuda.current_stream(target.device))
            self._flying.clear()


class Digester:
    """A state's digest, worked out where its tensors are: only 8 bytes in every 16 KiB come to the host.

    The tensors' words, of at most 32 bits, are laid end to end in rows. Each row becomes the sum of its words
    times fixed odd keys, modulo 2^64, and the host hashes those sums. A key is odd, so any change to one word
    changes its row's sum. No two keys are equal or opposite in their low 33 bits, so two flipped bits cannot
    cancel either. Wider damage slips through with a chance of 2^-32 a row at worst.

    Integers add up alike in any order, so every GPU gets the same digest, and so does a CPU.
    """

    def __init__(self, device: torch.device) -> None:
        self._device, self._kernels = device, fast.kernels_for(device)
        keys = torch.tensor(KEYS, dtype=torch.int64, device="cpu")
        self._keys = {keys.device: keys, device: keys.to(device)}

    def digest(self, state: Any) -> int:
        """A digest that is equal for equal states, whatever their devices, strides and key orders."""
        text, tensors = snapshot.flatten(state, canonical=True, real=False, recall=recall)
        if any(map(Tensor.is_complex, tensors)):
            text, tensors = snapshot.flatten(state, canonical=True)
        forms, kinds = _sorted(tuple([(tensor.dtype, tensor.shape) for tensor in tensors]))
        sums = [self._sums_of([tensors[place] for place in places], word) for word, places in kinds]
        return checksum(text, forms, *(each.cpu().numpy().data for each in sums))

    def _sums_of(self, tensors: list[Tensor], word: torch.dtype) -> Tensor:
        if self._kernels and (readable := self._readable(tensors, word)):
            sums: Tensor = self._kernels.row_sums(readable, word, self._keys[self._device])
            return sums
        return self._joined([*map(self._row_sums, _chunks([words_of(each, word) for each in tensors]))])

    def _readable(self, tensors: list[Tensor], word: torch.dtype) -> list[Tensor]:
        """The same words, where a kernel can read them. Empty if that is not worth it, or cannot be told."""
        if not all(map(has_own_memory, tensors)):
            return []
        runs = [(is_here, [*run]) for is_here, run in groupby(tensors, lambda t: t.device == self._device)]
        if not any(is_here for is_here, _ in runs):
            return []
        readable: list[Tensor] = []
        for is_here, run in runs:
            if is_here:
                readable += [each if each.is_contiguous() else each.detach().contiguous() for each in run]
            else:  # such as batch norm's settled statistics, which are on the host
                words = torch.cat([words_of(each, word).cpu() for each in run])
                readable.append(words.to(self._device, non_blocking=True))
        return readable

    def _row_sums(self, chunk: list[Tensor]) -> Tensor:
        padding = chunk[-1].new_zeros(-sum(piece.numel() for piece in chunk) % ROW_WORDS)
        rows = self._joined([*chunk, padding]).view(-1, ROW_WORDS)
        return (rows * self._keys[rows.device]).sum(1)

    def _joined(self, pieces: list[Tensor]) -> Tensor:
        """On the host, if that is where they all are."""
        runs = [torch.cat([*run]) for _, run in groupby(pieces, lambda piece: piece.is_cpu)]
        return runs[0] if len(runs) == 1 else torch.cat([run.to(self._device) for run in runs])


@lru_cache(maxsize=8)
def _sorted(
    forms: tuple[tuple[torch.dtype, torch.Size], ...],
) -> tuple[bytes, list[tuple[torch.dtype, list[int]]]]:
    """The text of these dtypes and shapes, and the places of the tensors that are summed together."""
    alike: dict[tuple[torch.dtype, bool], list[int]] = defaultdict(list)
    for place, (dtype, shape) in enumerate(forms):
        if shape.numel():  # scalars go apart, because optimizers count their steps on the host
            alike[word_of(dtype), not shape].append(place)
    text = msgspec.json.encode([(str(dtype), [*shape]) for dtype, shape in forms])
    return text, [(word, places) for (word, _), places in alike.items()]


def _chunks(tensors: list[Tensor]) -> Iterator[list[Tensor]]:
    chunk: list[Tensor] = []
    room = CHUNK_WORDS
    for words in tensors:
        while words.numel() > room:
            yield [*chunk, words[:room]]
            chunk, words, room = [], words[room:], CHUNK_WORDS
        chunk.append(words)
        room -= words.numel()
    yield chunk


class Gpu(Device):
    pins = True

    def __init__(self, device: torch.device) -> None:
        self._device, self._digester, self.pinning = device, Digester(device), Pinning(device)

    @cached_property
    def _side_stream(self) -> torch.cuda.Stream:
        return torch.cuda.Stream(self._device, priority=-1 if fast.is_on("batches") else 0)  # type: ignore[no-untyped-call]

    def gradients(self, parameters: list[Tensor], sparse: set[Tensor], wire_dtype: str) -> Gradients:
        return DeviceGradients(parameters, sparse, wire_dtype, self.pinning)

    def writer(self, gradients: Gradients) -> GradientWriter:
        assert isinstance(gradients, DeviceGradients)
        return DeviceWriter(gradients)

    def digest(self, state: Any) -> int:
        return self._digester.digest(state)

    def placement(self) -> Placement:
        return BatchUpload(self._side_stream, self.pinning)

    def share(self, memory: Bytes) -> None:
        self.pinning.share(memory)

    def busy(self) -> bool:
        return not torch.cuda.current_stream(self._device).query()


def device_of(parameters: Iterable[Tensor]) -> Device:
    places = {parameter.device for parameter in parameters}
    if [place.type for place in places] != ["cuda"]:
        return Device()
    warn_of_a_shared_gpu(*places)
    return Gpu(*places)


def warn_of_a_shared_gpu(device: torch.device) -> None:
    """A script that only calls `.cuda()` puts every trainer of a node on its first GPU, and still runs."""
    local_rank = os.environ.get("LOCAL_RANK", "")
    if device.index == 0 and local_rank.isdecimal() and int(local_rank) % torch.cuda.device_count():
        log.warning(
            "This trainer has LOCAL_RANK=%s but its model is on GPU 0, which it probably shares: call "
            'torch.cuda.set_device(int(os.environ["LOCAL_RANK"])) before moving the model.',
            local_rank,
        )
