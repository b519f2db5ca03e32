"""A run goes on from a backup, passes a paused witness's commit, and then has eight more leaders.

The promise: "No keeper takes charge from an etcd that is behind ... what a live process was told"
(docs/protocol.md, I1). In the control it has seven more, and the witness objects.

The cause: the commit pointer lists only the latest eight terms.
"""

import sys

from headrace.core.messages.testimony import Testimony
from headrace.core.stored.records import MARKS, MOST_TERM_STARTS, TermStart

later = [TermStart(mark, 300 + mark, 30 + mark) for mark in range(3, 11 - ("control" in sys.argv))]
terms = (TermStart(1, -1, 0), TermStart(2, 100, 10), *later)[-MOST_TERM_STARTS:]
objects = Testimony.of("Stager", committed=200, founding=5 + MARKS).is_of_a_lost_history(terms)
print(f"The backup had commit 100, and the witness of commit 200 objects: {objects}")
sys.exit(int(not objects))
