"""`headrace export` to a .pt file ends in PyTorch's traceback when the disk or the quota runs out.

Promised (docs/api.md): what the user must put right gets one sentence that names the fix. A .safetensors file does.

What happens: "RuntimeError: [enforce fail at inline_container.cc] . unexpected pos 960 vs 854", which does not name
the disk. An earlier file is kept. Here a limit on file size stands in for the full disk.

Cause: cli/weights.py, `write_weights`, catches only OSError, and `torch.save` turns that into a RuntimeError.
"""

import resource
import subprocess

from _rig import ENV, HEADRACE, Place, conclude, last_lines, python

WIDE = "torch.nn.Sequential(torch.nn.Linear(4, 50_000), torch.nn.Linear(50_000, 1))"

with Place() as place:
    text = (place.path / "train.py").read_text()
    place.write("train.py", text.replace("torch.nn.Linear(4, 1)", WIDE).replace("0.01", "1e-6"))
    code, said = place.run(
        "run", "run", "--simulation", python("simulate.py", 10), "--training", python("train.py")
    )
    if code != 0:
        conclude(2, f"The run gave {code}: {last_lines(said)}")
    done = subprocess.run(
        [*HEADRACE, "export", "run", "-o", "model.pt"],
        cwd=place.path,
        env=ENV,
        capture_output=True,
        text=True,
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, 100_000)),
    )
conclude(int("Traceback" in done.stderr), f"Exit {done.returncode}: {last_lines(done.stderr, 1)}")
