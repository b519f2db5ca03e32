"""A team takes what a retrain begins from by its boxes, and then holds just what plain PyTorch saved."""

import numpy as np
import safetensors.torch
import torch
import torch.distributed as dist
from torch.utils._pytree import tree_map

from headrace.launch.rundir import create_run
from headrace.storage import snapshot
from headrace.trainer.state import sources
from headrace.trainer.state.replica import TorchReplica
from headrace.trainer.team.tensors import whole
from tests.team.mixes import Mix
from tests.team.rig import Rig


def trained(mix, seed):
    optimizer, scheduler = mix.optimizing(model := mix.model(seed))
    for parameter in model.parameters():
        parameter.grad = torch.randn_like(parameter)
    optimizer.step()
    return model, optimizer, scheduler


def takes_each_source(script):
    replica, folder = script.join()._replica, script.folder / str(dist.get_rank())
    folder.mkdir()
    plain = [trained(Mix(optimizer=1), 1), *(trained(script.mix, seed) for seed in (2, 3, 4))]
    file = np.frombuffer(TorchReplica(*plain[0]).save(), np.uint8)
    snapshot.loads = lambda data, like, loads=snapshot.loads: len(data) < len(file) and loads(data, like)

    def holds(own, saved):
        torch.testing.assert_close(tree_map(whole, dict(own)), dict(saved), rtol=0, atol=0)

    def read_into(room):
        assert not dist.get_rank()
        room[:] = file

    sources.load_checkpoint(replica, replica.read_once(len(file), read_into), 1)  # of another optimizer
    holds(script.model.state_dict(), plain[0][0].state_dict())
    assert not script.optimizer.state
    weights = [model.state_dict() for model, _, _ in plain[1:]]
    safetensors.torch.save_file(weights[0], folder / "a.safetensors")
    torch.save(weights[1], folder / "b.pt", _use_new_zipfile_serialization=False)
    torch.save({"model": weights[2], "optimizer": plain[3][1].state_dict()}, folder / "c.pt")
    for path, saved in zip(sorted(folder.iterdir()), weights, strict=True):
        sources.load_file(replica, script.optimizer, path)
        path.write_bytes(bytes(path.stat().st_size))  # nothing still lies in it
        holds(script.model.state_dict(), saved)
    holds(script.optimizer.state_dict()["state"], plain[3][1].state_dict()["state"])


def test_a_checkpoint_of_another_optimizer_and_each_kind_of_file(tmp_path):
    rig = Rig(tmp_path, Mix(ema_decay=0.9))
    rig.directory.mkdir()
    create_run(rig.directory, {"run": {"keepers": ["127.0.0.1:1"]}})
    team = rig.start("fsdp3", takes_each_source)
    assert not any(team.ends()), "\n".join(team.logs())
