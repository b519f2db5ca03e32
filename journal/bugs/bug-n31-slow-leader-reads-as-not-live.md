# Bug N31: a slow leader read as a run that is down

**How it showed.** With the keeper paused for 2 s, `headrace.status` gave `live` as false.

**Who found it.** The project's own documents.

**Cause.** It asked once, and waited for 1 s.

**Fix.** If a keeper neither answers nor hangs up, it asks again, for 4 s. Asking anew also finds a leader that has taken over meanwhile.

**Cost.** `status` takes 5 s, not 1, while keepers are frozen or out of reach.

**Test.** `test_status_gives_a_silent_leader_more_time` in `tests/cli/test_client.py`.
