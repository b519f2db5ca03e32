"""Setting `carry_over_dir` between two jobs, as advised, makes the run forget every earlier step.

The promises: "The next job loads them" (docs/guides/long-runs.md). When a save goes wrong, the advice is: "See
to that disk, or set `staging.carry_over_dir`, before the next close" (docs/troubleshooting.md), and a setting is
changed by stopping the run, editing run.toml and resuming. No page says to move any file.

What happens: a job saves its samples in `carry-over`. The operator sets `carry_over_dir`, and resumes. That job
replays none of the earlier steps, though their whole save lies in the run's directory, and exits with 0. Its own
save lacks them, so no later job has them either. Only then can `status` be seen to say that they are forgotten.
A refusal before the job begins would be right too. With `control`, the setting is left alone.

The cause: `Folder` (storage/sample_files.py) has one path, from the present setting, for loading and saving, and
the record of a close does not say where its files are.
"""

from _rig import CONTROL, edit, init, job, main, must, served


def check(top):
    init(run := top / "run")
    must(job(run, END=40))
    if not CONTROL:
        edit(run, carry_over_dir=str(top / "scratch"))
    code, _ = job(run, FIRST=40, END=80, NOTES=top / "notes")
    replays = [step for step, _ in served(top / "notes", fresh=False)]
    earlier = sum(step < 40 for step in replays)
    return (
        bool(replays) and not earlier,
        f"the second job exits with {code}; {earlier} of its {len(replays)} replays are of the first job's steps",
    )


main(check)
