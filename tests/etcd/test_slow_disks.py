import json
import os
import time

from headrace.storage.etcd import settings
from tests.etcd.conftest import make_run


def slow_the_syncs(monkeypatch):
    monkeypatch.setattr(os, "fdatasync", lambda _: time.sleep(0.05))


def told(run):
    with settings.settings_file(run, 0, None, settings.write_credentials(run, 0), 0) as file:
        return json.loads(os.pread(file.fileno(), 1 << 16, 0))


def test_only_a_slow_disk_changes_the_settings(tmp_path, monkeypatch):
    run = make_run(tmp_path, 1)
    monkeypatch.setattr(os, "fdatasync", lambda _: None)
    assert told(run).items() >= settings.SETTINGS.items()
    slow_the_syncs(monkeypatch)
    assert told(run)["election-timeout"] >= 500


def test_on_a_slow_disk_the_database_is_seldom_written_and_a_crash_still_loses_no_swap(
    new_cluster, monkeypatch
):
    slow_the_syncs(monkeypatch)
    cluster = new_cluster(1)
    cluster.start(0)
    cluster.put(b"first")
    database, writes = settings.data_directory(cluster.run, 0) / "member/snap/db", set()
    for number in range(20):
        cluster.put(b"%d" % number)
        cluster.idle(0.1)
        writes.add(database.stat().st_mtime_ns)
    assert len(writes) <= 8  # by default, after every one
    cluster.put(b"last")
    cluster.kill(0)
    cluster.start(0)
    assert cluster.pointer() == b"last"
