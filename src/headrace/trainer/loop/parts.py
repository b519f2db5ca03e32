"""What a trainer's link (link.py), its leaving (leaving.py) and its supply of batches (supply.py) share."""

from dataclasses import dataclass

from headrace.core.settings.run import Run
from headrace.trainer.batch import Batch
from headrace.trainer.gradients.scaling import Scaling
from headrace.trainer.loop.access import Access
from headrace.trainer.loop.driver import ReplicaDriver
from headrace.trainer.loop.outstanding import Outstanding
from headrace.trainer.loop.own_weights import OwnWeights
from headrace.trainer.loop.tracing import Tracer
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.alone import Team


@dataclass(frozen=True)
class Parts:
    run: Run
    node: str
    replica: TorchReplica
    driver: ReplicaDriver[Batch]
    scaling: Scaling | None
    access: Access
    outstanding: Outstanding
    own_weights: OwnWeights
    tracer: Tracer
    team: Team

    @property
    def version(self) -> int:
        update = self.replica.update_under_way  # one that is repeated has gone back to the version before
        return update.version - 1 if update else self.driver.version
