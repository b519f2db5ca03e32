"""What scripts do works in a team, or is refused."""

import pytest
import torch

import headrace
from tests.team import habits, loop
from tests.team.mixes import HIDDEN, Mix
from tests.team.rig import Rig


def test_what_would_train_wrongly_is_refused(tmp_path):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        team = rig.start("ddp2", habits.forgets_to_synchronise)
        assert team.ends() == [1, 1] and all("have different gradients for" in log for log in team.logs())
        (team := rig.start("fsdp2", habits.makes_mistakes)).trains(5)
        rig.finish(team)
    rig.check_against_plain_pytorch()
    assert headrace.Ledger.open(rig.directory).held_out_losses()


def test_fsdp_mixes_no_gradient_with_that_of_another_batch_or_weight(tmp_path):
    rig = Rig(tmp_path, Mix())
    with rig.running():
        (team := rig.start("fsdp2", habits.leaves_passes_unfinished)).trains(5)
        rig.finish(team)
    rig.check_against_plain_pytorch()


@pytest.mark.parametrize("wire", ["bfloat16", "int8"])
def test_a_team_has_one_scale_under_autocast_and_compile_on_a_narrow_wire(tmp_path, wire):
    mix = Mix(optimizer=0, hidden=201 * HIDDEN + 1, dtype=torch.float32)
    rig = Rig(tmp_path, mix, wire_dtype=wire)
    with rig.running():
        (team := rig.start("fsdp2", habits.scales_and_compiles)).trains(3)
        team.suffers("overflow", 1)
        team.trains(3)
        rig.finish(team)
    scales = {(row["step"], row["scale"]) for row in rig.notes() if "scale" in row}
    assert len(dict(scales)) == len(scales) and len({scale for _, scale in scales}) > 1
    rig.check_against_plain_pytorch(tolerance=1e-3)


def test_lightning_trains_a_team_and_its_checkpoint_is_whole(tmp_path):
    rig = Rig(tmp_path, Mix())
    for layout in "plain2", "fsdp3":
        with rig.running():
            (team := rig.start(layout, habits.fits)).trains(7)
            rig.finish(team)
    torch.testing.assert_close(
        torch.load(tmp_path / "lightning/end.ckpt")["state_dict"], rig.export(), rtol=0, atol=0
    )
    rig.check_against_plain_pytorch()


def test_ddp_around_parts_is_in_no_saved_name_and_goes_on_after_an_error_in_backward(tmp_path):
    rig = Rig(tmp_path, Mix(ema_decay=0.9))
    for layout, main in ("plain2", habits.fails_in_backward_under_ddp), ("alone1", loop.train):
        with rig.running():
            (team := rig.start(layout, main)).trains(5)
            rig.finish(team)
    rig.check_against_plain_pytorch()
