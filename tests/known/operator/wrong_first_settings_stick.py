"""A keeper that was once started with a wrong run.toml refuses the right one for good, and advises starting a new run.

Promised (docs/troubleshooting.md): for "Refused ...: it has a different secret, seed, ...", "Copy both again"; and
starting a dead process again is always safe, and all that it takes.

What happens: on separate machines, `held_out_share` is set in run.toml, but one keeper's machine still has the copy from
before. The others refuse that keeper, rightly, and the run trains with two. The user copies the right file over and
restarts it. It exits with "This run began with ... held_out_share = 0.0: put those back in run.toml, or start a new
run", which is false, and each way out is harmful. The run stays without a spare keeper.

Cause: core/run.py, `settle`, notes the settings as a keeper first starts, before any other keeper has accepted it, and
`check_settled` believes that note though the directory holds no segment and no head.json. (`check_not_moved` in
storage/etcd/move.py does ask whether there is any history.)

With the argument `control`, that keeper has the right file from the start.
"""

import shutil

from _tools import CONTROL, edit, use_rig

use_rig("durability")

from _rig import command, last_line, main, status, until, within


def check(rig):
    from headrace.launch.rundir import free_keepers

    alpha, beta, gamma = machines = [rig.top / name for name in ("alpha", "beta", "gamma")]
    with free_keepers(3) as keepers:
        rig.make_machines([machine.name for machine in machines], keepers)
        for directory in [rig.run, alpha, beta] + [gamma] * CONTROL:
            edit(directory, "held_out_share", "0.1")
        for index in (0, 1):
            rig.start_keeper(index, machines[index])
        until(lambda: command("go-on", rig.run, "--without", 2)[0] == 0, "two keepers to found the run")
        rig.start_workers()
        until(lambda: status(rig.run).get("committed", -1) > 0, "a commit")
        rig.start_keeper(2, gamma)
        until(
            lambda: "Refused" in rig.log("keeper-2") or any(gamma.glob("keeper-2/segment/*")),
            "the third keeper",
        )
        had = len(list(gamma.glob("keeper-2/segment/*")))
        rig.kill("keeper-2")
        shutil.copy(alpha / "run.toml", gamma / "run.toml")
        keeper = rig.start_keeper(2, gamma)
        within(30, lambda: keeper.poll() is not None or len(list(gamma.glob("keeper-2/segment/*"))) > had + 5)
        if keeper.poll() is None:
            return False, "with the right run.toml, the keeper runs"
        said = last_line(rig.log("keeper-2")).replace(str(rig.top), "")
        return (
            True,
            f"with the right run.toml and {had} segments, the keeper exits with {keeper.poll()}: {said!r}",
        )


main(check)
