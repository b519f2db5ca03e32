"""After a few late heartbeats, as on a busy machine, a standby waits out most of a leader's pause of 2 s.

The promise: a pause costs the others a small part of its length. In the control no heartbeat is late.

The cause: `Election._is_time_to_bid` takes recurring delays for a lossy network's, and allows eight times as much.
"""

import sys

from headrace.core.messages import Heartbeat
from headrace.core.stored.records import CommitPointer
from headrace.protocol.log.election import Election, KeeperTicked
from headrace.protocol.log.peers import HEARTBEAT_S, HeartbeatHeard, Peers
from headrace.protocol.log.swap import ReadStore

peers, now = Peers(3, 1, CommitPointer()), 0.0
for beat in range(100):
    is_late = beat % 30 == 10 and "control" not in sys.argv
    now = max(now, (sent_at := beat * HEARTBEAT_S) + 0.3 * is_late)
    heartbeat = Heartbeat(0, True, CommitPointer(10, 3, 0), 0, sent_at=sent_at)
    peers.step(HeartbeatHeard(heartbeat, same_link=beat > 0), now)
election, waited_s = Election(peers, None, now), 0.0
while ReadStore not in map(type, election.step(KeeperTicked(False, False, True), now + waited_s)):
    waited_s += 0.01
print(f"The standby waits {waited_s:.2f} s for a silent leader")
sys.exit(int(waited_s > 1))
