"""A team that gives up on its run leaves one file, with whole tensors."""

import os
import signal

import torch

import headrace
from headrace.core.drafts import replacing
from tests.team.mixes import Mix
from tests.team.rig import Rig


def train_until_it_gives_up(script):
    script.join()
    try:
        for batch in script.batches():
            script.step(batch)
    except headrace.HeadraceError:
        weight = script.weight.full_tensor()
        torch.save(weight, script.folder / f"weight-{os.environ['RANK']}.pt")
        raise


def test_a_sharded_team_saves_its_version_whole(tmp_path):
    rig = Rig(tmp_path, Mix(), checkpoint_every_s=1e6, leave_timeout_s=0.1)
    with rig.running() as run:
        rig.until(lambda: run.status().get("groups"))  # or the team might give up before its stager is there
        text = (rig.directory / "run.toml").read_text()
        with replacing(rig.directory / "run.toml") as file:  # others may be reading it
            file.write(text.replace("[run]", "[run]\ngive_up_s = 2").encode())
        (team := rig.start("fsdp2", train_until_it_gives_up)).trains(3)
        run.hold("stager-0")
        os.kill(run.pid("stager-0"), signal.SIGKILL)
        assert team.ends() == [1, 1]
    (path,) = rig.directory.glob("uncommitted-*.pt")
    assert all(f"has been saved in {path}" in log for log in team.logs())
    saved = torch.load(path, weights_only=True)
    assert torch.equal(saved["model"]["blocks.1.up.weight"], torch.load(tmp_path / "weight-0.pt"))
