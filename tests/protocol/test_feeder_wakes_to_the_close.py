"""A rank restarts while its feeder is paused, and the feeder wakes to find the run closing (I19).

Seed 17063 found it signing off before it took the waiting ring, whose samples were then in no open range.
"""

from headrace.core.stored.records import Phase
from tests.protocol.script import story


def test_the_new_ring_is_in_the_ledger():
    with story() as run:
        feeder = run.site.posts["feeder-0"].process
        run.pause("feeder-0")
        run.restart("rank-0")
        run.wait(1.0)
        latest = max(run.site.truth.puts.items(), key=lambda item: item[1].at)[0]
        run.stop(drain=False)
        run.until("the run is closing", lambda: run.pointer.phase is Phase.CLOSING)
        run.kill("rank-0")
        run.wait(0.5)

        feeder.resume(sockets_first=True)
        ledger = run.close_and_audit().ledger
        assert latest.incarnation in {incarnation for _, incarnation, *_ in ledger.lots()}
