# Bug N85: a large grid stands still for seconds after a kill

**Who found it.** The project's own documents: [where the time goes](../where-the-time-goes.md).

**How it showed.** Among 448 machines, a killed leader stopped training for 3.2 s and a killed row for 4.5, where a version took 1.6.

**The causes,** from traces of real processes on too few cores. The leader waited out its skipped heartbeats and its patience for stagers whose sockets had closed. It then suspected sound ones, whose pulses were late. Restarted stagers joined beside their namesakes, which moved whole rows twice. And standbys allowed for late heartbeats from a leader that had hung up.

**The fix.** Each is mended: see [deaths and pauses](../deaths-and-pauses.md), which has the numbers.

**The tests.** `tests/simulator/test_notice.py`; in `tests/protocol/`, those of pulses, hang-ups and namesakes in `test_heartbeats.py`, and of a leader that has hung up in `test_election.py`.

**What it cost.** `GroupReport` has one more field. In a large grid, a control link that breaks between two sound processes may now cost a second sum. Where stagers answer slowly there are no pulses, so a node that pauses after it has sealed is found only by heartbeats.

**What is not shown.** A machine that loses power closes no sockets, and is found as a paused one is. A whole row of those still takes the patience.
