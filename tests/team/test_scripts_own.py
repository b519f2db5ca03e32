"""A team too saves what a `state_dict` leaves out, and leaves the script its own objects."""

import numpy as np
import pytest
import torch

from headrace import HeadraceError
from headrace.launch.rundir import create_run
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.tensors import whole
from tests.team.mixes import POINTS, WIDTH, Mix, loss_of
from tests.team.rig import Rig


def leave_out_a_block(module, entries, *_):
    del entries["blocks.1.up.weight"], entries["level"]


def keeps_its_own(script):
    plain, rate = script.mix.model(5), torch.tensor(0.5)
    optimizer, _ = script.mix.optimizing(plain)
    for model, each in (plain, optimizer), (script.model, script.optimizer):
        model.register_state_dict_post_hook(leave_out_a_block)
        each.param_groups[0]["lr"] = rate if each is script.optimizer else rate.clone()

    def holds(weights):
        torch.testing.assert_close([*map(whole, script.model.parameters())], [*weights], rtol=0, atol=0)

    def add_noise(_):
        script.weight.data.add_(noise := torch.randn_like(script.weight))
        assert len(whole(noise).unique()) == noise.numel()
        rate.mul_(0.5)

    first, state = [whole(each).clone() for each in script.model.parameters()], torch.get_rng_state()
    trainer = script.join(after_step=add_noise)
    holds(first)
    (replica := trainer._replica).load(np.frombuffer(TorchReplica(plain, optimizer).save(), np.uint8))
    holds(plain.parameters())

    replica.keep_copy()
    replica.apply(mean := np.ones(replica.spec.elements), 1.0)
    digest = replica.digest()
    replica.repeat(mean, 1.0)
    assert replica.digest() == digest and torch.equal(torch.get_rng_state(), state)
    assert script.optimizer.param_groups[0]["lr"] is rate and rate == 0.25

    torch.amp.GradScaler("cpu").scale(loss_of(script.model, torch.ones(1, POINTS, WIDTH).double())).backward()
    with pytest.raises(HeadraceError, match="still scaled"):
        replica.require_gradient()


def test_a_sharded_model(tmp_path):
    rig = Rig(tmp_path, Mix(optimizer=0, schedule="none", clip_norm=None))
    rig.directory.mkdir()
    create_run(rig.directory, {"run": {"keepers": ["127.0.0.1:1"]}})
    team = rig.start("fsdp2", keeps_its_own)
    assert not any(team.ends()), "\n".join(team.logs())
