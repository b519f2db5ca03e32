# Bug N68: starved keepers keep changing leader, and make no version

**How it showed.** At a load of 200, runs made no version for 60 to 90 s.

**Who found it.** An outside check.

**What shows it.** Pauses of up to 1.5 s of all keepers did not: the longest gap was 2.9 s. Nor did 50 busy loops beside a run that had begun change its leader.
Five keepers that *start* on one core beside 30 loops did. The first bid got in unanswered, and the second leader ended its term with no commit in 130 s.

**Three causes were mended.** Their tests are in `tests/protocol/test_election.py` and `test_swap.py`.

- A standby bid if etcd had taken no swap for 2 s, even if it had heard the leader again during its slow read.
- A keeper whose bid had got in did not say that it led until etcd answered it, so the others took over.
- A swap was given up after 3 s, even where one try took 5. It now has four times its first try, if that is longer. That is up to 20 s more for a leader that is cut off from a slow etcd.

**It is still open.** The same start then had three terms and one commit in 130 s, and no trained version (one run each). Most of a keeper's share seems to go on etcd's heartbeats, probes, and a handshake after each missed deadline.
With only the etcds throttled, five runs of 30 s made 0 to 15 versions before the three mends, and 0 to 5 after: no gain was shown.
Slowing those with the load has not been tried. Bug N86 pulls the other way: it is the patience that standbys already learn from late heartbeats, so that was left as it is.
