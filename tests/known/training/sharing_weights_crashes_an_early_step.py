"""With `step_ahead=True`, a script that first moves its weights to shared memory in mid-step can crash.

`share_memory`, which a `multiprocessing` queue calls too, frees a tensor's old memory even under a NumPy
view. The early step's thread may be reading such a view, and then the trainer dies of SIGSEGV.
"""

import signal
import subprocess
import sys

SCRIPT = """
import resource, numpy as np, torch
from headrace.trainer.state.replica import TorchReplica

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
for _ in range(4):
    model = torch.nn.ParameterList(torch.randn(9 << 20) for _ in range(2))
    replica = TorchReplica(model, torch.optim.Adam(model.parameters()), step_ahead=True)
    replica.apply(mean := np.ones(replica.spec.elements, "f4"), 1.0)
    replica.mean_ready(1, mean, [(0, len(mean))])
    model.share_memory()
    replica.apply(mean, 1.0, 1)
    replica.close()
"""

code = subprocess.run([sys.executable, "-c", SCRIPT], check=False).returncode
print(f"The trainer exited with {code}")
sys.exit({0: 0, -signal.SIGSEGV: 1}.get(code, 2))
