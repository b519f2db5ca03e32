"""Starting the keepers of a closed run, as the documents say to do in order to read it, does not let anybody read it.

Promised (docs/ledger.md): "To read a run that is down and had no shared file system, start its keepers, or copy their
directories into one run directory." The reader's own message says "start the keepers that have it".

What happens: three keepers on separate machines, and a run that has closed with no fault. They are started again, and
once they answer, the user takes 3 s to type `headrace audit` on another machine. By then all have exited with 0, and the
audit says "No keeper is in charge and ... holds no records: start the run". They serve for about 2 s, whether or not a
reader is fetching files, so an audit or an export that takes longer than that cannot be done this way at all; for the same
reason one that is under way as a run closes ends in "There is no good copy of archive N ... put it back". The only way to
keep them up is `--resume`, which opens the run again.

Cause: protocol/election.py, `Election._on_tick`: a keeper of a closed run exits after LINGER_S, and nothing that a reader
does puts that off.

With `control`, the run is down because everything was killed, and the same steps read it.
"""

import time

from _rig import CONTROL, CannotTell, command, last_line, main, status, until

KEEPERS = [f"keeper-{index}" for index in range(3)]


def check(rig):
    def start_keepers():
        for index in range(3):
            rig.start_keeper(index, rig.top / f"machine-{index}")

    rig.make_machines([*(f"machine-{index}" for index in range(3)), "desk"], keepers=3)
    desk = rig.top / "desk"
    start_keepers()
    rig.start_workers()
    until(lambda: status(desk).get("committed", 0) > 20, "a commit")
    if not CONTROL:
        rig.finish()
        if rig.exit_codes(*KEEPERS) != [0, 0, 0]:
            raise CannotTell("the run did not close")
    rig.kill()

    start_keepers()
    until(lambda: status(desk).get("live"), "the keepers to answer", 30)
    answered_at = time.monotonic()
    time.sleep(3)
    exits = [rig.processes[name].poll() for name in KEEPERS]
    code, said = command("audit", desk)
    if code == 0:
        return False, f"the audit read the run from its keepers: {last_line(said)}"
    if code != 2:
        raise CannotTell(f"the audit ended with {code}: {last_line(said)}")
    waited_s = time.monotonic() - answered_at
    return (
        True,
        f"{waited_s:.0f} s after they first answered, the keepers had exited with {exits}; the audit: {last_line(said)}",
    )


main(check)
