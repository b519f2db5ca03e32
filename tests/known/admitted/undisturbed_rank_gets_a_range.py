"""One feeder's restart gives an open range to a rank that ran undisturbed on another node.

Promised (P1): an open range is the one allowance for records that never left their node.
Happens: the feeder of rank 0 is killed once, and comes back. Rank 1 has one start, on another node, and every put of
it is on record. It gets the range `(1, 0, 0)` all the same. The control, with no kill, has no range.
Cause: the keepers hear the same whether or not a dead feeder had one more ring, so the ledger doubts every rank
(journal/bugs/bug-309-second-process-of-a-rank.md).
"""

import _tools as tools

from tests.simulator.checks import Checks
from tests.simulator.test_fair_over_time import running


def ranges_of_rank_1(kill):
    with running(0.5, step_s=1, faults=True) as run:
        run.world.run(4)
        if kill:
            run.site.posts["feeder-0"].process.exit()
        run.world.run(4)
        for post in run.site.of("rank"):
            post.program.finishing = True
        run.world.run(15)
        ledger = Checks(run.site).ledger
        puts = {tuple_of(put) for put in run.site.truth.puts if put.rank == 1}
        if not ledger.closed or not puts or puts - {tuple_of(lot) for lot in ledger.lots()}:
            raise tools.CannotTell("the run did not close with all of rank 1 on record")
        return [found for found in ledger.open_ranges() if found[0] == 1]


def tuple_of(put):
    return put.rank, put.incarnation, put.step


def judge(_):
    if control := ranges_of_rank_1(kill=False):
        raise tools.CannotTell(f"the control has {control}")
    ranges = ranges_of_rank_1(kill=True)
    return bool(ranges), f"rank 1 has all its puts on record, and the open ranges {ranges} (control: none)"


tools.main(judge)
