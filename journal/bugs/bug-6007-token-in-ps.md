# Bug 6007: another user could learn the dashboard's token

**How it showed.** From `ps`; or, for a lasting token, from an open page, by taking the port once the dashboard had stopped.

**Who found it.** Independent review and testing. The project's own documents had it too (N52).

**Cause.** A token that the user chose served everybody, for everything, at every start.

**Fix.** Such a token serves only calls whose socket is the same user's, as the end of an SSH tunnel is. The dashboard overwrites it in its command line, and sends a page that is opened with it on to the start's own token.
`--token` was first taken out, and then put back: commands that use it can keep working. Overwriting alone leaves it readable while Python starts.

**Cost.** Another account needs the printed address.

**What is left.** `HEADRACE_TOKEN` opens `/metrics` to any account, because a site's Prometheus has its own. That Prometheus also sends it to whoever has the port.

**Test.** `tests/hostile/test_all_that_is_held.py`, and `test_a_page_that_is_opened_with_a_lasting_token_is_left_with_one_that_does_not_last` in `tests/watch/test_history.py`.
