"""Faults of the keepers' disks, and keepers that start late. DECK gives their odds.

Only one keeper's disk is ever harmed for good. What is taken from more than one is put back.
"""

import contextlib
import os
import shutil
import subprocess
import time

from cluster import HEADRACE, sh, until
from faults import copy_disk, must_go_on, spoil_disk

LATE_S = (4, 9, 20)


def bad_keeper(c):
    return c.keepers[c.mix["bad_disk"]]


def two_sound_keepers(c):
    return c.random.sample([keeper for keeper in c.keepers if keeper is not bad_keeper(c)], 2)


@contextlib.contextmanager
def crashed(c, roles):
    with c.down(roles):
        c.kill(roles)
        until(lambda: not any(role.process for role in roles), 5)
        yield


def whole_again(c):
    """Gives a harmed keeper time to be refilled. Sometimes another then dies, which must cost nothing."""
    if c.advances(60, by=3) and c.commits(2) and len(c.keepers) == 3 and c.random.random() < 0.5:
        time.sleep(10)
        with crashed(c, two_sound_keepers(c)[:1]):
            must_go_on(c, "the death of a keeper, after another's disk had been harmed", 30)


def late_keeper(c):
    """Everything crashes, and one keeper starts long after the rest."""
    with c.down([c.random.choice(c.keepers)]):
        with crashed(c, c.roles):
            pass
        time.sleep(c.random.choice(LATE_S))


def disk_and_late_keeper(c):
    """One keeper lags, one has an old or empty disk, and the only one that knows all starts late."""
    laggard, late = two_sound_keepers(c)
    with crashed(c, [laggard]):
        c.commits(1)
        copy_disk(c)
        c.commits(2)
        with c.lock:
            late.held += 1
        with crashed(c, c.roles):
            spoil_disk(c, bad_keeper(c))
    time.sleep(c.random.choice(LATE_S))
    with c.lock:
        late.held -= 1
    whole_again(c)


def disk_gone_for_good(c):
    """Everything crashes, one keeper never returns, and the others come back on copies of their disks.

    The operator does as `headrace go-on` is documented: reads `status`, gives the word, and later replaces
    the keeper with an empty one.
    """
    gone = bad_keeper(c)
    with c.down([gone]):
        with crashed(c, c.roles):
            for keeper in c.keepers:
                c.disk(keeper).rename(aside := c.root / "aside")
                shutil.copytree(aside, c.disk(keeper)) if keeper is not gone else None
                shutil.rmtree(aside)
            c.record("disk", keeper=gone.name, how="gone for good")
            began = time.time()
        if not until(lambda: c.status.get("asked", 0) > began and c.status.get("waiting"), 40):
            c.wrong("R1", f"status does not say that the keepers wait for {gone.name}: {c.status}")
        until(lambda: all(keeper.process for keeper in c.keepers if keeper is not gone), 5)
        time.sleep(5)
        word = [*HEADRACE, "go-on", c.run, "--without", gone.name[-1]]
        if (done := subprocess.run(word, capture_output=True, text=True)).returncode:
            c.wrong("R1", f"headrace go-on failed: {done.stdout + done.stderr}")
        if not c.advances(60, by=3):
            c.wrong("R1", f"nothing was trained for 60 s after headrace go-on; status: {c.status}")
            return False
    whole_again(c)


def flip(c, path, places):
    content = bytearray(path.read_bytes())
    if places := places(content):
        content[c.random.choice(places)] ^= 1
        path.write_bytes(content)


def spoil_note(c, keeper):
    """One of the small files beside the ledger gets another digit, or is cut short, or goes."""
    notes = sorted(c.disk(keeper).glob("*.json"))
    path = c.random.choice(notes + [note for note in notes if note.name == "head.json"] * 3)
    how = c.random.choice(["digit", "digit", "digit", "cut", "empty", "gone"])
    if how == "digit":
        flip(c, path, lambda text: [at for at, byte in enumerate(text) if chr(byte).isdigit()])
    elif how == "gone":
        path.unlink()
    else:
        os.truncate(path, path.stat().st_size // 2 * (how == "cut"))
    c.record("disk", keeper=keeper.name, how=f"{path.name}: {how}")


def spoil_etcd(c, keeper):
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


def clone_disk(c, keeper):
    """Another keeper's directory is copied in, as the messages advise."""
    source = two_sound_keepers(c)[0]
    shutil.rmtree(c.disk(keeper))
    with c.paused([source]):
        time.sleep(0.1)
        shutil.copytree(c.disk(source), c.disk(keeper))
    c.record("disk", keeper=keeper.name, how="cloned")


def while_down(c, spoil):
    with crashed(c, c.random.choice([c.roles, c.keepers, [bad_keeper(c)]])):
        spoil(c, bad_keeper(c))
    whole_again(c)


def damaged_note(c):
    until(lambda: any(c.disk(bad_keeper(c)).glob("*.json")), 30)  # it may just have been given an empty disk
    while_down(c, spoil_note)


def damaged_etcd_disk(c):
    while_down(c, spoil_etcd)


def cloned_disk(c):
    while_down(c, clone_disk)


def unwritable(c):
    """For a while, one keeper can store no segment, no checkpoint, or neither."""
    names = c.random.choice([["segment"], ["checkpoint"], ["segment", "archive", "checkpoint"]])
    folders = [folder for name in names if (folder := c.disk(bad_keeper(c)) / name).is_dir()]
    c.record("cut", nodes=[bad_keeper(c).node], how="unwritable")
    for folder in folders:
        sh("mount", "--bind", "-o", "ro", folder, folder)
    time.sleep(c.random.choice([3, 12]))
    for folder in folders:
        sh("umount", "--lazy", folder)
    c.record("mended", nodes=[bad_keeper(c).node])


def majority_away(c):
    """Most keepers start on empty directories, as if a mount had failed. Nothing may be trained."""
    away = c.random.sample(c.keepers, len(c.keepers) // 2 + 1)
    with c.down(rest := [keeper for keeper in c.keepers if keeper not in away]):
        with crashed(c, c.roles):
            committed, began = c.committed, time.time()
            for keeper in away:
                c.disk(keeper).rename(c.root / f"away-{keeper.name}")
        c.record("may refuse", began=began, seconds=40)
        time.sleep(20)
        with crashed(c, c.roles):
            held = [e["v"] for e in c.latest.values() if e["e"] == "version" and e["t"] > began]
            held += [e["holds"] for e in c.latest.values() if e["e"] == "outcome" and e["t"] > began]
            if held:
                c.wrong(
                    "C6",
                    f"trainers held {held} after commit {committed}, with {len(rest)} keepers late and the "
                    "others empty",
                )
            for keeper in away:
                shutil.rmtree(c.disk(keeper), ignore_errors=True)
                (c.root / f"away-{keeper.name}").rename(c.disk(keeper))
    return not held  # after that, the records make no sense


def checkpoint_put_back(c):
    """Every copy of the checkpoint goes, and a good one is then copied back slowly."""
    with c.down(c.trainers):
        with crashed(c, c.roles):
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
    if not c.advances(60, by=3):
        c.wrong("C9", f"the checkpoints {sorted(saved)} were put back, and nothing was trained")
        return False


def export_from_stale_disk(c):
    """Somebody exports beside a keeper that missed the last commits, while everything is down."""
    keeper, place = bad_keeper(c), c.root / "stale"
    with crashed(c, [keeper]):
        c.commits(3)
        with crashed(c, c.roles):
            place.mkdir(mode=0o700)
            for name in ("run.toml", "secret"):
                shutil.copy2(c.run / name, place)
            (place / keeper.name).symlink_to(c.disk(keeper))
            stale = not any(int(path.name[:10]) >= c.committed for path in place.glob("*/checkpoint/[0-9]*"))
            done = subprocess.run([*HEADRACE, "export", place, "-o", place / "model.pt"], capture_output=True)
            if stale and done.returncode == 0:
                c.wrong(
                    "C7",
                    f"export beside {keeper.name} alone exited with 0, though it lacks commit {c.committed}",
                )
            shutil.rmtree(place)


def read_while_paused(c):
    with c.paused(c.keepers):
        c.read_claims(f"paused-{time.time():.0f}")


DECK = {
    late_keeper: 1.5,
    disk_and_late_keeper: 1.5,
    disk_gone_for_good: 1,
    damaged_note: 2,
    damaged_etcd_disk: 2,
    cloned_disk: 0.5,
    unwritable: 1.5,
    majority_away: 0.5,
    checkpoint_put_back: 0.5,
    export_from_stale_disk: 0.3,
    read_while_paused: 0.5,
}
