"""What a launcher tells its lifecycle (lifecycle.py), and what it is asked to do in return."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from headrace.core.messages import Stop
from headrace.core.stored.records import Phase

SimulationId = int | None  # a member of an ensemble, or None for a run's only simulation


class SimulationExit(NamedTuple):
    member: SimulationId
    failure: str = ""  # such as "simulation exited with 3"
    complaint: str = ""  # the same with advice, and the end of its log
    lost_a_node: bool = False  # which is not the simulation's fault
    is_for_good: bool = False  # of one elsewhere: no other start of it is to be waited for


@dataclass(frozen=True, kw_only=True)
class LaunchRules:
    counts: Mapping[str, int]  # of each role's processes, and of the trainers
    roles_start_s: float  # the longest that the simulation is held back
    restarts: int = 0  # of a whole simulation that fails
    drain_s: float = 0.0  # in a closing
    warns: bool = False  # before a simulation is ended, it is warned and has time to write a restart file
    trains_on: bool = False  # run.toml asks for training after the drain
    # A job may be requeued, so it marks an early close as a pause. Its nodes are paid for, so it does not
    # train to the end on a simulation that has failed. Nobody waits at a terminal for it to give up.
    is_job: bool = False
    keeps_run: bool = True  # it has the keepers, and so it drains and closes
    successor_s: float = 0.0  # how long a simulation that has failed elsewhere has to be submitted again
    is_resumed: bool = False  # so it may have a model for its trainers, and yet no sample
    awaits_training: bool = False  # an ensemble whose training is another job's


# Events.


@dataclass(frozen=True)
class LaunchSeen:
    """All that the launcher sees at one look. It looks several times a second."""

    exits: Sequence[SimulationExit] = ()  # since the last look
    phase: Phase | None = None  # on disk. None until this launch's keepers have opened the run.
    status: Mapping[str, Any] = field(default_factory=dict)  # the leader's, if one answered
    failing: Mapping[str, str] = field(default_factory=dict)  # processes that keep failing, with complaints
    is_ready: bool = False  # the roles would take a simulation's first step
    is_stop_asked: bool = False
    has_trained: bool = False  # this launch has made an update
    has_trainers: bool = True  # one of the launcher's own trains, or may yet
    lacks_trainer_nodes: bool = False  # every one of the launcher's own has failed
    breakdown: str = (
        ""  # why Headrace's processes cannot go on where they are: most keepers' nodes failed, say
    )
    elsewhere: SimulationExit | None = None  # how a simulation in a job of its own has ended, if it has


@dataclass(frozen=True)
class SimulationStarted:
    member: SimulationId


@dataclass(frozen=True)
class TrainingBegan:
    """Another job has opened the run. The one before it, if any, has lost what it had not committed."""

    to_run: Sequence[int]  # the members that the ledger does not show as trained on
    has_worked: bool = False  # a member has finished before


@dataclass(frozen=True)
class CloseEarly:
    """With no `failure`, the launcher only has to leave: its time is up, say, and another could go on."""

    failure: str = ""
    has_state: bool = True  # a trainer may hold training that is not committed
    is_interrupt: bool = False  # a signal to the launcher, which is meant for its programs too


@dataclass(frozen=True)
class TimeLeft:
    seconds: float
    is_notice: bool = False  # of a preemption, which the simulation has had too


LaunchEvent = LaunchSeen | SimulationStarted | TrainingBegan | CloseEarly | TimeLeft


# Effects.


@dataclass(frozen=True)
class StartSimulation:
    """Answer with SimulationStarted. If there is no room for it now, do nothing: it is asked for again."""

    member: SimulationId
    restarts: int  # in this launch


@dataclass(frozen=True)
class EndSimulations:
    only_warn: bool = False


@dataclass(frozen=True)
class DismissTrainers:
    """Interrupt them, at which each commits its version, and start none again."""


@dataclass(frozen=True)
class PassOnStop:
    """Tell the leader of the stop that is on record."""


@dataclass(frozen=True)
class NoteFinished:
    member: int


@dataclass(frozen=True)
class ReleaseStream:
    """Let the keepers end the stream."""


@dataclass(frozen=True)
class Regroup:
    """Start all of Headrace's processes anew, on the nodes that are left, and leave the simulation alone."""


@dataclass(frozen=True)
class NotePause:
    """Record that the close to come is not the run's end."""


@dataclass(frozen=True)
class AskTimeLeft:
    """Answer with TimeLeft."""


@dataclass(frozen=True)
class TellUser:
    level: int  # as in `logging`
    text: str


LaunchEffect = (  # a Stop is for the leader
    StartSimulation
    | EndSimulations
    | DismissTrainers
    | PassOnStop
    | NoteFinished
    | ReleaseStream
    | Regroup
    | NotePause
    | AskTimeLeft
    | TellUser
    | Stop
)
