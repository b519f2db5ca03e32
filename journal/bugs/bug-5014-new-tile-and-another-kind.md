# Bug 5014: a kind with two shapes took another kind's replays

**How it showed.** After a resume with a larger tile, probes were half of what was used and 30% of the replays.

**Who found it.** Independent review and testing.

**Cause.** A pick of a kind with several shapes filled a whole batch with that kind. A pick of another kind led to a batch of all kinds, so the first had two turns. And where several shapes are all fresh, as in an ensemble, the places of misfits went to the kind that always fits.

**Fix.** `stager/samples/replay_mix.py` draws once with no regard to shape, to share the places among the kinds, and then fills each kind's with one shape. Undone samples of a former shape, which waited for the drain, get batches of their own too. Independent testing then found that among 30 shapes, exact batches of undone samples were half copies, since only 16 blocks were drawn from. They are now indexed by shape as well.

**Cost.** Several draws for a batch, only where there are several kinds and one has had several shapes. It was not timed.

**Test.** `tests/stager/test_replay_mix.py`.
