"""N54. A crashed trainer's core dump has its batches.

Promise (docs/reference/guarantees.md): "No sample touches storage on its way to training."

What happens: a trainer that may dump a core holds its batch in memory that the kernel would write. The script
asks the kernel that, and so needs no core. In the control the user has turned cores off.

Cause: a batch is copied out of the arena into the trainer's own heap, which has no `MADV_DONTDUMP` (bug 610).
"""

import resource

from _rig import CONTROL, CannotTell, job, main, must, python

TRAINING = r"""
import ctypes, re, resource, sys
from pathlib import Path
import torch, headrace

PR_GET_DUMPABLE = 3
most = resource.getrlimit(resource.RLIMIT_CORE)[1]
resource.setrlimit(resource.RLIMIT_CORE, (most * int(sys.argv[2]), most))


def would_be_dumped(address):
    kinds = int(Path("/proc/self/coredump_filter").read_text(), 16)
    if not resource.getrlimit(resource.RLIMIT_CORE)[0] or not ctypes.CDLL(None).prctl(PR_GET_DUMPABLE):
        return False
    maps = Path("/proc/self/smaps").read_text()
    for low, high, flags in re.findall(r"(?ms)^([0-9a-f]+)-([0-9a-f]+) .*?^VmFlags:(.*?)$", maps):
        if int(low, 16) <= address < int(high, 16):
            return "dd" not in flags and bool(kinds & (2 if "sh" in flags else 1))


model = torch.nn.Linear(8, 1)
trainer = headrace.Trainer(model, torch.optim.SGD(model.parameters(), 0.01))
for batch in trainer.batches(32):
    Path(sys.argv[1]).write_text(str(would_be_dumped(batch["x"].data_ptr())))
    loss = model(batch["x"]).square().mean()
    loss.backward()
    trainer.step(loss)
"""


def check(top):
    if not resource.getrlimit(resource.RLIMIT_CORE)[1]:
        raise CannotTell("no process may dump a core here")
    must(job(top / "run", training=python(top, "train.py", TRAINING, top / "seen", int(not CONTROL)), END=2))
    dumped = {"True": True, "False": False}[(top / "seen").read_text()]
    return dumped, f"a core would have the batch: {dumped}"


main(check)
