# Bug K81: a large run replaces a leader that is slow for a moment

**Who found it.** The project's own documents: [where the time goes](../where-the-time-goes.md#what-stands-in-the-way).

**How it showed.** Among 448 machines, standbys replaced a sound leader three times: twice as the run started, and once later, at a cost of 3.2 s.

**The cause,** by the code. A leader is slow once it has lacked a core for 0.4 s in 1.2, and it was then replaced at once, in a run of any size. Only the *next* change was put off in proportion to what one costs. A storm of handshakes on a machine that loses 28% of its cores is enough.

**The fix.** It must have been slow for 30 times its `busy_s`, less the time in which it was not (`PROOF_MARGIN`). That is 4.8 s with 448 stagers and 3,584 feeders, and under 0.1 s with 8 and 64.

**The test.** `test_a_large_runs_leader_is_replaced_only_if_it_stays_slow`, in `tests/protocol/test_slow_keepers.py`.

**What it cost.** A large run keeps a leader that really is slow for those seconds more.

**What is not known.** The logs of those runs were not kept, so a standby may instead have taken over from a *silent* leader. That rule is unchanged: 0.38 s at that size.
