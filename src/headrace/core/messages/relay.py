"""The messages of the feeders' relay tree, whose root is the leader: see core/transfer/relay.py."""

from msgspec import Struct

from headrace.core.bounds import Amount, Int31, Name, Natural, Process
from headrace.core.messages.base import Message
from headrace.core.messages.pieces import Lending, LendingMark
from headrace.core.messages.testimony import Testimony
from headrace.core.stored.records import EventBatch, Phase


class FeederJoin(Message):
    """Answered by a first FeederAssignment, or by Redirect."""

    feeder: int
    address: Name  # where the feeder would take children of its own
    searched_s: Amount = 0.0  # how long it has been looking for a place
    testimony: Testimony = Testimony()


class Redirect(Message):
    """Ask over there instead. An empty address means: try the next keeper."""

    address: str


class Farewell(Message):
    """The run has closed. It is left for a child that has fallen silent, which may read it much later.

    Sent to a keeper, it asks for one. A Knock then says that the link is kept for that.
    """


class FeederAssignment(Message):
    term: int
    path: list[int]  # the feeders that it came through; one that finds itself there is in a loop
    every_s: float  # how often to report, and to expect an assignment
    phase: Phase
    keep_rate: float
    layout: bytes | None  # a Layout in msgpack; None if it is the same as last time on this link
    demand_weights: list[float]  # each group's share of the samples, in any unit
    trainers: int
    suspected: list[int]  # stagers not to send to
    durable: dict[int, int]  # the last durable event batch of feeders under the receiver, itself included
    feeders: Int31 = 0
    block_bytes: Amount = 0.0  # blocks as small as this are affordable at the present flow; 0 if unknown
    resumes: Natural = 0  # how often the run has closed and been opened again
    segment: Natural = 0  # the last one in the ledger
    founding: int = 0  # CommitPointer.lineage
    atlas: bytes | None = b""  # see keeper/flow/atlas.py; None as for `layout`
    marks: tuple[LendingMark, ...] = ()
    burst_bytes: Amount = 0.0  # the mean of those in the feeders' reports
    overload_rate: Amount = 0.0  # the keep rate that training can use, while stagers thin their stock; or 0


class FeederReport(Struct, array_like=True, gc=False):
    feeder: Process
    name: Name
    durable: Natural  # its last event batch known to be durable
    event_batches: list[EventBatch]
    # Bytes a second that its ranks would keep for each unit of keep rate, averaged over whole steps.
    demand: Amount
    step_s: Amount  # the usual time between its ranks' steps, or 0
    open_ranks: Int31
    drained: bool  # it has seen that the run is no longer RUNNING, and has nothing left to send
    blocked_ms: float  # the longest that a step has ever blocked one of its ranks
    burst_bytes: Amount = 0.0  # what its ranks offer in a step, or expect to
    sockets: Int31 = 0
    cycle_s: Amount = 0.0  # see the function of that name
    overdue_bytes: Amount = 0.0  # kept, and still in the rings a step later
    sample_demand: Amount = 0.0  # as `demand`, in samples
    latest_demand: Amount = 0.0  # as that, if each rank's latest step were the rule
    resumes: Natural | None = 0  # as in the first assignment that it heard, if it has heard one
    foreign_ranks: Int31 = 0  # on its node, that wait for another run's feeder. 0 once it has had a rank.
    has_filed_all: bool = False  # its signing off is in the ledger, and it only relays
    unanswered_s: Amount = 0.0  # for how long no stager has taken any of the samples that it holds
    lends_at: Name = ""  # the address at which it lends its ranks' boxes, once it has any
    lendings: list[Lending] = []


class FeederReports(Message):
    reports: list[FeederReport]


NEGLIGIBLE = 0.2  # of the whole flow: sources so light may be slower still


def cycle_s(flows: list[tuple[float, float]]) -> float:
    """Works out the stream's cycle: how long it takes to repeat, when its ranks and kinds have different
    periods.

    The keep rate must look back that far. If it recovered between two bursts of a slow and heavy source, that
    source would always meet it at its highest.

    `flows` has pairs of a period and an amount a second. The answer is 0 if nothing flows.
    """
    spare = NEGLIGIBLE * sum(rate for _, rate in flows)
    for period_s, rate in sorted(flows, reverse=True):
        spare -= rate
        if spare < 0:
            return period_s
    return 0.0
