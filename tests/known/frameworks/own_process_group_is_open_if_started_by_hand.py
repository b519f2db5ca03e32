"""A script that is started by hand opens its process group before `team_mesh`, and another user gets an answer.

Promise (docs/guarantees.md): without the run's secret, nobody can command a process. The control has `headrace guard`.

Cause: no code of Headrace's has run by then.
"""

import subprocess
import sys

from _team import CONTROL, main

TRAINING = """
import socket, struct
torch.distributed.init_process_group("gloo", "tcp://127.0.0.1:29500", rank=0, world_size=1)
if not os.fork():
    os.setuid(65534)
    with socket.socket() as sock:
        sock.connect((b"127.0.0.1", 29500))
        try:
            sock.sendall(struct.pack("<BIBI", 0, 0x3C85F7CE, 13, 1))  # the store's greeting, and its ping
            os._exit(bool(sock.recv(4)))
        except ConnectionError:
            os._exit(0)
note(answered=os.waitstatus_to_exitcode(os.wait()[1]))
headrace.team_mesh()
"""


def judge(rig):
    headrace = [sys.executable, "-m", "headrace"]
    subprocess.run([*headrace, "init", "run"], check=True, capture_output=True)
    guard = [*headrace, "guard", "--run", "run"] * CONTROL
    subprocess.run([*guard, sys.executable, "train.py"], check=True, timeout=90)
    answered = bool(rig.notes("answered")[0]["answered"])
    return answered, f"whether the group's store answered another user: {answered}"


main(TRAINING, judge)
