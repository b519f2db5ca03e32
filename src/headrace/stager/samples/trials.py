"""Makes a batch either an ordinary one or a trial of tainted samples: see non_finite.py."""

from dataclasses import replace

from headrace.protocol.replica.speed import FEWEST_SAMPLES
from headrace.stager.samples.blocks import Draw, count_of, without
from headrace.stager.samples.chores import BLOCKS_A_TURN
from headrace.stager.samples.non_finite import SUSPECT, by_refusals, joined, sort_out
from headrace.stager.samples.replay_buffer import ReplayBuffer


def keep_tainted_apart(buffer: ReplayBuffer, draws: list[Draw]) -> list[Draw]:
    """What it leaves out goes back."""
    if buffer.strikes.has_suspects:
        draws = _try_sources(buffer, draws)
    suspects = by_refusals([draw for draw in draws if draw.block.refusals], SUSPECT)[1]
    return _try_samples(buffer, draws, suspects) if suspects else draws


def _try_samples(buffer: ReplayBuffer, draws: list[Draw], suspects: list[Draw]) -> list[Draw]:
    """Untainted suspects go first, with no tainted sample; and tainted ones with no other that is fresh."""
    untainted = sort_out(suspects)[0]
    others = without(
        [draw for draw in draws if untainted or draw.fresh or draw.is_redone], untainted or suspects
    )
    left_out = joined(sort_out(others)[1])
    trial = without(draws, left_out)
    if left_out and count_of(trial) < FEWEST_SAMPLES:  # BatchNorm refuses one sample alone
        trial.append(replace(left_out[0], hi=left_out[0].lo + 1))
    buffer.give_back(without(left_out, trial))
    return trial


def _try_sources(buffer: ReplayBuffer, draws: list[Draw]) -> list[Draw]:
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
