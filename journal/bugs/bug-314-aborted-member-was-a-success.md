# Bug 314: a member that aborted was a success

**How it showed.** The ADIOS2 plugin ended a rank as `aborted`, and its program exited with 0. The launch succeeded, and the next skipped that member.

**Who found it.** Independent review and testing.

**Cause.** Where a launcher had seen the exits, nothing looked at how the ranks had closed.

**Fix.** A rank that aborted fails the launch, and so does a member that left its producer open. The next launch runs it again, by [bug 212](bug-212-untrained-members-were-skipped.md)'s rule.
`sys.exit(0)` inside a producer's `with` block is a normal end, so it now closes as `finished`.

**Cost.** The closed commit pointer's attendance gains a last field, which says whether any rank failed. Only then does the launcher read the ledger's summary.

**Test.** `test_a_member_that_aborts_and_exits_with_0_has_failed_and_is_run_again` in `tests/cli/test_failures.py`.

**Tried by a second tester.** A launch that only saw another's close through missed that one's aborted member. See [bug 323](bug-323-requeue-forgot-a-failed-member.md).
