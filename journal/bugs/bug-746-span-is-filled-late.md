# Bug 746: filling a span with its first value heeds no deadline

**How it showed.** One `Put` of a span of 512 MB took many times a deadline of 10 ms.

**Who found it.** The project's own developers.

**Cause.** The program may read the span at once, or write only a part of it, so every cell must have the value when `Put` returns.

**Not fixed.** The one way to give memory a value without writing it is to map a small file of that value over it, again and again, copy-on-write. For 1 GB that a step before had used, that took 166 and 196 ms,
where filling it took 44, since the old pages must be given back. The program's own writes then took 700 ms, for their faults. So it is no more bounded, and slower.

A first value of 0 could come from fresh pages, and any value from a handler of page faults. Both only move the filling into the program's own writes, where it costs a fault for each page and no deadline sees it.

**Cost.** None. **Test.** Only the known issue's.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
