# A teammate got more than its `max_bytes`

**How it showed.** Independent review and testing. One had 3.7 times the limit.

**Cause.** The team asked for the sum of its limits, and divided the batch by count.

**Fix.** The request says into how many shares the batch goes. The stager serves only as many samples as `core/dealing.py` can deal within each share's limits, and the rest go first in the next batch. The team deals by bytes whenever dealing by count would pass the limit.
Asking for fewer bytes would not do: with limits on both count and bytes, no total short of one trainer's can always be dealt.

**Cost.** A field in `WantBatch`. For a team with `max_bytes`, code now runs for each sample, and batches may be smaller. Neither was timed.

**Test.** `tests/team/test_rows.py`, and the last in `tests/stager/test_batching.py`.
