"""One keeper of three with an old run.toml takes charge of a new run and keeps it, so that nothing is ever trained.

Promised: "New versions come again once a majority of keepers and one trainer are up." A machine with other settings "is
refused by the others" (core/run.py), and three keepers survive the loss of any one.

What happens: on separate machines, `tls = "all"` is set as docs/guides/machines.md says, but one keeper's machine still
has the copy of run.toml from before. All are started together. Every other process refuses that keeper, rightly. But it
wins the first term in etcd, and the two good keepers never take over. Nothing is trained or recorded for as long as it
lives. (`status` does name the mismatch.)

Cause: etcd's certificates depend only on the secret, and not on `Run.link_key`, so the odd keeper can swap the commit
pointer. With no segment yet it counts as published without a second keeper (protocol/peers.py, `_count_copies`), and
keeper/leader.py, `_tick`, then keeps swapping to show that it is alive. protocol/election.py, `_is_better_placed`,
replaces a deaf leader only if its heartbeats get through to say so.

With the argument `control`, that keeper is not started at all.
"""

import shutil

from _tools import CONTROL, edit, use_rig

use_rig("durability")

from _rig import CannotTell, command, main, status, within


def check(rig):
    from headrace.launch.rundir import free_keepers

    machines, led = [rig.top / name for name in ("alpha", "beta", "gamma")], False
    for _ in range(5):  # which keeper is first is a matter of chance
        with free_keepers(3) as keepers:
            rig.make_machines([machine.name for machine in machines], keepers)
            for directory in [rig.run, *machines[:2]]:
                edit(directory, "tls", '"all"')
            for index, machine in enumerate(machines[:2] if CONTROL else machines):
                rig.start_keeper(index, machine)
            rig.start_workers()
            if not within(40, lambda: status(rig.run).get("version", -1) > 0):
                if CONTROL or "In charge" not in rig.log("keeper-2"):
                    raise CannotTell("nothing was trained, for some other reason")
                up = [name for name, process in rig.processes.items() if process.poll() is None]
                said = command("status", rig.run)[1].splitlines()[0][:120]
                return True, f"after 40 s there is no version, with {up} up; status says {said!r}"
            led = CONTROL or "In charge" in rig.log("keeper-2")
            rig.kill()
        for directory in [rig.run, *machines]:
            shutil.rmtree(directory)
        if led:
            break
    return False, "the two good keepers trained"


main(check)
