"""Gives a replica the state that a retrain begins from: a checkpoint of the run's, or a file of weights."""

import logging
import zipfile
from collections.abc import Callable, Iterable
from itertools import chain
from pathlib import Path
from typing import Any

import safetensors.torch
import torch
from torch import Tensor
from torch.optim import Optimizer

from headrace.core.columns import Bytes
from headrace.core.errors import HeadraceError
from headrace.storage import snapshot
from headrace.trainer.optimizer import migration, optimizing
from headrace.trainer.optimizer.hyperparameters import SCHEDULED
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.tensors import is_distributed

log = logging.getLogger(__name__)

# Entries that schedulers, or `named_parameters`, add to an optimizer's groups.
INCIDENTAL = {"initial_lr", "max_lr", "min_lr", "base_momentum", "max_momentum", "swa_lr", "param_names"}


def load_checkpoint(replica: TorchReplica, data: Bytes, version: int) -> None:
    """All of it, as in a resume. Another kind of optimizer can have only its weights."""
    try:
        return replica.load(data)
    except ValueError:
        own = replica.state.tree()
    saved = snapshot.views(
        data, like={"scheduler": snapshot.Lenient(own["scheduler"]), "optimizer": own["optimizer"]}
    )
    parts = _weights(own, saved, f"Checkpoint {version}")
    if "hyperparameters" not in saved:
        migration.require_same_groups(saved, own)
        stepping = replica.state.stepping
        parts |= stepping.hyperparameters.from_unnumbered(saved, stepping.scheduling, version)
        replica.load_tree(own | parts | {"shared_settings": None})
    elif groups := _groups_of(saved, own, replica, version):
        parts |= {part: saved.get(part) for part in ("scheduler", "hyperparameters", "shared_settings")}
        parts["optimizer"] = _cast(
            _regrouped(saved["optimizer"], groups, own, _other_groups(version)), own, parts
        )
        if own["average"] and saved["average"]:
            parts["average"] = _average(saved["average"], own["average"], parts["model"])
        replica.load_tree(own | parts)
        replica.require_step()
    else:
        _refuse_stale_copies(own, parts, f"Checkpoint {version}, being of another optimizer,")
        log.warning("Checkpoint %d is of another kind of optimizer: only its weights are taken.", version)
        replica.load_tree(own | parts)


def _average(saved: dict[str, Any], own: dict[str, Any], model: dict[str, Any]) -> dict[str, Any]:
    """Each weight keeps its mean. One that had none was frozen, and so is its own."""
    if saved["places"] == own["places"] or not saved["means"]:
        return saved if saved["means"] else own
    known = model | {name: saved["means"][place] for name, place in saved["places"].items()}
    known = {snapshot.plain_name(name): each for name, each in known.items()}
    means = {place: known[snapshot.plain_name(name)] for name, place in own["places"].items()}
    return own | {
        "updates": saved["updates"],
        "means": [means[place].to(mean.dtype) for place, mean in enumerate(own["means"])],
    }


def _groups_of(saved: dict[str, Any], own: dict[str, Any], replica: TorchReplica, version: int) -> Any:
    """The weights' names in each of a checkpoint's groups. None if it is of another kind of optimizer."""
    if optimized := saved.get("optimized"):
        return optimized["groups"] if optimized["kind"] == own["optimized"]["kind"] else None
    if replica.state.structure.optimizes_as(saved):  # up to format 6 there is only a digest of that
        return own["optimized"]["groups"]
    theirs, ours = (
        [(set(each) - INCIDENTAL, each.get("decoupled_weight_decay")) for each in groups[:1]]
        for groups in (side["optimizer"].get("param_groups", ()) for side in (saved, own))
    )
    if theirs == ours:
        raise _other_groups(version)
    return None


def _regrouped(
    saved: dict[str, Any], groups: list[list[str]], own: dict[str, Any], refusal: HeadraceError
) -> Any:
    """An optimizer's state, for the weights that this script gives it. A new one has no moments yet."""
    if groups == (wanted := own["optimized"]["groups"]):
        return saved
    if len(groups) != len(wanted) or saved.keys() != {"state", "param_groups"}:
        raise refusal
    moments = {name: saved["state"].get(number) for number, name in enumerate(chain(*groups))}
    return {
        "state": {number: moments[name] for number, name in enumerate(chain(*wanted)) if moments.get(name)},
        "param_groups": [
            theirs | {key: ours[key] for key in ("params", "param_names") if key in ours}
            for theirs, ours in zip(saved["param_groups"], own["optimizer"]["param_groups"], strict=True)
        ],
    }


def _other_groups(version: int) -> HeadraceError:
    return HeadraceError(
        f"This script's optimizer has other groups than checkpoint {version}'s, so it cannot go on with its "
        "moments and schedule: keep the groups, or retrain from the file that `headrace export` writes."
    )


def _cast(moments: Any, own: dict[str, Any], parts: dict[str, Any]) -> Any:
    """Where the script has a weight in another dtype, its moments follow, as in PyTorch's load."""
    saved, wanted = _tensors_in(parts), _tensors_in(own)
    pairs = {name: (old, wanted[name]) for name, old in saved.items() if name in wanted}
    names = dict(enumerate(chain(*own["optimized"]["groups"])))
    if not (isinstance(moments, dict) and isinstance(moments.get("state"), dict)):
        return _cast_by_shape(moments, pairs.values())
    states = {
        number: _cast_with(state, *pair)
        if (pair := pairs.get(names.get(number, ""))) and isinstance(state, dict)
        else _cast_by_shape(state, pairs.values())
        for number, state in moments["state"].items()
    }
    return _cast_by_shape(moments | {"state": {}}, pairs.values()) | {"state": states}


def _tensors_in(side: dict[str, Any]) -> dict[str, Tensor]:
    outside = {f"outside {number}": each for number, each in enumerate(side["outside"])}
    named = side["model"] | side.get("unlisted", {}) | outside
    return {snapshot.plain_name(name): each for name, each in named.items() if isinstance(each, Tensor)}


def _cast_with(state: dict[str, Any], old: Tensor, new: Tensor) -> dict[str, Any]:
    """One weight's moments. Its count of steps, and other scalars beside an array, stay as they are."""

    def dtype_of(moment: Tensor) -> torch.dtype:
        return new.dtype if moment.dtype == old.dtype and (moment.dim() or not old.dim()) else moment.dtype

    return {key: each if key == "step" else _converted(each, dtype_of) for key, each in state.items()}


def _cast_by_shape(moments: Any, pairs: Iterable[tuple[Tensor, Tensor]]) -> Any:
    """Where a moment's weight is not known, it follows only if all that it could belong to agree."""
    dtypes: dict[Any, torch.dtype] = {}
    for old, new in pairs:
        if old.dim() and dtypes.setdefault((old.shape, old.dtype), new.dtype) != new.dtype:
            dtypes[old.shape, old.dtype] = old.dtype
    return _converted(moments, lambda moment: dtypes.get((moment.shape, moment.dtype), moment.dtype))


def _converted(tree: Any, dtype_of: Callable[[Tensor], torch.dtype]) -> Any:
    text, tensors = snapshot.flatten(tree, canonical=False, real=False)
    return snapshot.unflatten(text, [each.to(dtype_of(each)) for each in tensors], tree)


def load_file(replica: TorchReplica, optimizer: Optimizer, path: Path) -> None:
    """A `state_dict`, or what `headrace export --optimizer` writes. The settings stay the script's."""
    try:
        with replica.copy_once(path) as file:  # if the file itself were mapped, a bad sector would be SIGBUS
            copy = f"/proc/self/fd/{file.fileno()}"
            if path.suffix == ".safetensors":
                saved: Any = safetensors.torch.load_file(copy)
            else:
                # Mapped, so that a teammate holds only its own boxes. PyTorch's oldest format cannot be.
                saved = torch.load(copy, map_location="cpu", weights_only=True, mmap=zipfile.is_zipfile(copy))
    except Exception as error:  # safetensors and PyTorch have no narrower class for bad input
        raise HeadraceError(
            f"Cannot read {path} ({error}): give a file of weights that the trainers' nodes can see."
        ) from None
    if not isinstance(saved, dict):
        raise HeadraceError(f"{path} holds a {type(saved).__name__}: save the model's state_dict in it.")
    own, saved = replica.state.tree(), saved if isinstance(saved.get("model"), dict) else {"model": saved}
    parts = _weights(own, saved, str(path)) | {"is_from_a_file": True}
    if "optimizer" in saved:
        kinds = optimizing.optimizers_in(optimizer)
        innermost = [each for each in kinds if len(optimizing.optimizers_in(each)) == 1]
        is_stock = all(map(optimizing.is_pytorchs_own, innermost))
        settings = {key for each in innermost for key in each.defaults} if is_stock else {*SCHEDULED}
        moments = _with_moments(own["optimizer"], _by_name(saved, own, path), settings, path)
        replica.load_tree(own | parts | {"optimizer": _cast(moments, own, parts)})
        _refuse_misfits(innermost, path)
        replica.require_step()
    else:
        _refuse_stale_copies(own, parts, path)
        replica.load_tree(own | parts)


def _by_name(saved: dict[str, Any], own: dict[str, Any], path: Path) -> Any:
    """A file's moments. Only where it does not name their weights do they go by position, as in PyTorch."""
    if not (isinstance(optimized := saved.get("optimized"), dict) and "groups" in optimized):
        return saved["optimizer"]
    refusal = HeadraceError(
        f"This script's optimizer has other groups than {path}, so it cannot go on with its moments: keep "
        "the groups, or export the weights without --optimizer."
    )
    return _regrouped(saved["optimizer"], optimized["groups"], own, refusal)


def _refuse_misfits(optimizers: list[Optimizer], path: Path) -> None:
    """A fused step would not look at the moments' shapes."""
    if any(
        isinstance(moment, Tensor) and moment.dim() and moment.shape != weight.shape
        for each in optimizers
        if type(each) in optimizing.READ_ONLY_OPTIMIZERS
        for weight, state in each.state.items()
        for moment in state.values()
    ):
        raise HeadraceError(
            f"The moments in {path} do not fit this script's weights: give the optimizer those in the same "
            "order as before, or retrain from the checkpoint's version."
        )


def _with_moments(own: Any, saved: Any, settings: set[str], path: Path) -> Any:
    """The saved `state_dict` with the script's groups, wherever a wrapper keeps those."""
    if isinstance(own, list | tuple) and isinstance(saved, list | tuple) and len(own) == len(saved):
        return type(own)(_with_moments(a, b, settings, path) for a, b in zip(own, saved, strict=True))
    if not any(isinstance(each, dict) and "param_groups" in each for each in optimizing.contents(own)):
        return saved
    if _outline(own, settings) != _outline(saved, settings) or not isinstance(own, dict):
        raise HeadraceError(
            f"{path} has the moments of another optimizer, or of one that keeps running values among its "
            "settings: give a checkpoint's version or the weights alone, or load both states in the script "
            "and use `headrace retrain --from scratch`."
        )
    return {
        key: value if key == "param_groups" else _with_moments(value, saved[key], settings, path)
        for key, value in own.items()
    }


def _outline(state: Any, settings: set[str]) -> int | None:
    """A digest of what must be equal for one optimizer's moments to suit another's groups.

    A `state_dict` does not name its optimizer, but each kind has other settings. Any value in a group that is
    not known to be a setting may be a running one, such as a count of steps, which belongs with the moments.
    """
    if not isinstance(state, dict):
        return None
    groups = [
        {key: None if key in settings else value for key, value in group.items() if key not in INCIDENTAL}
        for group in state.get("param_groups", ())
    ]
    return snapshot.digest([dict.fromkeys(state), groups])


def _refuse_stale_copies(own: dict[str, Any], parts: dict[str, Any], source: Path | str) -> None:
    """An optimizer that copied the weights as it was made, as a Lookahead does, would pull them back."""
    held = [each for each in optimizing.contents(own["optimizer"]) if _is_dense(each) and each.any()]
    before, after = ([*side["model"].values(), *side["outside"]] for side in (own, parts))
    for old, new in zip(before, after, strict=True):
        alike = [each for each in held if _is_dense(old) and each.shape == old.shape]
        if any(torch.equal(old, each.to(old)) for each in alike) and not torch.equal(old, new.to(old)):
            raise HeadraceError(
                f"{source} gives only weights, but this script's optimizer keeps a copy of those that it was "
                "made with: load the weights in the script before making the optimizer (`headrace export` "
                "writes a checkpoint's), and use `headrace retrain --from scratch`."
            )


def _is_dense(value: Any) -> bool:
    return isinstance(value, Tensor) and value.layout is torch.strided and not is_distributed(value)


def _weights(own: dict[str, Any], saved: dict[str, Any], source: str) -> dict[str, Any]:
    """The parts of a replica's state that hold the saved weights. Raises unless all of those fit."""
    model = {snapshot.plain_name(str(name)): value for name, value in saved["model"].items()}
    outside = saved.get("outside", own["outside"])
    given, wanted = _shapes(model, outside), _shapes(own["model"], own["outside"])
    theirs, ours = (_shapes(side.get("unlisted", {}), []) for side in (saved, own))
    for name in theirs.keys() & ours.keys():
        given[name], wanted[name] = theirs[name], ours[name]
    if misfits := sorted(
        name for name in given.keys() | wanted.keys() if given.get(name) != wanted.get(name)
    ):
        name = misfits[0]
        raise HeadraceError(
            f"{source} does not fit this script's model, as {name} is {given.get(name, 'absent')} there and "
            f"{wanted.get(name, 'absent')} here: for another model, use `headrace retrain --from scratch`."
        )
    entries = {name: model.get(snapshot.plain_name(name), value) for name, value in own["model"].items()}
    return {"model": entries, "outside": outside, "unlisted": saved.get("unlisted", {})}


def _shapes(model: dict[str, Any], outside: list[Tensor]) -> dict[str, list[int]]:
    named = model | {f"parameter {number} outside the model": each for number, each in enumerate(outside)}
    return {snapshot.plain_name(name): [*v.shape] for name, v in named.items() if isinstance(v, Tensor)}
