# Bug 424: after an outage of the keepers, a healthy feeder was declared lost

**How it showed.** Three keepers of five were frozen for 45 s during a drain, and one came back. The feeder was never touched. It was declared lost, and the run closed without any of its samples.
A `stop` just after the keepers came up could likewise close the run before a feeder had been heard of.

**Who found it.** Independent review and testing.

**Cause.** A feeder asked one keeper at a time, waited up to 4 s for a silent one, and up to 2 s between any two. A round of five took up to 18 s. The leader gave it 6 s, or 2.5 s after a stop,
and counted time in which it was itself not serving yet.

**Fix.** A feeder asks every keeper in about a second, and keeps at most one unanswered call open to each. The leader measures a feeder's silence, and the wait after a stop, by a clock that runs only while it serves and its swaps get through.

**Cost.** A searching feeder has a socket for each keeper, and makes about two calls a second to each that refuses, where it made one to all. With over 1,024 feeders, one that has had an assignment slows down in proportion.
Where a swap takes over a second, a dead feeder is written off later.

**Test.** `tests/protocol/test_keepers_outage.py`.

**Tried by a second tester.** With 300 real feeders, two keepers of three were frozen for 12 s and one came back. All feeders had a place after 2.7 s, where it had taken 5.6 s, and none was lost. During the outage they made
860 calls a second between them, up from 140. A keeper's peak was 57 sockets, up from 52, and the tree was one level deeper. See bug 736 for what was mended.
