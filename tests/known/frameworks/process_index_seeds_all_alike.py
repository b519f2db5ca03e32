"""Trainers that are seeded with `accelerator.process_index` draw the same numbers.

Under Accelerate alone they differ. The control uses `set_seed(device_specific=True)`.

Cause: before the loop each trainer is the main one, so its index is 0.
"""

from _team import CONTROL, main

TRAINING = """
from accelerate.utils import set_seed
accelerator = headrace.Accelerator()
set_seed(0, device_specific=True) if sys.argv[1] == "True" else torch.manual_seed(accelerator.process_index)
note(drawn=torch.rand(()).item())
signal.pause()
"""


def judge(rig):
    with rig.running(CONTROL, trainers=2):
        rig.until(lambda: rig.notes("drawn")[1:], "no draws")
    drawn = [each["drawn"] for each in rig.notes("drawn")]
    return drawn[0] == drawn[1], f"the trainers drew {drawn}"


main(TRAINING, judge)
