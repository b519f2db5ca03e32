"""One of two replicas steps wrongly and begins its next batch, while the other is slow to answer (I3)."""

from tests.protocol.script import story
from tests.protocol.test_minority import nothing_wrong_was_kept


def test_the_vote_stays_open_while_no_gradient_waits_for_it():
    with story(homes=(0, 1), compute_s=1.5) as run:
        swap = run.catch_decision()
        run.pause("trainer-1")
        swap.release()
        run.spoil_next_update("trainer-0")
        run.wait(0.7)
        assert not run.site.posts[run.leader].program.leader._rounds.digest_of(run.version)
        run.resume("trainer-1")
        run.wait(8)
        nothing_wrong_was_kept(run)
