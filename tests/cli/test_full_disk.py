"""`headrace run` on a disk of its own, which is too small."""

import shlex
import subprocess
import sys

import pytest

SCRIPT = """
mount -t tmpfs -o size=8m small {disk} && cd {disk} || exit 77
cat /dev/zero > filler 2> /dev/null
{headrace} run run 2>&1
rm filler
timeout 100 {headrace} run run > said &
until [ -s said ] && grep -m1 "etcd ended" run/logs/keeper-0.log || ! kill -0 $!; do sleep 0.2; done
kill $!; wait; cat said
"""


def test_a_full_disk_is_named_by_the_launcher_and_in_the_keepers_log(tmp_path):
    script = SCRIPT.format(disk=tmp_path, headrace=shlex.join([sys.executable, "-m", "headrace"]))
    done = subprocess.run(["unshare", "-rm", "sh", "-c", script], capture_output=True, text=True, check=False)
    if done.returncode == 77 or done.stderr.startswith("unshare"):
        pytest.skip("mounting a small disk needs root here")
    first, logged, said = done.stdout.splitlines()
    assert "No space left" in first
    assert "etcd ended with no space left" in logged
    assert "No keeper is in charge" in said and "MB free" in said
