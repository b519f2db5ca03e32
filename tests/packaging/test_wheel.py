"""The wheel, built from the source archive, in an environment that has only what it asks for."""

import importlib.metadata
import os
import shlex
import shutil
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

import pytest
from packaging.requirements import Requirement

import headrace
from headrace.storage.etcd.process import find_etcd

pytestmark = pytest.mark.long

ROOT = Path(__file__).parents[2]
NOT_SOURCE = shutil.ignore_patterns(".*", "__pycache__", "*.so", "*.egg-info", "build", "dist", "runs")


def succeed(*argv, **options):
    done = subprocess.run(argv, capture_output=True, text=True, timeout=240, **options)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


def lend_requirements(distribution, packages, extra=""):
    """Links them in from this environment, which takes no network."""
    for requirement in map(Requirement, distribution.requires or []):
        if not requirement.marker or requirement.marker.evaluate({"extra": extra}):
            if requirement.name == "headrace":  # one extra may include another
                for included in requirement.extras:
                    lend_requirements(distribution, packages, included)
                continue
            needed = importlib.metadata.distribution(requirement.name)
            assert requirement.specifier.contains(needed.version)
            for top in {file.parts[0] for file in needed.files} - {"..", "__pycache__"}:
                if not (packages / top).exists():
                    (packages / top).symlink_to(needed.locate_file(top))
            lend_requirements(needed, packages)


def install(source, home, extra="", **build_env):
    """Returns the directory that the package is in."""
    succeed(sys.executable, "-m", "build", "--no-isolation", source, env=os.environ | build_env)
    venv.create(home, symlinks=True)
    (wheel,) = source.glob("dist/*.whl")
    pip = [sys.executable, "-m", "pip", "--python", home / "bin/python"]
    succeed(*pip, "install", "--no-index", "--no-deps", wheel, env={})
    packages = Path(sysconfig.get_path("platlib", vars={"base": home, "platbase": home}))
    (installed,) = importlib.metadata.distributions(path=[str(packages)])
    assert installed.metadata["License-Expression"] == "Apache-2.0"
    assert any(file.name == "LICENSE" for file in installed.files)
    lend_requirements(installed, packages, extra)
    return packages


def files_in(directory):
    return {path.relative_to(directory) for path in directory.rglob("*") if path.is_file()}


def test_the_wheel_is_whole_and_only_trainers_need_torch(tmp_path):
    source, home, run = tmp_path / "source", tmp_path / "environment", tmp_path / "run"
    shutil.copytree(ROOT, source, ignore=NOT_SOURCE)
    wanted = {path for path in files_in(source / "src/headrace") if path.suffix != ".c"}
    assert wanted - files_in(install(source, home) / "headrace") == set()
    shutil.rmtree(source)
    python, command = home / "bin/python", home / "bin/headrace"
    bare = {"env": {"PATH": str(home / "bin")}, "cwd": tmp_path}

    def refusal(*argv):
        done = subprocess.run(argv, capture_output=True, text=True, timeout=120, **bare)
        assert done.returncode != 0
        return done.stderr

    assert "No module named 'torch'" in refusal(python, "-c", "import torch")
    succeed(command, "init", "first", **bare)
    (said,) = refusal(command, "keeper", "first").splitlines()
    assert "There is no etcd here: run `python -m headrace.keeper.etcd.binary`" in said
    (said,) = refusal(command, "demo").splitlines()
    assert "pip install" in said

    # The launcher, keeper, feeder, stager and ranks are the wheel's. Only the trainer is from here.
    (home / "bin/etcd").symlink_to(find_etcd())
    example = "headrace.examples.turbulence"
    here = f"PYTHONPATH={os.environ.get('PYTHONPATH', '')}"
    training = shlex.join([shutil.which("env"), here, sys.executable, "-m", f"{example}.train"])
    simulation = f"python -m {example}.simulate --steps=3 --wait-for-trainers=1"
    succeed(command, "run", run, "--ranks=2", "--simulation", simulation, "--training", training, **bare)
    succeed(command, "status", run, **bare)
    succeed(command, "audit", run, **bare)
    assert "pip install 'headrace[train]'" in refusal(command, "export", run)
    totals = headrace.Ledger.open(run).totals()
    assert totals["used"] == totals["offered"] > 0


def test_the_demo_needs_only_its_own_extra_and_no_headers_of_zlib(tmp_path):
    source, home = tmp_path / "source", tmp_path / "environment"
    shutil.copytree(ROOT, source, ignore=NOT_SOURCE)
    (tmp_path / "zlib.h").write_text("#error there is no zlib.h here\n")
    packages = install(source, home, "demo", CPPFLAGS=f"-I{tmp_path}")
    built = {path.name.partition(".")[0] for path in packages.glob("headrace/core/native/*.so")}
    assert "_decoder" not in built and {"_runs", "_gate"} <= built
    assert not {"pytest", "scipy", "lightning", "adios2"} & {path.name for path in packages.iterdir()}
    (home / "bin/etcd").symlink_to(find_etcd())
    said = succeed(
        home / "bin/headrace", "demo", "--seconds=5", env={"PATH": str(home / "bin")}, cwd=tmp_path
    )
    assert "audit passed" in said and (tmp_path / "runs/demo/prediction.png").exists()
