# Bug 834: when round trips jumped to 600 ms, a healthy feeder was declared lost

**How it showed.** In the simulator, with every link at about 300 ms each way and single delays of up to 2.8 s. Nothing was cut, paused or killed. It has not been shown on real processes.

**Who found it.** The project's own developers, while fixing [bug 817](bug-817-slow-round-trips.md).

**Causes.** A feeder hung up on a parent that was silent for a second, and then on each call that was unanswered for a second. A call takes three round trips, so on a slow network it is the worst way back.

The parent threw working links away too. It hung up on a child that spoke again after 3 s of silence, and on a child's link as soon as any call from that child arrived, even one that had been abandoned.

**Fix.** Neither end gives up a link before it must (`feeder/uplink.py`, `core/relay.py`). A feeder calls the keepers as soon as before, but goes on reporting to its silent parent for 4 s, and goes back to it if it speaks first.
An overdue call is made again, and stays open for 4 s. A parent with room takes a silent child back, and leaves it to the feeder to hang up on a spare link.

| Runs of 30 s in which a feeder was lost, of 30 | Before | After |
|---|---|---|
| Round trips of 0.6 s | 2 | 0 |
| Round trips of 1 s | 9 | 0 |

**Cost.** A feeder may have three or four calls open to a silent keeper, where it had one. A link that died unnoticed holds its place at the parent for up to 3 s.
A feeder that is heard but hears nothing is declared lost 4 s later.

**Test.** `tests/simulator/test_healthy_feeders.py`.

**Tried by a second tester.** A parent kept only four silent links, and a stall silences all its children at once: 4 of 8 feeders were still declared lost. Silent children now keep every place that no other has taken. The first test has a case with eight.
