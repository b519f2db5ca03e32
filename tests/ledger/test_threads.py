"""A trainer reads the ledger as it exits, when Python's pools of threads take no more work."""

import subprocess
import sys
from pathlib import Path

from headrace.ledger import threads

AT_EXIT = """
import atexit
from headrace.ledger.threads import ReadingThreads
atexit.register(lambda: print(*ReadingThreads(2).map(abs, [-1, -2])))
"""


def test_the_readers_threads_work_at_exit_and_it_has_no_others():
    assert subprocess.run([sys.executable, "-c", AT_EXIT], capture_output=True, text=True).stdout == "1 2\n"
    files = Path(threads.__file__).parent.glob("*.py")
    assert [each.name for each in files if "ThreadPoolExecutor" in each.read_text()] == ["threads.py"]
