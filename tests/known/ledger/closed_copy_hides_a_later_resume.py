"""On the machine of a keeper that a resume left out, `export` writes the earlier close's model and exits with 0.

Promised: commits only move forward. A reader that cannot get the latest stops loudly, and never falls back to an older one.

What happens: a run with three keepers on separate machines closes. Two of them resume it, and it trains on and closes
again. On the third machine `headrace export` writes the model of the first close. It prints that the others may have more,
as it does for every closed copy, but its exit status is 0.

Cause: ledger/source.py reads one keeper's copy if the run has closed in it, as the guide for separate machines needs.
Nothing on that machine tells of the resume.

With `control`, the third keeper takes part in the resume.
"""

import torch
from _rig import CONTROL, CannotTell, command, last_line, main, status, until


def train_and_close(rig, indices, *options):
    """Returns the last commit."""
    first = rig.top / "machine-0"
    before = status(first).get("committed", 0)
    for index in indices:
        rig.start_keeper(index, rig.top / f"machine-{index}", *options)

    def is_open():
        if (seen := status(first)).get("waiting") and 2 not in indices:
            command("go-on", first, "--without", 2)
        return seen.get("live") and seen["phase"] == "running"

    until(is_open, "the run to open", 30)
    rig.start_workers()
    until(lambda: status(first).get("committed", 0) > before + 10, "a commit", 30)
    rig.finish()
    if any(codes := rig.exit_codes(*(f"keeper-{index}" for index in indices))):
        raise CannotTell(f"the keepers exited with {codes}")
    rig.kill()
    rig.finish(up=False)
    return status(first)["committed"]


def check(rig):
    rig.make_machines([f"machine-{index}" for index in range(3)], keepers=3)
    earlier = train_and_close(rig, [0, 1, 2])
    latest = train_and_close(rig, [0, 1, 2] if CONTROL else [0, 1], "--resume")
    if command("export", rig.top / "machine-0", "-o", rig.top / "latest.pt", "--at-hand")[0] != 0:
        raise CannotTell("the latest checkpoint could not be exported")
    code, said = command("export", rig.top / "machine-2", "-o", rig.top / "third.pt")
    if code is None or "Traceback" in said:
        raise CannotTell(f"the export ended with {code}: {last_line(said)}")
    if code != 0:
        return False, f"the export was refused: {last_line(said)}"
    wanted, got = (torch.load(rig.top / name) for name in ("latest.pt", "third.pt"))
    if torch.equal(wanted.get("model", wanted)["weight"], got.get("model", got)["weight"]):
        return False, f"the export has the weights of version {latest}"
    return (
        True,
        f"the run closed at {earlier}, then at {latest}; export exited with 0: {' '.join(said.split())}",
    )


main(check)
