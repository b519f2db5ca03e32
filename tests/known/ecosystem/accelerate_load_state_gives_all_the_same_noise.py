"""After `accelerator.load_state`, all trainers draw the very same random numbers, though each was seeded apart.

Promised (docs/guides/frameworks.md): `headrace.Accelerator` takes the place of Accelerate's, "Trainers take turns at
`save_state` and `load_state`", and "Whatever would act on one trainer alone is refused". Accelerate saves and restores one
file of random states for each process.

What happens: a script seeds each trainer apart, calls `save_state` at its end, and `load_state` if there is one. In the resume
both trainers draw the same noise, batch for batch, as they would dropout masks or a diffusion's times. The control does not load.

Cause: `Accelerator.__init__` (trainer/frameworks/accelerate.py) makes every trainer Accelerate's process 0, so there is only
`random_states_0.pkl`, and `Accelerator.load_state` lets every trainer load it.
"""

from _train import CONTROL, main

TRAINING = """
accelerator = headrace.Accelerator()
torch.manual_seed(os.getpid())
net = torch.nn.Linear(4, 1)
loader = headrace.Loader(16, lambda batch: (batch["x"], batch["y"]))
net, optimizer, loader = accelerator.prepare(net, torch.optim.SGD(net.parameters(), 0.01), loader)
if sys.argv[1] == "load" and os.path.exists("state"):
    accelerator.load_state("state")
drawn = []
for x, y in loader:
    noise = torch.randn(1, 4)
    drawn.append(noise.numpy().tobytes().hex())
    accelerator.backward((net(x + 0.1 * noise) - y).square().mean())
    optimizer.step()
    time.sleep(0.02)
if accelerator.is_main_process:
    accelerator.save_state("state")
note(drawn=drawn)
"""


def judge(rig):
    for trainers, steps in (1, 5), (2, 100):
        code, output = rig.run("fresh" if CONTROL else "load", trainers=trainers, steps=steps, pause_s=0.1)
        assert code == 0, output
    fewer, more = sorted((set(each["drawn"]) for each in rig.notes()), key=len)
    assert len(fewer) >= 10
    return bool(
        fewer & more
    ), f"{len(fewer & more)} of one trainer's {len(fewer)} draws are also the other's, bit for bit"


main(TRAINING, judge)
