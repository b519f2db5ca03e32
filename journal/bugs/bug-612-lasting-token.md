# Bug 612: whoever took a stopped dashboard's port got a token that lasted

**How it showed.** Prometheus went on sending its token to the port. A stranger who listened there could read the next dashboard's `/metrics`.

**Who found it.** The project's own developers.

**Cause.** That token followed from the run's secret, so that a scraper's settings would outlast a restart.

**Fix.** Each start makes a new one, and writes it to `logs/dashboard-PORT.token` once the port is its own. Prometheus reads that as its `credentials_file`, so its settings still outlast a restart.

**Cost.** A scraper that was given the token itself must be given the file, or the dashboard `HEADRACE_TOKEN`.

**Test.** `test_a_token_sent_to_a_stopped_dashboards_port_opens_no_later_page` in `tests/watch/test_history.py`. It used to require that the old token open the next dashboard's metrics, which was the bug.
