"""Everything that is said on a link, a file for each conversation, in the order in which the data flows.

Control messages carry state, not events: each repeats all that its receiver needs, so a lost one is
made good by the next.
"""

# isort: off
from headrace.core.messages.base import Cargo, Message, all_messages
from headrace.core.messages.samples import Block, Hello, Lane, Taken
from headrace.core.messages.relay import Adopt, Bulletin, FeederReport, FeederReports, Redirect
from headrace.core.messages.rounds import (
    ATTEMPT_BITS,
    Bye,
    Expelled,
    GroupReport,
    Knock,
    NewLayout,
    Order,
    Pages,
    Plan,
    Slice,
    Status,
)
from headrace.core.messages.catch_up import LoggedUpdate, Snapshot, Unavailable, WantSnapshot, WantUpdates
from headrace.core.messages.trainers import (
    Abandon,
    Attach,
    Begin,
    Committed,
    Deal,
    Dismiss,
    Exam,
    Keep,
    Leave,
    Offer,
    Part,
    Reached,
    Score,
    Update,
    Verdict,
    WantBatch,
    WantExam,
)
from headrace.core.messages.keepers import Answer, Ask, FileChunk, Pulse, Stop, Stored, WantFile

__all__ = [
    "ATTEMPT_BITS",
    "Abandon",
    "Adopt",
    "Answer",
    "Ask",
    "Attach",
    "Begin",
    "Block",
    "Bulletin",
    "Bye",
    "Cargo",
    "Committed",
    "Deal",
    "Dismiss",
    "Exam",
    "Expelled",
    "FeederReport",
    "FeederReports",
    "FileChunk",
    "GroupReport",
    "Hello",
    "Keep",
    "Knock",
    "Lane",
    "Leave",
    "LoggedUpdate",
    "Message",
    "NewLayout",
    "Offer",
    "Order",
    "Pages",
    "Part",
    "Plan",
    "Pulse",
    "Reached",
    "Redirect",
    "Score",
    "Slice",
    "Snapshot",
    "Status",
    "Stop",
    "Stored",
    "Taken",
    "Unavailable",
    "Update",
    "Verdict",
    "WantBatch",
    "WantExam",
    "WantFile",
    "WantSnapshot",
    "WantUpdates",
    "all_messages",
]
