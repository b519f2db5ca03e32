# Bug 760: a Lightning module that logged where it clipped crashed a trainer that caught up

**How it showed.** A trainer that applied a missed version between epochs died in `self.log`.

**Who found it.** An independent tester.

**Cause.** The hook was called directly, so outside `optimizer_step` Lightning knew of no hook in progress.

**Fix.** It is called as Lightning calls its hooks.

**Test.** `test_a_module_may_log_where_it_clips_though_an_update_comes_outside_any_hook` in `tests/system/test_frameworks_as_alone.py`.
