"""Whole fields are dropped as `piece_missing` behind a link that is only slow, and never silent.

Promise (docs/reference/simulation.md, `piece_missing`): "A node that is only slow is waited for, unless a link to
it takes 5 s to open, or is silent for twice the wait."

What happens: eight nodes each have a slab of one field. What each node receives is limited to 8 Mbit/s, with no
loss, and the field would take 33 s. Bytes flow in every second, but the lenders hang up in mid-box, and the field is
given up after 15 s. The rate at which this begins grows with the lenders that share a link: about 4 Mbit/s for each,
up to 16. In the control the limit is 80 Mbit/s.

Cause: feeder/lender.py, `BoxLender.hang_up`, closes a link `lost_after_s` after it cut the last page, though that
page of 2 to 4 MB is still on its way. feeder/borrower.py, `Borrower.hang_up`, too goes by whole pages and not by
`link.received`. A box that was broken off is fetched again from its start, and counts as no new cell.
"""

from _rig import CONTROL, CannotTell, Path, main, time, within


def judge(cluster):
    load = dict(FIELD=3072, STEP_S=2, COMPUTE_S=0.01, BATCH=1, PLAIN=1)
    cluster.begin(1, keepers=1, sims=8, env=load, stock="memory", replay_share=0, max_replays=0)
    step = cluster.step() + 2
    cluster.order("end", str(step + 1))
    time.sleep(max(0, cluster.zero + 2 * step - 0.5 - time.time()))
    for node in cluster.sims:
        cluster.thin(node, 80 if CONTROL else 8, inbound=True)
    time.sleep(0.5)

    def sent_mb():
        rows = (line.split() for line in Path("/proc/net/dev").read_text().splitlines())
        return sum(int(row[9]) for row in rows if row[0][:-1] in cluster.sims) / 2**20

    began, seconds = time.monotonic(), []
    while any(map(cluster.is_alive, cluster.named("feeder"))) and len(seconds) < 150:
        before = sent_mb()
        time.sleep(1)
        seconds.append(round(sent_mb() - before, 1))
    if not within(30, lambda: not cluster.is_alive("keeper-k0")):
        raise CannotTell("the run did not end")
    fates = [fate for key, fate in cluster.fates().items() if key[2:4] == (step, "field")]
    if len(fates) != 1:
        raise CannotTell(f"the field's fates are {fates}")
    return fates != [
        "used"
    ], f"the field ended as {fates[0]} after {len(seconds)} s, in which its owner got these MB: {seconds}"


main(judge)
