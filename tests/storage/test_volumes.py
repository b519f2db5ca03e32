"""A snapshot or a clone of a volume is a copy, and the volume stays itself through a reboot."""

from pathlib import Path

import pytest

from headrace.core.settings.run import Run
from headrace.launch.rundir import create_run
from headrace.storage import volumes
from headrace.storage.copies import is_in_doubt, note_home

DISK, SHARE = "ext4 /dev/vg/run", "nfs4 filer:/runs"
CASES = {
    "as it was": (DISK, DISK, "boot", "name", True),
    "after a reboot": (DISK, DISK, "next", "name", True),
    "in a container": (DISK, DISK, "boot", "other", True),
    "a share on another machine": (SHARE, SHARE, "next", "other", True),
    "a snapshot in its place": (DISK, "ext4 /dev/vg/snapshot", "boot", "name", False),
    "a snapshot after a reboot": (DISK, "ext4 /dev/vg/snapshot", "next", "name", False),
    "a clone on another machine": (DISK, DISK, "next", "other", False),
    "a share under another name": (SHARE, "nfs4 clone:/runs", "next", "other", False),
    "a disk that is seen as a share": (DISK, SHARE, "next", "other", False),
}


@pytest.mark.parametrize(("first", "then", "boot", "name", "is_same"), CASES.values(), ids=CASES)
def test_only_the_volume_itself_vouches(first, then, boot, name, is_same, tmp_path, monkeypatch):
    def mount(volume: str, boot: str, name: str) -> None:
        point = str(home.resolve()).replace(" ", r"\040")
        table = f"1 0 8:1 / / rw - xfs /dev/root rw\n2 1 8:2 / {point} rw shared:1 - {volume} rw\n"
        files = {"mountinfo": table, "boot_id": boot, "machine-id": name}
        monkeypatch.setattr(volumes, "_read", lambda path: files[Path(path).name].encode())

    (home := tmp_path / "my r\u00fcn").mkdir()
    create_run(home, {"run": {"keepers": ["127.0.0.1:1"]}})
    run = Run.open(home)
    mount(first, "boot", "name")
    (keeper := run.keeper_directory(0)).mkdir(exist_ok=True)
    note_home(keeper)

    mount(then, boot, name)
    note_home(keeper)
    assert is_in_doubt(keeper) is not (is_same or "nfs" in then)
    note_home(keeper, has_caught_up=True)
    note_home(keeper)
    assert not is_in_doubt(keeper)
