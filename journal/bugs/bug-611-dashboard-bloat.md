# Bug 611: a caller with no token made the dashboard take a gigabyte

**How it showed.** 64 requests at once, each with 6 MB of headers.

**Who found it.** Independent review and testing.

**Cause.** Headers are read and parsed before the token is looked at, and nothing bounded them.

**Fix.** The dashboard reads at most 64 KB of a request, and hangs up on a longer one. Under the same attack it stays at 68 MB.

**Cost.** None.

**Test.** `test_the_dashboard_reads_only_a_short_request` in `tests/watch/test_history.py`.
