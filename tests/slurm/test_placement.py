import pytest

from headrace.core.errors import HeadraceError
from headrace.launch.slurm.allocation import gpus_on_every_node, has_notice, parse_duration
from headrace.launch.slurm.gone_nodes import gone_nodes
from headrace.launch.slurm.node import NodeSpec
from headrace.launch.slurm.placement import NodeRoles, place, trainers_last


def test_a_spare_takes_a_failed_nodes_place_and_keepers_stay_away_from_ranks_while_they_can():
    placement = place("abcde", trainer_nodes=2, spare_nodes=1).with_keepers(3, "abcde")
    assert [placement.simulation(living) for living in ("abcde", "acd", "ade")] == [
        ["a", "b"],
        ["a", "c"],
        ["a"],
    ]
    assert placement.keepers == ["d", "e", "c"]
    assert placement.has_most_keepers("cd") and not placement.has_most_keepers("abc")
    assert placement.with_keepers(3, "ab").keepers == ["b", "a", "b"]


def test_a_job_with_no_node_left_for_the_simulation_is_refused():
    with pytest.raises(HeadraceError, match="lower --trainer-nodes"):
        place("abc", trainer_nodes=2, spare_nodes=1)


def test_the_scripts_node_simulates_and_a_heterogeneous_job_says_by_size_which_component_trains():
    def trainers(components, script_node, count):
        return "".join(place(trainers_last(components, script_node, count), count, 0).trainers)

    assert (trainers(["abcd"], "a", 2), trainers(["abcd"], "d", 2)) == ("cd", "bc")
    assert (trainers(["ab", "cd"], "a", 2), trainers(["ab", "cde"], "a", 2)) == ("cd", "ab")
    for components in (["a", "b", "c"], ["a", "ab"], ["ab", "cd"]):
        with pytest.raises(HeadraceError, match="heterogeneous"):
            trainers(components, "a", 1)


def test_a_step_asks_for_as_many_gpus_as_each_of_its_own_jobs_nodes_has():
    nodes = {"7": ["gpu:4(IDX:0-3)", "gpu:a100:2(IDX:0,2),nic:1(IDX:0),gpu:v100:1(IDX:1)"], "71": [""]}
    details = "\n\n".join(
        f"JobId={job} JobName=a" + "".join(f"\n     Nodes=n CPU_IDs=0 Mem=0 GRES={gres}" for gres in its)
        for job, its in nodes.items()
    )
    assert [gpus_on_every_node(details, job) for job in ("7", "71", "8")] == [3, 0, 0]


def test_the_time_left_is_read_in_each_of_its_forms():
    assert [parse_duration(text) for text in ("4:05", "1:00:00", "2-00:00:01")] == [245, 3600, 172801]


def test_a_member_gets_part_of_a_node_or_whole_nodes_and_a_spare_only_for_one_that_failed():
    roles, living = place(list("bcdea"), 1, 1), list("abcde")
    assert roles.room_for(2, 5, living, {"b": 4}) == ["c"]
    assert roles.room_for(8, 4, living, {"c": 4}) == ["b", "d"]
    assert roles.room_for(8, 4, living, {"b": 4, "c": 4}) == []
    assert roles.room_for(8, 4, list("abce"), {"b": 4}) == ["c", "e"]


def test_a_preemption_ends_the_job_when_its_notice_does_unless_it_was_before_a_requeue():
    times = {"StartTime": "100", "EndTime": "220"}
    assert [has_notice(times | {"PreemptTime": at}) for at in ("N/A", "50", "200")] == [False, False, True]


def test_nodes_are_gone_if_slurm_gave_them_up_their_job_has_ended_or_the_keepers_have_moved():
    def spec(job, keeper, *nodes, suffix=""):
        return NodeSpec("run", (keeper,), None, NodeRoles([], [*nodes], []), [], 1, suffix, "", True, job)

    own = spec("1", "now:1", "a", "b")
    joined = [spec(job, "now:1", "d", suffix=f".{job}") for job in "23"]
    specs = [spec("1", "before:1", "a", "c"), own, *joined]
    assert gone_nodes(specs, own, living=["a"], queue={"1", "2"}) == {"b", "c", "d.3"}
    assert gone_nodes(specs, own, living=["a", "b"], queue=None) == {"c"}
