"""The hashes that a native step takes of the weights and moments, so that a digest need not read them.

The weights' serve only the digest just after the step, since the next gradient comes from the weights. A
large moment's serves until the next step, as long as its tripwire is unbroken (optimizer/tripwires.py).
That step hashes the moment as it reads it, so even a fault of the memory is found before it is built on.
Small tensors are read by every digest.
"""

from collections.abc import Iterable
from typing import Any, NamedTuple

from torch import Tensor

from headrace.trainer.device import digest, hash_tensors
from headrace.trainer.optimizer.stepping import Stepping
from headrace.trainer.optimizer.storages import note_allocated
from headrace.trainer.optimizer.sweep import is_large
from headrace.trainer.optimizer.tripwires import Tripwire, tripwire_on


class Hashed(NamedTuple):
    """A tensor's hash, with two things that most changes to the tensor would alter."""

    hash: int
    address: int
    changes: int  # PyTorch's count of in-place operations, which misses those made through `.data` or NumPy

    @classmethod
    def of(cls, tensor: Tensor, value: int) -> "Hashed":
        return cls(value, tensor.data_ptr(), tensor._version)

    def seems_to_hold(self, tensor: Tensor) -> bool:
        return self.address == tensor.data_ptr() and self.changes == tensor._version


class MomentHashes:
    def __init__(self, stepping: Stepping) -> None:
        self._optimizer = stepping.optimizer
        self._of_model = {*map(id, stepping.tensors())}  # an optimizer may list these in its state too
        self._weights = [*filter(is_large, stepping.gradients.parameters)]
        self.checked: dict[int, int] = {}  # the latest digest's, of the large weights and moments, by `id`
        self._stepped: list[tuple[Tensor, Hashed]] = []  # weights too
        self._wired: list[tuple[Tripwire, int]] = []  # each with its hash
        self._scheduler_runs_script = stepping.scheduling.runs_script

    def note_step(self, hashed: list[tuple[Tensor, int]], sets_wires: bool, script_runs: bool) -> None:
        """Before the script's code runs again. `script_runs` if some is known to, before the next digest."""
        script_runs |= any(hooks for name, hooks in vars(self._optimizer).items() if "state_dict" in name)
        for tensor, value in hashed:
            if (
                sets_wires
                and id(tensor) not in self._of_model
                and is_large(tensor)
                and (wire := tripwire_on(tensor))
            ):
                self._wired.append((wire, value))
            elif not (script_runs or self._scheduler_runs_script):
                self._stepped.append((tensor, Hashed.of(tensor, value)))

    def presume(self, hashed: Iterable[tuple[Tensor, int]]) -> None:
        """The next digest has these hashes for those tensors. The caller must hold it to them later."""
        self._stepped = [(tensor, Hashed.of(tensor, value)) for tensor, value in hashed]

    def digest(self, state: Any) -> int:
        """Reads all of it, but for what has a tripwire, or was just hashed in a step."""
        stepped, self._stepped = self._stepped, []
        known = {id(tensor): hashed.hash for tensor, hashed in stepped if hashed.seems_to_hold(tensor)}
        self._wired = [(wire, value) for wire, value in self._wired if wire.is_unbroken]
        known |= {id(wire.tensor): value for wire, value in self._wired}
        moments = self._moments()
        note_allocated(each for each in moments if id(each) not in known)
        unknown = [each for each in (*self._weights, *moments) if id(each) not in known]
        known.update(zip(map(id, unknown), hash_tensors(unknown), strict=True))
        self.checked = known
        return digest(state, known)

    def unread(self) -> list[tuple[Tensor, int]]:
        """The moments that are trusted for their tripwires, with the hashes that they must still have."""
        return [(wire.tensor, value) for wire, value in self._wired if wire.is_unbroken]

    def note_script(self) -> None:
        """It may have run, and written where PyTorch does not count that."""
        self._stepped = []

    def forget(self) -> None:
        """Before they are written to, or when nothing is to be trusted."""
        self._stepped, self._wired, self.checked = [], [], {}

    def _moments(self) -> list[Tensor]:
        state = getattr(self._optimizer, "state", None)
        return [
            value
            for entries in (map(state.get, self._weights) if isinstance(state, dict) else ())
            for value in (entries.values() if isinstance(entries, dict) else ())
            if type(value) is Tensor and is_large(value)
            if not (value.is_inference() or id(value) in self._of_model)
        ]
