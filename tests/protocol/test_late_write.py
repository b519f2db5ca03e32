"""Something is still writing to memory that its stager is done with (I10)."""

from headrace.core.messages import Slice, Slot
from headrace.protocol.round.attempt import MEAN
from tests.protocol.script import story


def test_a_dead_trainers_gpu_finishes_a_copy_into_its_slot():
    with story(homes=(0, 0)) as run:
        offset = run.next(Slot, to="trainer-0").message.offset
        memory = run.site.posts["stager-0"].program.view.memory.data
        slot = memory[offset : offset + run.site.truth.spec.nbytes]
        run.kill("trainer-0")
        slot[:] = 0x5A  # simulated memory is overwritten as soon as it is freed
        run.train(5)
        assert (slot == 0x5A).all()


def test_half_of_a_slice_of_the_mean_has_arrived_from_an_owner_that_stalls():
    """Another stager sends that slice. The stalled link must be broken before this copy is stored."""
    with story() as run:
        usual = run.next(Slice, lambda piece: piece.stage == MEAN)
        run.train(1)
        run.wait(0.02)
        end, version = usual.end, run.version + 1
        run.until("its header is read", lambda: end._placed and end._placed[0].stage == MEAN)
        run.hold(Slice, sender=usual.sender, to=usual.receiver)

        run.next(Slice, lambda piece: (piece.stage, piece.base) == (MEAN, version - 1), to=usual.receiver)
        assert end.closed
