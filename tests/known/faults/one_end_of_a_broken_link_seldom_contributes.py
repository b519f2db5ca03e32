"""7023. One end of a broken link between stagers seldom contributes.

Promise (docs/protocol.md, I11): "A healthy trainer is not locked out."

What happens, in the simulator: two of four stagers are cut from each other alone. In the control nothing is cut.

Cause: both ends would have to own nothing, and only a minority may (protocol/round/reach.py).
"""

from _rig import CONTROL, main


def check(top):
    from collections import Counter

    from tests.protocol.script import story

    with story(homes=tuple(range(4))) as run:
        owner, mate, *_ = run.site.posts["stager-0"].program.view.layout.groups[0]
        if not CONTROL:
            run.cut(owner.name, [mate.name])
        first = run.version + 1
        run.wait(15)
        shares = Counter(name for each in range(first, run.version) for name in run.contributors(each))
    least, most = min(shares[f"trainer-{n}"] for n in range(4)), max(shares.values())
    return least < most / 2, f"one trainer had gradients in {least} versions, and another in {most}"


main(check)
