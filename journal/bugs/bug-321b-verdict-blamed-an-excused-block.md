# Bug 321b: the verdict blamed a block that the audit excused

**How it showed.** A stalled machine held three ranks for 1.7 s, of which 255 ms were not excused ([steady tests](../steady-tests.md)). The audit passed, and the verdict was "The simulation was blocked too long".

**Who found it.** The project's own developers.

**Cause.** [Bug 321](bug-321-frozen-rank.md) taught the audit to excuse freezes. The verdict comes from the leader, which opens no rows, and was told only raw times. It also missed what the audit reads in `logs/overruns`.

**Fix.** Each event batch names its longest block less what is excused, and the verdict goes by that, and by the overruns once the run is down. The charts and `max_block_ms` stay raw.
Where the raw figure is over the limit, the terminal and the page show the other beside it.

**Cost.** `EventBatch` and the metrics history have a new last field. An older run lacks them, and its verdict still goes by the raw time.

**Test.** `test_the_verdict_and_the_audit_agree_on_a_long_block` in `tests/watch/test_figures.py`.
