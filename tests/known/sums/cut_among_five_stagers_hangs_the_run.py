"""With five nodes, a cut among the stagers can stop training for good, and `stop` then never closes the run.

The promises: training goes on while "stagers are cut from each other" (check/promises.md, R2: within 16 s);
"Nobody waits for what can never come" (docs/protocol.md, I18); and `headrace stop --patience-s`: "Drain for at
most this long, then drop what is left".

What happens: five nodes train a model of 1 MB on thin links. The switch stops passing packets between them, just
as the first trainer has applied an update; all still reach the keeper. No version is ever made again. A stop with
a patience of 1 s does not end that, nor does anything else but mending the network, so a job that reaches its time
limit there loses all since the last commit, with every trainer alive. It takes a few tries to hit that moment. In
the control the cut comes while all hold the same version, and training goes on in a few seconds.

The cause: in a run of over four nodes the one trainer that has the version keeps no copy to repeat its step from
(`Vote.terms`, protocol/round/vote.py). The others count as `yet_to_vote` (protocol/replica/node.py) for as long as
some stager has the update, though they cannot fetch it. So `Vote.is_stuck` stays false, `Commits.donors` is not
empty, and neither `Restores.consider` nor a stop's deadline ever gives the vote up.
"""

import subprocess
import time

from _rig import CONTROL, CannotTell, main, shell, within


def judge(c):
    c.separate(5)
    nodes = c.begin(5, checkpoint_every_s=600, env={"WIDTH": 28000})
    for node in nodes[1:]:
        shell(f"tc qdisc replace dev {node} root tbf rate 12mbit burst 32k latency 20ms")

    def isolate(on):
        orders = "".join(f"link set dev {node} isolated {'on' if on else 'off'}\n" for node in nodes)
        subprocess.run(["bridge", "-batch", "-"], input=orders, text=True, check=True)

    def holding_the_newest():
        latest = list({n["name"]: n["version"] for n in c.notes("version")}.values())
        return latest.count(max(latest))

    began_at, tries, survived, wanted = time.monotonic(), 0, 0, 5 if CONTROL else 1
    while time.monotonic() < began_at + 120 and survived < 3:
        since, tries = time.time(), tries + 1
        within(15, lambda: len(c.contributors(since)) >= 3 and holding_the_newest() >= 4)
        while holding_the_newest() != wanted and time.time() < since + 30:
            time.sleep(0.002)
        isolate(True)
        time.sleep(0.25)
        if holding_the_newest() == wanted:  # or else the moment was missed
            held = c.held()
            if not within(30, lambda: c.held() > held + 2):
                break
            survived += 1
        isolate(False)
    else:
        if not survived:
            raise CannotTell(f"none of {tries} cuts came at the right moment")
        return (
            False,
            f"training went on after each of {tries} cuts, of which {survived} came at the right moment",
        )
    c.command("stop", "--patience-s", "1", "--no-wait")
    closed = within(30, lambda: time.sleep(1) or not c.is_alive("keeper-0"))
    end = "closed it" if closed else f"had not closed it after 30 s; committed: {c.status()['committed']}"
    return (
        True,
        f"at cut {tries}, the run stood at version {c.held()} for 30 s; a stop with a patience of 1 s {end}",
    )


main(judge)
