# Bug 839: a stager beside a CUDA trainer keeps its peak of memory (K30)

**How it showed.** After a trainer's pause, such a stager stays up to `update_log_mb` above its usual level until it restarts. Beside CPU trainers that memory goes back.

**Who found it.** The project's own developers.

**Cause.** A GPU would go on using a page that was removed, and a stager cannot tell when a trainer's GPU has let go of one. So it [gives none back](../arena.md).

**Fix.** None. Trainers would have to unpin each tract at the stager's request, and a mistake in that gives wrong gradients. It was not tried, as no GPU was at hand to test it.

**Test.** `tests/known/admitted/pinned_stager_keeps_its_peak.py`, which is expected to fail.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/guarantees.md#further-promises), and its script is gone.
