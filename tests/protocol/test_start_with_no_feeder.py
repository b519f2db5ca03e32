"""A rank that the ledger knows from another start puts and dies while no feeder takes its ring (I19).

Seed 2050021, seed 2050264 and seed 2050429 found such puts in no open range, after a resume.
"""

from headrace.core.stored.records import Phase
from tests.protocol.script import story
from tests.simulator.checks import Checks


def put_and_die(run):
    before = len(run.site.truth.puts)
    run.start("rank-0")
    run.until("it has put", lambda: len(run.site.truth.puts) > before)
    run.kill("rank-0")


def finish(run):
    run.site.posts["rank-0"].program.finishing = True
    run.until("the rank has finished", lambda: run.site.posts["rank-0"].retired)


def test_before_the_feeder_of_a_resumed_run():
    with story() as run:
        finish(run)
        run.close_and_audit()
        run.kill("feeder-0", "rank-0")
        run.site.resume()
        run.until("the run is open again", lambda: run.pointer.phase is Phase.RUNNING, 20)
        put_and_die(run)
        run.start("feeder-0", "rank-0")
        run.train(2, within_s=20)
        finish(run)
        run.close_and_audit()
        run.site.truth.notes.clear()  # the feeder has filed them, so a reader on any machine knows
        assert (0, 0, 0) in Checks(run.site).ledger.open_ranges()


def test_after_its_feeder_has_signed_off():
    with story() as run:
        finish(run)
        run.pause("stager-2")  # which holds up the close
        run.stop(drain=False)
        run.until("the run is closing", lambda: run.pointer.phase is Phase.CLOSING)
        run.wait(1.0)
        run.site.posts["rank-0"].retired = False
        put_and_die(run)
        assert run.site.posts["feeder-0"].alive
        assert (0, 0, 0) in run.close_and_audit().ledger.open_ranges()
