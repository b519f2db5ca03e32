"""Of all teams' trainers, one is the main one."""

import os
import time

import torch.distributed as dist

import headrace
from headrace.core.settings.memory_budget import JOINING_UPDATES
from tests.team.loop import note
from tests.team.mixes import Mix
from tests.team.rig import Rig


def validate_on_order(script):
    trainer, order = script.join(), script.folder / f"{os.environ['HEADRACE_NAME']}-validates"
    for batch in script.batches():
        script.step(batch)
        note(script.folder, was_main=trainer.is_main)
        dist.broadcast_object_list(validates := [order.exists()])
        if validates[0]:
            note(script.folder, validates=trainer.version)
            while order.exists():
                time.sleep(0.05)
    note(script.folder, is_main=trainer.is_main)


def test_a_main_team_that_validates_across_the_close_is_the_one_to_save(tmp_path):
    rig = Rig(tmp_path, Mix(), stagers=3)

    def having(key):
        return {(row["name"], row["number"]) for row in rig.notes() if row.get(key)}

    with rig.running() as run:
        teams = [rig.start("fsdp2", validate_on_order) for _ in range(3)]
        for team in teams:
            team.trains(1)
        ((main, number),) = having("was_main")
        (order := tmp_path / f"{main}-validates").touch()
        rig.until(lambda: having("validates"))
        version = run.status()["version"]
        rig.until(lambda: run.status()["version"] > version + 2 * JOINING_UPDATES)
        headrace.stop(rig.directory, patience_s=1)
        order.unlink()
        assert not any(status for team in teams for status in team.ends())
        assert number == 0 and having("is_main") == having("was_main") == {(main, 0)}
