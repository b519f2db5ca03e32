"""In Fortran, a field of an assumed-size array, `a(n, *)`, is put as an empty one, and the put succeeds.

Promised (B3, K3, K5): an array arrives, or the call fails and names the fix. The guide says to put "from a
subroutine whose dummy argument has" the `target` attribute, and older codes declare those with `*`.

What happens: `stat` is 0, nothing is printed, and the ledger has no sample and no drop for the kind.

Cause: the descriptor has an extent of -1 for the last axis, which `describe` in clients/fortran/descriptor.c takes
for an empty section.

`control` declares the dummy as `a(n, 6)`.
"""

import sys

import _common as common
import _fortran

PROGRAM = """
program main
    use headrace
    implicit none
    type(headrace_producer) :: out
    real, target :: phi(4, 6) = 1, probes(2, 3) = 2
    integer :: step
    call out%open()
    call out%declare("fields", tile=[2, 2])
    do step = 0, 2
        call output(phi, 4)
        call out%put(step, [headrace_field("probes", probes)], kind="probes")
    end do
    call out%close()
contains
    subroutine output(a, n)
        integer :: n, stat
        real, target :: a(n, LAST)
        call out%put(step, [headrace_field("phi", a)], kind="fields", stat=stat)
        print "(a, i0)", "stat=", stat
    end subroutine
end program
"""


def check(tmp):
    program = _fortran.compiled(tmp, PROGRAM.replace("LAST", "6" if "control" in sys.argv else "*"))
    samples, ledger, codes, logs = common.run(tmp, [program])
    if codes != {"rank-0": 0} or not samples:
        return 2, f"could not tell: {logs}"
    tiles, accepted = sum(sample["kind"] == "fields" for sample in samples), logs["rank-0"].count("stat=0")
    line = f"{accepted} puts of 6 tiles succeeded, and {tiles} tiles arrived; dropped: {ledger.totals()['dropped']}"
    return int(tiles != 6 * accepted), line


common.main(check)
