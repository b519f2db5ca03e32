# Bug 3032: a watcher kept an old certificate

**How it showed.** A run was launched again with another `tls`. An open `status --watch` said "Unreadable" from then on, and `headrace.stop` raised in a program that had looked before.

**Who found it.** Independent review and testing.

**Cause.** Certificates were cached by the run's secret and id, but derived from its link key, which covers more.

**Fix.** They are cached by the link key.

**Cost.** None.

**Test.** `tests/transport/test_contexts.py`.
