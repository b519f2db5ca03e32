"""A backup that `cp -a` takes of a running run is put back as documented, and cannot be resumed (8043).

What happens: the keepers refuse, as "etcd has forgotten part of this run". In the control the run has closed first.

Cause: the copy is not of one moment, so etcd's files are older than head.json (protocol/log/election.py).
"""

import shutil

import _rig as rig


def check(top):
    run, backup = top / "run", top / "backup"
    rig.init(run, "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420", checkpoint_every_s=1)
    launcher = rig.launch(run, END=100_000, FINISH=top / "finish")
    rig.until(lambda: rig.status(run).get("committed", 0) > 20, "training")
    if not rig.CONTROL:
        rig.call(["cp", "-a", run, backup])  # it misses files that go meanwhile
    (top / "finish").touch()
    rig.until(lambda: launcher.poll() is not None, "the close")
    if rig.CONTROL:
        rig.must(rig.call(["cp", "-a", run, backup]))
    shutil.rmtree(run)
    backup.rename(run)
    code, said = rig.job(run)
    return code != 0, f"the resume exits with {code}: {said.splitlines()[-1]}"


rig.main(check)
