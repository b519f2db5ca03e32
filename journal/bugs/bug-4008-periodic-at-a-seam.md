# Bug 4008: `periodic` on a split axis filled halos from the wrong place

**How it showed.** Two ranks each had half of a periodic domain, and each one's halos wrapped round its own half.

**Who found it.** The project's own documents (N23), and then independent review and testing.

**Cause.** `periodic` was taken at its word, even beside an `origin` that was not 0 along that axis.

**Fix.** `declare`, and a put with its own `origin`, refuse that where the halo is wider than the ghosts.

**Wrong guess.** A plain refusal was expected to do. But a domain that is centred on zero, and boxes that are each periodic, are sound and look the same: the project's own outside check has such boxes. So there is a word for it, `whole`, as `edge` is for a wall. The bridge and the plugin give it themselves, since they see the global shape.

**Cost.** A program whose array spans a periodic axis from another origin must add `whole`.

**Test.** `test_a_halo_wraps_round_no_part_of_an_axis` for Python and C, and `tests/clients/mistakes.f90`.

**What is left.** The part at origin 0 cannot be told from a whole. So its rank is not refused, and sends wrong halos until the others' failure ends the job.

**Why no check can end that.** Take two programs. In one, two ranks split a periodic axis. In the other, which is documented and sound, rank 0 has the whole axis, and rank 1 has other rows or another kind. Rank 0 makes the same calls with the same values in both. They first differ at rank 1's `declare`, which may come at any time, or never. So a rank, feeder or stager could only hold rank 0's samples for as long as any rank might still declare, or ask every periodic program of several ranks for `whole`. The first starves the sound program, and the second refuses it.

**Ended** by [being told](../repeated-steps.md), in place of the guesses above.
