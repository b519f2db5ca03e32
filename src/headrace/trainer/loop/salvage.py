"""Saves the version of a trainer that gives up on its run, since no keeper may ever have had it."""

from typing import Any

import torch

from headrace.core.drafts import replacing
from headrace.storage import snapshot
from headrace.trainer.loop.parts import Parts


def save_uncommitted(parts: Parts) -> str:
    """Returns a sentence on what became of it, if there is any. A whole team calls this together."""
    if not parts.driver.machine.has_version or parts.version <= parts.driver.committed:
        return ""
    tree = parts.replica.state.tree()
    text, tensors = snapshot.flatten(tree, canonical=False)
    # All take part in gathering a divided tensor, and only the one that writes keeps it.
    wholes = [each.cpu() for each in map(_whole, tensors) if parts.team.is_captain]
    return parts.team.agree(lambda: _write(parts, snapshot.unflatten(text, wholes, tree)))


def _whole(tensor: Any) -> torch.Tensor:
    whole: torch.Tensor = tensor.full_tensor() if hasattr(tensor, "full_tensor") else tensor
    return whole.detach()


def _write(parts: Parts, tree: Any) -> str:
    """In the form of `headrace export --optimizer`."""
    state, version = snapshot.loads(snapshot.dumps(tree)), parts.version
    contents = {
        "model": snapshot.model_weights(state),
        "optimizer": snapshot.optimizer_state(state),
        "scheduler": snapshot.scheduler_state(state),
        **({"ema": snapshot.averaged_weights(state)} if state.get("average") else {}),
        **({"outside": list(state["outside"])} if state.get("outside") else {}),
        "optimized": state["optimized"],
        "version": version,
    }
    # Trainers with one version have the same bits, so either's file will do.
    path = parts.run.directory / f"uncommitted-{version}.pt"
    try:
        with replacing(path) as file:
            torch.save(contents, file)
    except (OSError, RuntimeError) as error:  # PyTorch reports a failed write as the second
        return f"Version {version} may not be committed, so save the model yourself: {path} failed ({error})."
    return f"Version {version} may not be committed, so it has been saved in {path}."
