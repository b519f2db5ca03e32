# Bug 2010: with two bridges, a second stream lost half of the domain

**How it showed.** A writer opened its stream again for a second phase, which arrived without its lower half. No gap was listed, and the run exited with 0.

**Who found it.** Independent review and testing.

**Cause.** Only the bridge that had started the writer looked for another stream. The others finished at the first close.

**Fix.** That bridge keeps a note of the writer's state (`bridge/writer_news.py`). After a close the others wait for a new stream or for its word. One that has missed a whole stream fails, and says to raise `RendezvousReaderCount`.

**Cost.** One small file stays beside the stream. If the first bridge is killed after a close and is not replaced, the others wait for `wait_s`, and then fail.

**Test.** `tests/bridge/test_streams.py`.

**Later.** Bridges with a stream and a run directory each, and one writer between them, have no place in common for the note, and finished with their first stream. They now ask the ledger how the first bridge's rank has ended,
at most once a second, and fail after `wait_s` with no new stream and no end. Reading that code showed a fault of the first fix: with a stream each and one run directory, a bridge would take the first bridge's streams for ones that it had missed, and fail at the end.
Only bridges of one stream now compare them. `test_bridges_with_a_stream_each_follow_their_one_writer_and_count_on` has both.
