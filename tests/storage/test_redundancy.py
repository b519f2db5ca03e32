"""Copies are independent only on the own disks of different machines."""

from pathlib import Path

import pytest

from headrace.core.stored.redundancy import CommitCopies, count_copies, describe_copies
from headrace.storage import volumes

DISK, SHARE, OTHER_SHARE = "ext4 /dev/sda1", "nfs4 filer:/runs", "lustre 10.0.0.1@tcp:/scratch"
CASES = {  # each keeper's boot and mount; the least and the most that are independent; what is said
    "one keeper": ([("a", DISK)], 1, 1, "on 1 keeper, with 1 independent copy"),
    "three machines": ([("a", DISK), ("b", DISK), ("c", DISK)], 3, 3, "3 independent copies"),
    "one machine": ([("a", DISK), ("a", "xfs /dev/sdb"), ("a", SHARE)], 1, 1, "share a machine"),
    "two machines": ([("a", DISK), ("a", DISK), ("b", DISK)], 2, 2, "share a machine"),
    "one share": ([("a", SHARE), ("b", SHARE), ("c", SHARE)], 1, 1, "or a file system"),
    "two shares": ([("a", SHARE), ("b", SHARE), ("c", OTHER_SHARE)], 1, 2, "unknown"),
    "a share and two disks": ([("a", DISK), ("b", DISK), ("c", SHARE)], 2, 3, "unknown"),
    "nameless machines": ([("", DISK), ("", DISK)], 1, 2, "unknown"),
}


@pytest.mark.parametrize(("keepers", "least", "most", "words"), CASES.values(), ids=CASES)
def test_what_cannot_be_shown_is_not_counted(keepers, least, most, words, tmp_path, monkeypatch):
    def place(boot, mount):
        files = {"mountinfo": f"1 0 8:1 / / rw - {mount} rw\n", "boot_id": boot}
        monkeypatch.setattr(volumes, "_read", lambda path: files[Path(path).name].encode())
        return volumes.place_of(tmp_path)

    copies = count_copies(CommitCopies(5, tuple(place(*each) for each in keepers)), 5)
    assert copies == {"kept": len(keepers), "independent": least, "independent_at_most": most}
    assert words in describe_copies({"committed": 5, "copies": copies})


@pytest.mark.parametrize("recorded", [None, CommitCopies(4, ())])
def test_nothing_is_claimed_of_a_commit_whose_copies_are_not_on_record(recorded):
    assert "not on record" in describe_copies({"committed": 5, "copies": count_copies(recorded, 5)})
