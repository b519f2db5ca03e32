"""Many sites give their users conda-forge's Python, whose `os` and `fcntl` lack some of Linux's calls."""

import subprocess
import sysconfig

import pytest

from tests.docs.pages import ROOT, Page, shell
from tests.docs.test_pages import totals

CONDA = ROOT / ".venv/conda/bin/python"


@pytest.mark.skipif(not CONDA.exists(), reason=".ci/conda-python installs that Python")
def test_the_tutorial_runs_on_conda_forges_python(tmp_path):
    """In an environment of that Python's, which sees the packages of this one."""
    subprocess.run([CONDA, "-m", "venv", "--without-pip", environment := tmp_path / "conda"], check=True)
    (packages,) = environment.glob("lib/python*/site-packages")
    (packages / "ours.pth").write_text(f"import site; site.addsitedir({sysconfig.get_path('purelib')!r})")
    (command := environment / "bin/headrace").write_text('#!/bin/sh\nexec python -m headrace "$@"\n')
    command.chmod(0o755)

    (tutorial := Page("docs/tutorial.md")).save_files(tmp_path)
    activate = f"PATH={environment}/bin:$PATH\npython -c 'import sys; print(sys.base_prefix)'\n"
    said = shell("".join([activate, *tutorial.blocks("sh")[:-1]]), tmp_path)
    assert str(CONDA.parents[1]) in said and "The audit passed" in said
    assert totals(tmp_path / "first")["offered"] == 19_200
