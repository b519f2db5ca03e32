# Bug 2010: with two bridges, a second stream lost half of the domain

**How it showed.** A writer opened its stream again for a second phase, which arrived without its lower half. No gap was listed, and the run exited with 0.

**Who found it.** Independent review and testing.

**Cause.** Only the bridge that had started the writer looked for another stream. The others finished at the first close.

**Fix.** That bridge keeps a note of the writer's state (`bridge/writer_news.py`). After a close the others wait for a new stream or for its word. One that has missed a whole stream fails, and says to raise `RendezvousReaderCount`.

**Cost.** One small file stays beside the stream. If the first bridge is killed after a close and is not replaced, the others wait for `wait_s`, and then fail.

**Test.** `tests/bridge/test_streams.py`.

**What is left.** Bridges with a stream and a run directory each, and one writer between them, have no place in common for the note. They finish with their stream as before, and log that.
