"""Headrace streams a running simulation into data-parallel training. docs/api.md is the reference.

Names load on first use, so that a simulation node never imports PyTorch.
"""

from importlib import import_module
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from headrace.client.client import status, stop
    from headrace.client.forget import forget
    from headrace.client.retrain import retrain
    from headrace.core.columns import Ragged
    from headrace.core.errors import HeadraceError
    from headrace.core.samples import SampleId
    from headrace.follower.follower import Follower, follow
    from headrace.launch.local import LocalRun
    from headrace.ledger.ledger import Ledger
    from headrace.producer.producer import Producer
    from headrace.trainer.frameworks.accelerate import Accelerator as Accelerator
    from headrace.trainer.frameworks.lightning import LightningStrategy as LightningStrategy
    from headrace.trainer.frameworks.lightning_team import LightningTeamStrategy as LightningTeamStrategy
    from headrace.trainer.loop.loader import Loader
    from headrace.trainer.loop.trainer import Trainer
    from headrace.trainer.optimizer.progress import ProgressLR
    from headrace.trainer.saved_samples import SavedSamples
    from headrace.trainer.state.normalization import RunningNorm
    from headrace.trainer.team.mesh import team_mesh
    from headrace.watch.overview import overview

# Accelerator and Lightning's strategies are left out, since each needs a library that may not be installed.
__all__ = [
    "Follower",
    "HeadraceError",
    "Ledger",
    "Loader",
    "LocalRun",
    "Producer",
    "ProgressLR",
    "Ragged",
    "RunningNorm",
    "SampleId",
    "SavedSamples",
    "Trainer",
    "follow",
    "forget",
    "overview",
    "retrain",
    "status",
    "stop",
    "team_mesh",
]

_HOMES = {
    "Accelerator": "trainer.frameworks.accelerate",
    "Follower": "follower.follower",
    "HeadraceError": "core.errors",
    "Ledger": "ledger.ledger",
    "LightningStrategy": "trainer.frameworks.lightning",
    "LightningTeamStrategy": "trainer.frameworks.lightning_team",
    "Loader": "trainer.loop.loader",
    "LocalRun": "launch.local",
    "Producer": "producer.producer",
    "ProgressLR": "trainer.optimizer.progress",
    "Ragged": "core.columns",
    "RunningNorm": "trainer.state.normalization",
    "SampleId": "core.samples",
    "SavedSamples": "trainer.saved_samples",
    "Trainer": "trainer.loop.trainer",
    "follow": "follower.follower",
    "forget": "client.forget",
    "overview": "watch.overview",
    "retrain": "client.retrain",
    "status": "client.client",
    "stop": "client.client",
    "team_mesh": "trainer.team.mesh",
}


def __getattr__(name: str) -> Any:
    if name not in _HOMES:
        raise AttributeError(f"module 'headrace' has no attribute {name!r}")
    return getattr(import_module(f"headrace.{_HOMES[name]}"), name)
