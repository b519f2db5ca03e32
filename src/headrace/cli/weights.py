"""Writes a checkpoint's weights in a form that loads without Headrace.

It is a module of its own because it imports PyTorch, which the other verbs must not.
"""

import json
import os
from pathlib import Path
from typing import Any, BinaryIO

from headrace.core.drafts import replacing
from headrace.core.errors import HeadraceError

try:
    import safetensors.torch
    import torch
except ImportError:
    raise HeadraceError("Exporting needs PyTorch: run `pip install 'headrace[train]'`.") from None


def keep_current(run_dir: Path, path: Path, ema: bool) -> None:
    from headrace.follower.follower import follow

    if not os.access(path.parent, os.W_OK):  # and not only once the first weights have come
        raise HeadraceError(f"Cannot write in {path.parent}: choose another --output.")

    def write(version: int, weights: dict[str, Any]) -> bool:
        committed = follower.committed
        write_weights(weights, path, {"version": str(version), "committed": json.dumps(committed)})
        print(f"Wrote version {version}{', which is committed,' * committed} to {path}.", flush=True)
        return committed

    with follow(run_dir, ema=ema) as follower:
        uncommitted = None
        for news in follower:
            uncommitted = None if write(*news) else news
        if uncommitted and follower.committed:  # the close has committed it since
            write(*uncommitted)
    if follower.version < 0:
        raise HeadraceError("The run has closed with no weights: see `headrace status` for why.")


def write_weights(weights: dict[str, Any], path: Path, header: dict[str, str] | None = None) -> None:
    """Write safetensors if the file's name says so, and else a file for `torch.load(weights_only=True)`.

    Only the first has a place for the `header`.
    """
    try:
        with replacing(path) as file:
            if path.suffix == ".safetensors":
                file.write(_as_safetensors(weights, header))
            else:
                _save(weights, file)
    except OSError as error:
        raise HeadraceError(f"Cannot write {path} ({error.strerror}): choose another --output.") from None


def _save(weights: dict[str, Any], file: BinaryIO) -> None:
    try:
        torch.save(weights, file)
    except RuntimeError as error:  # PyTorch trips over a failed write as it closes the archive
        if isinstance(error.__context__, OSError):
            raise error.__context__ from None
        raise


def _as_safetensors(weights: dict[str, Any], header: dict[str, str] | None) -> bytes:
    """A `_metadata` entry, such as neuraloperator's, only describes the model, so it goes in the header."""
    tensors = dict(weights)
    if isinstance(tensors.get("_metadata"), dict):
        described = json.dumps(tensors.pop("_metadata"), skipkeys=True, default=repr)
        header = (header or {}) | {"_metadata": described}
    return safetensors.torch.save(_separate_tensors(tensors), header)


def _separate_tensors(weights: dict[str, Any]) -> dict[str, torch.Tensor]:
    """safetensors refuses tied weights, so each gets memory of its own."""
    for name, value in weights.items():
        if not isinstance(value, torch.Tensor):
            raise HeadraceError(
                f"safetensors cannot hold {name!r}, which is no tensor: export to a .pt file."
            )
        try:
            safetensors.torch.save({name: value.new_zeros(1) if value.layout is torch.strided else value})
        except (KeyError, ValueError, RuntimeError):
            what = value.dtype if value.layout is torch.strided else value.layout
            raise HeadraceError(
                f"safetensors cannot hold {name!r}, which is {what}: export to a .pt file."
            ) from None
    return {name: value.clone(memory_format=torch.contiguous_format) for name, value in weights.items()}
