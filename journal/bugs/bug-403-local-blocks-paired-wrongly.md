# Bug 403: an empty local block gave the others each other's targets

**How it showed.** A rank wrote three patches of one size, and the first became empty. Patch 0 then had patch 1 as its target, and patch 1 had patch 2. Nothing was reported.

**Who found it.** Independent review and testing.

**Cause.** A local block's origin is made up, by laying the blocks end to end, and that origin was what paired it with its target.

**Fix.** A local block's target is the `Put` with the same place among as many, counting empty ones. Its size and origin must still be the same. Arrays of one kind that are empty in different places are refused.

**Cost.** When a rank adds or leaves out a `Put`, its pairs across that step are dropped as `no_target`, as they are through the bridge.

**Test.** `test_a_local_block_is_paired_only_with_its_own_later_self` in `tests/plugin/test_calls.py`.
