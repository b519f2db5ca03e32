"""A cut among the stagers, just as a version is decided, undoes that version though every process lives.

Promised: training goes back only "if every trainer dies".
Happens: in the simulator, four stagers in two rows are cut between the columns before the mean has gone along the rows. Each side has half of it, so no trainer can apply it.
After some seconds the leader commits the version before and restores that. The samples of the undone version are reported as `rolled_back`.
Cause: protocol/quorums.py, `Copies`, counts a row whose owners each have their slices as a copy, so a version is decided before any one stager has all of it.
protocol/checkpoint_schedule.py, `_consider_restore`, then does not wait for the cut to heal, as no training could go on meanwhile.
`control`: the cut heals after 1 s.
"""

import sys

import _tools as tools


def undone(seed):
    """None if the cut came before the decision."""
    from headrace.core.messages import Slice
    from tests.simulator.site import Site
    from tests.simulator.story import _await, _undisturbed
    from tests.simulator.test_cuts import columns, cut_between, two_rows_of_two
    from tests.simulator.world import World

    world, scenario = World(seed, False), two_rows_of_two(0)
    site = Site(world, scenario)

    def cut(_, message):
        if isinstance(message, Slice) and (message.stage, message.base) == (2, 20) and not site.network.cuts:
            cut_between(site, *columns(site))

    with scenario.scaled_down(site.truth.spec.nbytes), _undisturbed(world):
        site.network.show = cut
        _await(world, 10, lambda: "" if site.network.cuts else "version 21 never came")
        site.network.show = None
        world.run(0.5)
        if 21 not in site.truth.decided:
            return None
        world.run(0.5 if "control" in sys.argv else 10)
        for each in list(site.network.cuts):
            site.network.mend(each)
        world.run(10)
    return any(
        version.decision.restores is not None for number, version in site.truth.decided.items() if number
    )


def judge(_):
    hits = [result for result in map(undone, range(8)) if result is not None]
    if not hits:
        raise tools.CannotTell("every cut missed its moment")
    return any(hits), f"{sum(hits)} of {len(hits)} cuts that came just after a decision undid that version"


if __name__ == "__main__":
    tools.main(judge)
