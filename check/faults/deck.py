"""Every fault, with its odds."""

import threading
import time
from collections.abc import Callable

from check.cluster.cluster import Cluster
from check.faults import (
    cards,
    disks,
    forgets,
    grey,
    network,
    night,
    processes,
    retrains,
    runs,
    samples,
    scripts,
    teams,
)
from check.records import now

Fault = Callable[[Cluster], None]
STORM_S = 12
IN_A_STORM: list[Fault] = [
    processes.kill, processes.terminate, processes.kill_two, processes.kill_etcd, processes.pause,
    processes.pause_many, processes.all_of_a_kind, processes.leave_and_join, processes.in_commit,
    processes.in_transfer, network.lossy, network.cut_node, network.cut_stagers, network.cut_some_paths,
    network.partition, scripts.own_doing,
]  # fmt: skip


def storm(c: Cluster) -> None:
    """Three threads draw faults at once, and none waits for a recovery."""

    def draw() -> None:
        while now() < end:
            fault = c.random.choice(IN_A_STORM)
            c.record("fault", name=fault.__name__)
            fault(c)
            time.sleep(c.random.uniform(0, 5))

    end, threads = now() + STORM_S, [threading.Thread(target=draw) for _ in range(3)]
    c.storming = True
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    c.storming = False


DECKS: dict[str, dict[Fault, float]] = {
    "processes": {
        processes.kill: 4,
        processes.kill_two: 3,
        processes.kill_for_long: 1,
        processes.kill_etcd: 1,
        processes.pause: 3,
        processes.pause_for_long: 2,
        processes.pause_many: 2,
        processes.everything: 1,
        processes.everything_and_disk: 1,
        processes.all_of_a_kind: 2,
        processes.no_trainers: 2,
        processes.leave_and_join: 2,
        processes.in_restore: 2,
        processes.in_transfer: 2,
        processes.in_commit: 2,
        processes.in_compaction: 2,
        processes.read_live: 1,
        processes.feeder_away: 0.5,
        processes.terminate: 2,
        processes.long_outage: 0.3,
    },
    "network": {
        network.cut_node: 2,
        network.cut_stagers: 2,
        network.cut_some_paths: 2,
        network.partition: 2,
        network.lossy: 1,
        network.cannot_be_called: 0.5,
    },
    "disks": {
        disks.disk: 1,
        disks.disk_damage: 0.5,
        disks.late_keeper: 1.5,
        disks.disk_and_late_keeper: 1.5,
        disks.disk_gone_for_good: 1,
        disks.damaged_note: 2,
        disks.damaged_etcd_disk: 2,
        disks.cloned_disk: 0.5,
        disks.unwritable: 1.5,
        disks.majority_away: 0.5,
        disks.checkpoint_put_back: 0.5,
        disks.export_from_stale_disk: 0.3,
        disks.read_while_paused: 0.5,
    },
    "scripts": {
        scripts.own_doing: 3,
        scripts.busy_and_newcomers: 3,
        scripts.paused_and_newcomers: 1,
        scripts.busy_beside_others: 1.5,
        scripts.slow_saves: 0.5,
        scripts.all_leave: 3,
        scripts.closed_in_backward: 1,
        scripts.wrong_step: 3,
        scripts.rewinds_in_outage: 0.5,
        scripts.twin_rank: 0.5,
        scripts.ring_runs_out: 0.3,
    },
    "grey": dict.fromkeys(grey.GREY, 0.7)
    | {grey.grey_and_blow: 3, grey.rack_switched_off: 1, grey.half_preempted: 1, grey.new_leader_at_peak: 1},
    "retrains": {retrains.retrain: 2},
    "runs": {
        runs.run_paused: 15,
        runs.run_killed: 15,
        runs.run_slow: 15,
        runs.run_cut_off: 10,
        runs.feeder_dies_while_a_run_lags: 20,
        runs.inside_an_attached_run: 30,
    },
    "teams": {
        teams.kill_teammate: 15,
        teams.pause_teammate: 10,
        teams.teammate_in_join: 6,
        teams.teammate_in_retrain: 6,
    },
    "aimed": {cards.aimed: 20},
    "storm": {storm: 3},
}
# These are drawn only if `--faults` names them. Otherwise a seed has one of them: see `mix.LONG_FAULTS`.
ON_REQUEST: dict[str, dict[Fault, float]] = {
    "samples": {samples.rank_blows_up: 1, samples.deadly_put: 1, samples.rolling_restart: 1}
    | {samples.ended_with_the_leader: 1},
    "night": {night.all_hang: 1, night.notice: 1, night.nodes_gone_for_good: 1, night.keeper_replaced: 1}
    | {night.all_run_out_of_memory: 1, night.weights_overflow: 1},
    "forgetting": {forgets.forget: 2, forgets.forget_and_retrain: 1},
}
OWN_RANKS_ONLY = (
    scripts.rewinds_in_outage, scripts.ring_runs_out, scripts.twin_rank, samples.rank_blows_up,
    samples.deadly_put,
)  # fmt: skip


def fits(c: Cluster, fault: Fault) -> bool:
    """A lone keeper's disk is the only copy, and a framework, a team or a replay takes few orders."""
    if (c.mix["framework"] or c.mix["team"]) and fault in scripts.OWN_LOOP_ONLY:
        return False
    if c.mix["replay"] and fault in OWN_RANKS_ONLY:
        return False
    if fault is night.all_hang and (c.mix["framework"] or c.mix["team"] or c.mix["interrupts"]):
        return False
    if fault is night.weights_overflow:
        return bool(c.mix["overflows"]) and not (c.mix["team"] or c.mix["int8"])
    if fault is samples.deadly_put and c.mix["team"]:
        return False
    if fault in (night.keeper_replaced, samples.ended_with_the_leader):
        return len(c.keepers) > 1
    if fault in DECKS["runs"] or fault.__name__ == "detach_and_attach":
        return bool(c.mix["attached"])
    if fault in DECKS["teams"]:
        return bool(c.mix["team"])
    return len(c.keepers) > 1 or "disk" not in fault.__name__
