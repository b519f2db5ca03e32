# Bug 2126: a replay with NaN got sound samples dropped

**Who found it.** Independent review and testing.

**How it showed.** A script cropped at random, so samples with NaN at one edge were used and replayed. 767 of 7,520 sound samples were then dropped as `non_finite`.

**Cause.** Only a refused batch's fresh samples were searched. With none tainted they were all dropped, and the replay stayed.

**Fix.** Replays are searched too. Untainted samples are served again, and their third batch is a trial with no tainted sample. A tainted replay becomes a suspect, and is withheld if it fails a trial. Samples that a retrain has undone count as fresh. The same run now loses 0 of 7,520.

**Cost.** A trial's batch lacks the samples that were left out of it. A replay whose NaN is mostly missed is mostly acquitted, so it can waste several gradients before it goes.

**Test.** `test_a_replay_with_nan_costs_no_sound_sample` and the three after it, in `tests/stager/test_blame.py`.
