# Bug 8023: commits waited for donors that the leader could not call

**How it showed.** The leader heard six stagers of eight only through their relays. With an interval of 1 s, commits came 20 to 32 s apart.

**Who found it.** Independent review and testing.

**Cause.** Donors were drawn at random, and only the last one to fail was avoided. Each failure doubled the wait for the next.

**Fix.** Every donor that a failure is put down to is avoided for two minutes, be it out of reach or paused. After a failure the leader asks a relay, since it has a link to that. The longest gap was then 3.7 s.

**Other options.** Always asking relays would put every checkpoint on the links that carry the assignments. Never forgetting would leave a long run with one donor.

**Cost.** After a failure a checkpoint may come in fewer shares. Behind a lasting cut, a commit can still lose one attempt.

**Test.** `test_commits_go_on_from_the_donors_that_the_leader_can_call` in `tests/protocol/test_broken_links.py`.
