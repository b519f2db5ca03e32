"""Gives a replica the state that a retrain begins from: a checkpoint of the run's, or a file of weights."""

import logging
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor

from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import migration
from headrace.trainer.state.replica import TorchReplica

log = logging.getLogger(__name__)


def load_checkpoint(replica: TorchReplica, data: bytes, version: int) -> None:
    """All of it, as in a resume. Another kind of optimizer can have only its weights."""
    try:
        return replica.load(data)
    except ValueError:
        own = replica.state.tree()
    saved = snapshot.loads(data, like={"scheduler": snapshot.Lenient(own["scheduler"])})
    parts = _weights(own, saved, f"Checkpoint {version}")
    if "hyperparameters" in saved:
        log.warning("Checkpoint %d is of another optimizer or average: only its weights are taken.", version)
    else:
        parts |= migration.from_unnumbered(saved, own)
    replica.load(snapshot.dumps(own | parts))


def load_file(replica: TorchReplica, path: Path) -> None:
    """A `state_dict`, or what `headrace export --optimizer` writes. The settings stay the script's."""
    try:
        if path.suffix == ".safetensors":
            saved: Any = safetensors.torch.load_file(path)
        else:
            saved = torch.load(path, map_location="cpu", weights_only=True)
    except Exception as error:  # safetensors and PyTorch have no narrower class for bad input
        raise HeadraceError(
            f"Cannot read {path} ({error}): give a file of weights that the trainers' nodes can see."
        ) from None
    if not isinstance(saved, dict):
        raise HeadraceError(f"{path} holds a {type(saved).__name__}: save the model's state_dict in it.")
    own, saved = replica.state.tree(), saved if isinstance(saved.get("model"), dict) else {"model": saved}
    parts = _weights(own, saved, str(path))
    if "optimizer" in saved:
        if _grouping(saved["optimizer"]) != _grouping(own["optimizer"]):
            raise HeadraceError(f"{path} has the moments of another optimizer: give the weights alone.")
        parts["optimizer"] = own["optimizer"] | {"state": saved["optimizer"]["state"]}
    replica.load(snapshot.dumps(own | parts))


def _grouping(optimizer: dict[str, Any]) -> list[tuple[Any, set[str]]]:
    """A `state_dict` does not name its optimizer, but each kind has other settings."""
    added = {"initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum", "swa_lr"}  # by schedulers
    return [(group["params"], group.keys() - added) for group in optimizer.get("param_groups", ())]


def _weights(own: dict[str, Any], saved: dict[str, Any], source: str) -> dict[str, Any]:
    """The parts of a replica's state that hold the saved weights. Raises unless all of those fit."""
    model = {snapshot.plain_name(str(name)): value for name, value in saved["model"].items()}
    outside = saved.get("outside", own["outside"])
    given, wanted = _shapes(model, outside), _shapes(own["model"], own["outside"])
    if misfits := sorted(
        name for name in given.keys() | wanted.keys() if given.get(name) != wanted.get(name)
    ):
        name = misfits[0]
        raise HeadraceError(
            f"{source} does not fit this script's model, as {name} is {given.get(name, 'absent')} there and "
            f"{wanted.get(name, 'absent')} here: for another model, use `headrace retrain --from scratch`."
        )
    entries = {name: model.get(snapshot.plain_name(name), value) for name, value in own["model"].items()}
    return {"model": entries, "outside": outside}


def _shapes(model: dict[str, Any], outside: list[Tensor]) -> dict[str, list[int]]:
    named = model | {f"parameter {number} outside the model": each for number, each in enumerate(outside)}
    return {snapshot.plain_name(name): [*v.shape] for name, v in named.items() if isinstance(v, Tensor)}
