"""Makes a batch either an ordinary one or a trial of tainted samples: see non_finite.py."""

from headrace.protocol.replica.speed import FEWEST_SAMPLES
from headrace.stager.samples.blocks import Draw, count_of
from headrace.stager.samples.chores import BLOCKS_A_TURN
from headrace.stager.samples.replay_buffer import ReplayBuffer


def keep_tainted_apart(buffer: ReplayBuffer, draws: list[Draw]) -> list[Draw]:
    """Draws other fresh samples for those that it leaves out, which go back.

    So the guilty gather in the buffer, until more of them are drawn than of the others.
    """
    usual, trials = buffer.strikes.set_apart(draws)
    if not trials:
        return draws
    size, schemas = count_of(draws), dict(draw.block.shape for draw in reversed(draws))
    while (missing := size - count_of(usual)) > 0 and count_of(trials.get(None, [])) < size:
        is_searched = sum(map(len, trials.values())) > size + BLOCKS_A_TURN  # suspects may be all there is
        if is_searched or not (more := buffer.draw_fresh(missing, schemas)):
            break
        clean, tainted = buffer.strikes.set_apart(more)
        usual += clean
        for source, each in tainted.items():
            trials.setdefault(source, []).extend(each)
    fresh, replays = [draw for draw in usual if draw.fresh], [draw for draw in usual if not draw.fresh]
    source = next((source for source in trials if source), None)  # a suspect goes first
    if source or count_of(trials[None]) >= count_of(fresh):
        tried = trials.pop(source)
        if source is None:
            tried, trials[None] = buffer.strikes.choose_guilty(tried)
        usual = tried + replays
        if count_of(usual) < min(size, FEWEST_SAMPLES):  # BatchNorm refuses one sample alone
            usual, fresh = usual + fresh[:1], fresh[1:]
        buffer.give_back(fresh)
    buffer.give_back([draw for each in trials.values() for draw in each])
    return usual
