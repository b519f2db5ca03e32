"""Faults of the keepers' disks, and keepers that start late.

Only one keeper's disk is ever harmed for good. What is taken from more than one is put back.
"""

import contextlib
import os
import shutil
import time
from collections.abc import Callable

from check.cluster.cluster import Cluster
from check.cluster.roles import Role
from check.cluster.site import sh
from check.faults.targets import choose, must_go_on
from check.records import now, until

LATE_S = (4, 9, 20)
FOLDERS = ["segment", "archive", "checkpoint"]


def bad_keeper(c: Cluster) -> Role:
    return c.keepers[int(c.mix["bad_disk"])]


def two_sound_keepers(c: Cluster) -> list[Role]:
    return c.random.sample([keeper for keeper in c.keepers if keeper is not bad_keeper(c)], 2)


def spoil_disk(c: Cluster, keeper: Role, how: str = "") -> None:
    """While the keeper is dead, its disk is emptied, or put back from an earlier copy."""
    c.await_exits([keeper])
    old = c.root / "old-disk"
    how = (how or c.random.choice(["old", "old", "empty"])) if old.exists() else "empty"
    shutil.rmtree(c.disk(keeper), ignore_errors=True)
    if how == "old":
        shutil.copytree(old, c.disk(keeper))
    c.record("disk", keeper=keeper.name, how=how)


def copy_disk(c: Cluster) -> None:
    until(c.disk(keeper := bad_keeper(c)).exists, 10)  # it may just have been emptied
    with c.paused([keeper]):
        time.sleep(0.1)
        shutil.rmtree(c.root / "old-disk", ignore_errors=True)
        shutil.copytree(c.disk(keeper), c.root / "old-disk")


def disk(c: Cluster) -> None:
    with c.crashed([keeper := bad_keeper(c)]):
        spoil_disk(c, keeper)


def disk_damage(c: Cluster) -> None:
    """One keeper loses a file of the ledger, which it must fetch again, and has a byte of another changed."""
    keeper = bad_keeper(c)
    with c.paused([keeper]):
        files = [path for folder in FOLDERS for path in (c.disk(keeper) / folder).glob("[!.]*")]
        files = [path for path in files if path.stat().st_size and time.time() - path.stat().st_mtime > 1]
        if len(files) < 2:
            return
        gone, spoilt = c.random.sample(files, 2)
        gone.unlink()
        spoilt.write_bytes(bytes([(content := spoilt.read_bytes())[0] ^ 1]) + content[1:])
    c.record("damaged", keeper=keeper.name)
    copies = [c.disk(other) / gone.parent.name / gone.name for other in c.keepers if other is not keeper]
    repaired = until(lambda: gone.exists() or not all(copy.exists() for copy in copies), 75, 0.2)
    c.expect("L8", repaired, f"{gone.parent.name}/{gone.name} was not fetched again within 75 s")


def whole_again(c: Cluster) -> None:
    """Gives a harmed keeper time to be refilled. Sometimes another then dies, which must cost nothing."""
    if c.advances(60, by=3) and c.commits(2) and len(c.keepers) == 3 and c.random.random() < 0.5:
        time.sleep(10)
        with c.crashed(two_sound_keepers(c)[:1]):
            must_go_on(c, "the death of a keeper, after another's disk had been harmed", [], 30)


def late_keeper(c: Cluster) -> None:
    """Everything crashes, and one keeper starts long after the rest."""
    with c.down([c.random.choice(c.keepers)]):
        with c.crashed(c.roles):
            pass
        time.sleep(c.random.choice(LATE_S))


def disk_and_late_keeper(c: Cluster) -> None:
    """One keeper lags, one has an old or empty disk, and the only one that knows all starts late."""
    (laggard, late), lateness = two_sound_keepers(c), contextlib.ExitStack()
    with c.crashed([laggard]):
        c.commits(1)
        copy_disk(c)
        c.commits(2)
        lateness.enter_context(c.down([late]))
        with c.crashed(c.roles):
            spoil_disk(c, bad_keeper(c))
    with lateness:
        time.sleep(c.random.choice(LATE_S))
    whole_again(c)


def disk_gone_for_good(c: Cluster) -> None:
    """Everything crashes, one keeper never returns, and the others come back on copies of their disks.

    The operator does as `headrace go-on` is documented: reads `status`, gives the word, and later replaces
    the keeper with an empty one.
    """
    gone = bad_keeper(c)
    with c.down([gone]):
        with c.crashed(c.roles):
            for keeper in c.keepers:
                c.disk(keeper).rename(aside := c.directory(keeper.node) / "aside")
                if keeper is not gone:
                    shutil.copytree(aside, c.disk(keeper))
                shutil.rmtree(aside)
            c.record("disk", keeper=gone.name, how="gone for good")
            began = now()
        says = until(lambda: c.seen.status.get("asked", 0) > began and c.seen.status.get("waiting"), 40)
        c.expect("R1", says, f"status does not say that the keepers wait for {gone.name}: {c.seen.status}")
        until(lambda: all(keeper.process for keeper in c.keepers if keeper is not gone), 5)
        time.sleep(5)
        done = c.command("go-on", c.run, "--without", gone.name[-1])
        c.expect("R1", not done.returncode, f"headrace go-on failed: {done.stdout}")
        c.demand("R1", c.advances(60, by=3), "nothing was trained for 60 s after headrace go-on")
    whole_again(c)


def spoil_note(c: Cluster, keeper: Role) -> None:
    """One of the small files beside the ledger gets another digit, or is cut short, or goes."""
    notes = sorted(c.disk(keeper).glob("*.json"))
    path = c.random.choice(notes + [note for note in notes if note.name == "head.json"] * 3)
    how = c.random.choice(["digit", "digit", "digit", "cut", "empty", "gone"])
    if how == "digit":
        content = bytearray(path.read_bytes())
        if digits := [at for at, byte in enumerate(content) if chr(byte).isdigit()]:
            content[c.random.choice(digits)] ^= 1
            path.write_bytes(content)
    elif how == "gone":
        path.unlink()
    else:
        os.truncate(path, path.stat().st_size // 2 * (how == "cut"))
    c.record("disk", keeper=keeper.name, how=f"{path.name}: {how}")


def spoil_etcd(c: Cluster, keeper: Role) -> None:
    """A bit flips in etcd's database or log, or a sector of the log's end is lost, or a file goes."""
    how = c.random.choice(["database", "database", "log", "torn", "gone"])
    pattern = c.random.choice(["db", "*.wal"]) if how == "gone" else "db" if how == "database" else "*.wal"
    if not (paths := sorted(c.disk(keeper).rglob(pattern))):
        return
    content = bytearray(paths[-1].read_bytes())
    end = len(content.rstrip(b"\0"))
    if how == "gone":
        paths[-1].unlink()
    else:
        if how == "torn":
            at = max(0, end // 512 - 2) * 512
            content[at : at + 512] = bytes(512)
        elif how == "log":
            content[c.random.randrange(end)] ^= 1
        else:  # in every revision of the commit pointer, just after the checkpoint's number
            at = -1
            while (at := content.find(b"checkpoint", at + 1, end - 20)) >= 0:
                content[at + 18] ^= 1
        paths[-1].write_bytes(content)
    c.record("disk", keeper=keeper.name, how=f"etcd: {how}")


def clone_disk(c: Cluster, keeper: Role) -> None:
    """Another keeper's directory is copied in, as the messages advise."""
    source = two_sound_keepers(c)[0]
    shutil.rmtree(c.disk(keeper))
    with c.paused([source]):
        time.sleep(0.1)
        shutil.copytree(c.disk(source), c.disk(keeper))
    c.record("disk", keeper=keeper.name, how="cloned")


def while_down(c: Cluster, spoil: Callable[[Cluster, Role], None]) -> None:
    with c.crashed(c.random.choice([c.roles, c.keepers, [bad_keeper(c)]])):
        spoil(c, bad_keeper(c))
    whole_again(c)


def damaged_note(c: Cluster) -> None:
    until(lambda: any(c.disk(bad_keeper(c)).glob("*.json")), 30)  # it may just have been given an empty disk
    while_down(c, spoil_note)


def damaged_etcd_disk(c: Cluster) -> None:
    while_down(c, spoil_etcd)


def cloned_disk(c: Cluster) -> None:
    while_down(c, clone_disk)


def unwritable(c: Cluster) -> None:
    """For a while, one keeper can store no segment, no checkpoint, or neither."""
    names = c.random.choice([["segment"], ["checkpoint"], FOLDERS])
    folders = [folder for name in names if (folder := c.disk(bad_keeper(c)) / name).is_dir()]
    c.note_blow("cut", nodes=[bad_keeper(c).node], how="unwritable")
    for folder in folders:
        sh("mount", "--bind", "-o", "ro", folder, folder)
    time.sleep(c.random.choice([3, 12]))
    for folder in folders:
        sh("umount", "--lazy", folder)
    c.note_blow("mended", nodes=[bad_keeper(c).node])


def majority_away(c: Cluster) -> None:
    """Most keepers start on empty directories, as if a mount had failed. Nothing may be trained."""
    away = {
        keeper: c.disk(keeper).with_name(f"away-{keeper.node}") for keeper in choose(c, "keeper majority")
    }
    with c.down([keeper for keeper in c.keepers if keeper not in away]):
        with c.crashed(c.roles):
            began = now()
            for keeper, aside in away.items():
                c.disk(keeper).mkdir(mode=0o700, exist_ok=True)  # it may just have been emptied
                c.disk(keeper).rename(aside)
        time.sleep(20)
        with c.crashed(c.roles):
            c.record("may refuse", began=began)
            held = [e for e in c.seen.latest.values() if e["e"] in ("version", "outcome") and e["t"] > began]
            for keeper, aside in away.items():
                shutil.rmtree(c.disk(keeper), ignore_errors=True)
                aside.rename(c.disk(keeper))
    c.demand("C6", not held, f"with most keepers empty and the rest late, trainers had {held}")


def checkpoint_put_back(c: Cluster) -> None:
    """Every copy of the checkpoint goes, and a good one is then copied back slowly."""
    with c.down(c.trainers):
        with c.crashed(c.roles):
            paths = [path for keeper in c.keepers for path in (c.disk(keeper) / "checkpoint").iterdir()]
            saved = {path.name: path.read_bytes() for path in paths if not path.suffix}
            for path in paths:
                path.unlink()
        until(lambda: all(keeper.process for keeper in c.keepers), 5)
        time.sleep(5)
        folder = c.disk(c.random.choice(c.keepers)) / "checkpoint"
        for name, content in saved.items():
            with open(folder / name, "wb", buffering=0) as file:
                file.write(content[: len(content) // 2])
                time.sleep(c.random.choice([0, 2]))
                file.write(content[len(content) // 2 :])
        time.sleep(3)
    c.demand(
        "C9", c.advances(60, by=3), f"the checkpoints {sorted(saved)} were put back, and nothing was trained"
    )


def export_from_stale_disk(c: Cluster) -> None:
    """Somebody exports beside a keeper that missed the last commits, while everything is down."""
    keeper, place = bad_keeper(c), c.root / "stale"
    with c.crashed([keeper]):
        c.commits(3)
        with c.crashed(c.roles):
            place.mkdir(mode=0o700)
            for name in ("run.toml", "secret"):
                shutil.copy2(c.run / name, place)
            (place / keeper.name).symlink_to(c.disk(keeper))
            stale = not any(
                int(path.name[:10]) >= c.seen.committed for path in place.glob("*/checkpoint/[0-9]*")
            )
            refused = c.command("export", place, "-o", place / "model.pt").returncode
            c.expect(
                "C7",
                refused or not stale,
                f"export beside {keeper.name} alone worked, without the last commit",
            )
            shutil.rmtree(place)


def read_while_paused(c: Cluster) -> None:
    with c.paused(c.keepers):
        c.read_claims(f"paused-{now():.0f}")
