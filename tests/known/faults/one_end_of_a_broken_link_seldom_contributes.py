"""7023. One end of a broken link between stagers seldom contributes.

Promise (docs/protocol.md, I11): "A healthy trainer is not locked out."

What happens, in the simulator: two of six stagers are cut from each other alone. In the control nothing is cut.

Cause: the sum is not routed round a cut, so one end is quarantined again and again (protocol/round/cuts.py).
"""

from _rig import CONTROL, main


def check(top):
    from collections import Counter

    from tests.protocol.script import story

    with story(homes=tuple(range(6))) as run:
        owner, mate, *_ = run.site.posts["stager-0"].program.view.layout.groups[0]
        if not CONTROL:
            run.cut(owner.name, [mate.name])
        first = run.version + 1
        run.wait(15)
        shares = Counter(name for each in range(first, run.version) for name in run.contributors(each))
    least, most = min(shares[f"trainer-{n}"] for n in range(6)), max(shares.values())
    return least < most / 2, f"one trainer had gradients in {least} versions, and another in {most}"


main(check)
