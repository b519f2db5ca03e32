import re
import urllib.request

from headrace.storage.etcd.client import AdminClient, NoAnswer
from headrace.storage.etcd.settings import KEPT_ENTRIES, SETTINGS, client_addresses, slow_disk_settings
from tests.system.rig import until


def metric(cluster, index, name):
    """Summed over its labels."""
    handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.context)
    url = f"{client_addresses(cluster.run)[index].url}/metrics"
    with urllib.request.build_opener(*handlers).open(url) as reply:
        return sum(map(float, re.findall(rf"^{name}\b\S* (\S+)$", reply.read().decode(), re.MULTILINE)))


def test_a_member_that_missed_more_entries_than_are_kept_is_sent_the_database(trio):
    before = trio.voters()
    trio.kill(2)
    left = [KEPT_ENTRIES + SETTINGS["snapshot-count"] + 100]

    def swap(revision):
        if revision is None:  # lost, as when the leader was the one killed
            trio.gateway.read("head", lambda found: swap(found and found[0]))
        elif left[0]:
            left[0] -= 1
            trio.gateway.swap(revision, {"head": b"%d" % left[0]}, [], swap)

    swap(None)
    trio.until(lambda: not left[0])
    trio.put(b"last")
    trio.start(2)
    assert trio.voters() == before
    assert metric(trio, 2, "etcd_network_snapshot_receive_success") >= 1
    trio.kill(0)
    assert trio.pointer() == b"last"


def test_old_revisions_are_dropped_but_not_by_etcds_own_compactor_which_can_crash_a_slow_start(new_cluster):
    (single := new_cluster(1)).start(0)
    assert (SETTINGS | slow_disk_settings(1.0))["auto-compaction-retention"] == "0"

    def is_dropped(revision):
        single.put(b"later")
        try:
            AdminClient(client_addresses(single.run)[0], single.context, 5)._call(
                "kv/range", key="AA==", revision=revision
            )
        except NoAnswer as error:
            return "compacted" in str(error)
        return False

    single.put(b"first")
    revision, _ = single.read()
    until(lambda: is_dropped(revision))
