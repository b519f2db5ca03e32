import pytest

from headrace.core.errors import HeadraceError
from headrace.launch.slurm.allocation import count_trainer_nodes, parse_duration, place


def test_a_job_goes_on_until_it_lacks_keepers_trainers_or_room_for_the_simulation():
    placement = place("abcdefg", keepers=3, trainer_nodes=4, spare_nodes=1)
    assert placement.simulation("abcdefg") == ["e", "f"]
    assert (placement.shortage("bcfg"), placement.simulation("bcfg")) == ("", ["f", "g"])
    assert "keepers" in placement.shortage("adefg")
    assert "spare" in placement.shortage("abcde")
    assert "trainer" in place("abcd", keepers=3, trainer_nodes=1, spare_nodes=1).shortage("bcd")


def test_a_job_with_no_node_left_for_the_simulation_is_refused():
    with pytest.raises(HeadraceError, match="lower --trainer-nodes"):
        place("abc", keepers=3, trainer_nodes=2, spare_nodes=1)


def test_a_heterogeneous_job_has_one_component_to_train_and_one_to_simulate():
    assert (count_trainer_nodes(["abcde"], 1), count_trainer_nodes(["ab", "cde"], 1)) == (1, 2)
    for components in (["a", "b", "c"], ["a", "ab"]):
        with pytest.raises(HeadraceError, match="heterogeneous"):
            count_trainer_nodes(components, 1)


def test_the_time_left_is_read_in_each_of_its_forms():
    assert [parse_duration(text) for text in ("4:05", "1:00:00", "2-00:00:01")] == [245, 3600, 172801]


def test_a_member_gets_part_of_a_node_or_whole_nodes_and_a_spare_only_for_one_that_failed():
    roles, living = place(list("abcde"), 1, 1, 1), list("abcde")
    assert roles.room_for(2, 5, living, {"b": 4}) == ["c"]
    assert roles.room_for(8, 4, living, {"c": 4}) == ["b", "d"]
    assert roles.room_for(8, 4, living, {"b": 4, "c": 4}) == []
    assert roles.room_for(8, 4, list("abce"), {"b": 4}) == ["c", "e"]
