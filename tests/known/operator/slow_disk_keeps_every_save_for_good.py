"""On a disk that is always too slow for a whole save, every close leaves one more file in the run's own directory.

Promise: "Every queue, buffer and directory is bounded, except the ledger on disk, and a `carry_over_dir` outside the
run's directory" (docs/reference/guarantees.md); "Allow twice" `carry_over_mb` (docs/guides/long-runs.md).

What happens: the stager's sync takes longer than `carry_over_s`. After five jobs `carry-over` has five files, and
over twice `carry_over_mb`. Each is complete and is loaded by every later job, which then writes one more. They share
the keepers' disk, and `headrace prune` frees none.

Cause: `Chronicle.close_job` (protocol/log/past.py) replaces earlier saves only if every stager's save was whole in
time, and nothing else bounds `Chronicle.saves`. A save that the next job finds complete does not replace them either.

Control: the disk is quick.
"""

from _rig import *  # noqa: F403

MOST_MB = 1


def check(top):
    import headrace

    init(run := top / "run", carry_over_mb=MOST_MB, carry_over_s=3)
    (top / "delay").write_text("0" if CONTROL else "4")
    slowly = [sys.executable, str(Path(__file__).with_name("_slow_disk.py")), str(top / "delay")]
    for number in range(5):
        os.environ.update(PLAN=f"put {100 * number} {100 * number + 39} 0", WIDTH="256")
        with headrace.LocalRun(
            run,
            simulation=SIMULATE,
            training=TRAIN,
            wrap=lambda name, argv: [*slowly, *argv] if name.startswith("stager") else argv,
        ) as launched:
            launched.wait(120)
    said = must(command("prune", run, "--delete")).splitlines()[-1]
    sizes = [file.stat().st_size / 2**20 for file in (run / "carry-over").iterdir()]
    if not sizes:
        raise CannotTell("nothing was saved")
    return sum(sizes) > 2 * MOST_MB, (
        f"after 5 jobs with carry_over_mb = {MOST_MB}, carry-over has {len(sizes)} file(s) of {sum(sizes):.1f} MB in "
        f"all, and prune said {said!r}"
    )


main(check)
