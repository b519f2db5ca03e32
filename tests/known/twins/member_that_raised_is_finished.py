"""4023. In the plugin, a member that raised is `finished` if its driver goes on to the next.

Promise: `finished` means that the rank ended well. In the control the driver lets the error end it.

Cause: `Process::heed_environment` (clients/adios2/process.cpp) sees only that the member has changed.
"""

import _rig

import headrace

WRITER = f"""{_rig.OPENING}
for member in range(2):
    os.environ["HEADRACE_MEMBER"] = str(member)
    try:
        with adios2.Stream(io, f"out{{member}}.bp", "w") as stream:
            stream.write("a", np.ones(4, "f4"), [4], [0], [4])
            1 / member
    except {"KeyError" if _rig.IS_CONTROL else "ZeroDivisionError"}:
        pass
"""


def as_ensemble(folder):
    _rig.shell(*_rig.HEADRACE, "init", folder / "run")
    settings = folder / "run" / "run.toml"
    settings.write_text(settings.read_text().replace("[simulation]", "[simulation]\nranks_per_member = 1"))


def check(tmp):
    got = _rig.through_plugin(tmp, WRITER, {"a": {"take": "a"}}, prepare=as_ensemble)
    endings = [how for (rank, _), how in headrace.Ledger.open(got.run).endings().items() if not rank]
    if not endings:
        return 2, got.gist()
    return int(endings == ["finished"]), f"the member that raised ended as {endings}"


_rig.main(check)
