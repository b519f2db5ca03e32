# Bug 3104: `status` listed sound steps as forgotten

**How it showed.** 400 steps were forgotten, and it listed 1,296 others too.

**Who found it.** Independent review and testing.

**Cause.** `united` fills the smallest gaps, to keep to 256 ranges.

**Fix.** It lists the last 256 exactly, and counts the rest.

**Test.** `test_status_lists_no_step_that_was_not_named_and_counts_what_it_leaves_out`.

**Cost.** Two more keys in `status`.

**Elsewhere.** The other calls of `united` describe what was lost or scored, by eras whose steps are only spans anyway.
