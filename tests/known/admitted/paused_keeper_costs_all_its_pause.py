"""After one hiccup of the network, a 2 s pause of the leading keeper stops all training for about all of it.

Promised: a 2 s pause of any one process or node costs the others a small part of 2 s. The project's target is 750 ms.
Happens: the `straggler` benchmark saw 1.7 s once, and the cause was guessed. In the simulator it is certain: if the keepers'
links stalled for 0.2 to 0.4 s (one lost packet does that) ten seconds before, the pause costs 1.5 to 2 s. The control has no hiccup.
Cause: protocol/election.py, `Election._is_time_to_read`, waits 8 times (DELAY_MARGIN) the one longest delay of any
heartbeat, which protocol/peers.py remembers with a half-life of 30 s.
"""

import _tools as tools


def cost_s(hiccup_s, seed):
    from _grid import grid, longest_gap_s

    with grid(4, seed, compute_s=0.05) as site:
        world, network = site.world, site.network
        if hiccup_s:
            leader = site.truth.pointer.keeper
            one, other = (frozenset([f"keeper-{(leader + n) % 3}"]) for n in (1, 2))
            network.cuts += [
                (one, other),
                (other, one),
            ]  # between the two standbys alone, so nothing is held up
            world.run(hiccup_s)
            network.cuts.clear()
            network.retry(within_s=0.0)
        usual_s, _ = longest_gap_s(site, 10, 0.01)
        leader = site.posts[f"keeper-{site.truth.pointer.keeper}"].process
        leader.pause()
        world.after(2.0, leader.resume)
        return longest_gap_s(site, 4, 0.01)[0] - usual_s


def judge(_):
    control, after = ([round(cost_s(hiccup_s, seed), 2) for seed in range(3)] for hiccup_s in (0, 0.4))
    return min(
        after
    ) > 1.0, f"a 2 s pause of the leader cost {after} s after a hiccup of 0.4 s, and {control} s with none"


tools.main(judge)
