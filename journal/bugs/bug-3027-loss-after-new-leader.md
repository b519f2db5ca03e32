# A new leader gave checkpoints wrong losses

**How it showed.** Any ten versions had a mean loss of 21, and checkpoints soon after a change of leader were listed with 1 or 101.

**Who found it.** Independent review and testing.

**Cause.** The leader knew only its own term's losses, and took the mean of however few those were.

**Fix.** The log state has the last 32. A checkpoint that still lacks one of its ten, as when a trainer far behind is salvaged, is listed with no loss.

**Cost.** About 400 bytes in each segment's swap.

**Test.** `test_a_checkpoint_has_the_mean_loss_of_ten_versions_whoever_led_them` in `tests/protocol/test_reported_scores.py`.
