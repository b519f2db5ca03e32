"""Through the bridge, a simulation that restarts from its checkpoint has its held-out states trained on.

Promise (docs/reference/training.md, "Held-out evaluation"): the choice of held-out steps "is the same after a
rewind"; docs/reference/guarantees.md: a held-out step is in no gradient, whatever crashes, is restored or rewinds.
The plugin refuses this very set-up: "the run holds steps out, and a restart would count other steps as those".

What happens: the run has a `held_out_share`, and the bridge's file has no `step`, which is the default. The writer
dies after its step 59, and `--restart-ranks` starts it again from its checkpoint of step 21. The bridge numbers that
state 0, as SST does. So states that were held out and scored are now trained on, and the other way round. Nothing
warns, the audit passes, and the launcher exits with 0. The control names the variable as `step`.

Cause: src/headrace/bridge/bridge.py, `plain_frames`, takes SST's count without asking whether the run holds steps
out, as `Process::counted_step` in clients/adios2/process.cpp does.
"""

import re

import _rig

WRITER = (
    _rig.OPENING
    + """
first = 21 if os.path.exists("checkpoint") else 0
with adios2.Stream(io, "sim", "w") as stream:
    for step in range(first, 90):
        stream.begin_step()
        stream.write("T", np.full((16, 16), step, "f4"), [16, 16], [0, 0], [16, 16])
        stream.write("step", step)
        stream.end_step()
        time.sleep(0.1)
        if step == 59 and not first:
            open("checkpoint", "w").close()
            os.kill(os.getpid(), 9)
"""
)


def hold_out(folder):
    _rig.shell(*_rig.HEADRACE, "init", folder / "run")
    settings = (folder / "run" / "run.toml").read_text()
    for key, value in {"held_out_share": 0.2, "evaluate_every": 2}.items():
        settings = re.sub(rf"(?m)^#? *{key} *=.*$", f"{key} = {value}", settings, count=1)
    (folder / "run" / "run.toml").write_text(settings)


def check(tmp):
    kinds, top = {"f": {"take": ["T"], "tile": [16, 16]}}, {"step": "step"} if _rig.IS_CONTROL else {}
    got = _rig.through_bridge(
        tmp, WRITER, kinds, "--restart-ranks", top=top, env={"SCORE": "1"}, prepare=hold_out
    )
    scored, trained = (
        {int(s["fields"]["T"][0, 0]) for s in got.samples if s["use"] == use} for use in ("scored", "trained")
    )
    if not trained and "`step`" in got.rank_logs and not _rig.IS_CONTROL:
        return 0, "the bridge asks for `step`, and nothing was trained on"
    if not scored or max(trained, default=0) < 80:
        return 2, f"{len(scored)} states were scored and {len(trained)} trained on; {got.gist()}"
    return int(bool(scored & trained)), (
        f"{len(scored & trained)} of the {len(scored)} states that were scored as held out were trained on too: "
        f"{sorted(scored & trained)}; the audit exits with {_rig.audit(got.run)}, and the launcher with {got.code}"
    )


_rig.main(check)
