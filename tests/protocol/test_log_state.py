from headrace.core.layout import Layout, Member
from headrace.core.stored.records import Contribution, Decision, EventBatch, Joined, Lost, PartialSum, Version
from headrace.protocol.log.log_state import FIGURES_KEY, FinalAttendance, LogState


def version(number, stager, trainer):
    partial = PartialSum(100 + number, stager, 1, [Contribution(trainer, number, 8, 0.5)], 4, 64, b"")
    return Version(Decision(number), [partial], 0.0)


def busy_log_state():
    log_state = LogState(layout=Layout(3, ((Member(7, "a", "x:1", "x:2"), Member(5, "b", "y:1", "y:2")),)))
    for entry in (
        *(Joined(7, "stager", "a"), Joined(5, "stager", "b"), Joined(9, "feeder", "c")),
        EventBatch(9, 1, b"", {"offered": 12, "holding": 3}, [0, 1], [1], False),
        *(version(1, 7, trainer=30), version(2, 5, trainer=20), Lost(9)),
    ):
        log_state.enter(entry)
    return log_state


def test_a_new_keeper_reads_the_same_log_state_with_the_oldest_trainer_first():
    log_state = busy_log_state()
    read = LogState.unpack(log_state.pack())
    assert read == log_state
    assert list(read.last_applied) == [30, 20]


def test_batches_and_versions_change_only_the_figures():
    log_state = busy_log_state()
    before = log_state.pack()
    log_state.enter(EventBatch(7, 1, b"", {"holding": 4}, [], [], False))
    log_state.enter(version(3, 7, trainer=30))
    assert [key for key, value in log_state.pack().items() if value != before[key]] == [FIGURES_KEY]


def test_the_attendance_has_each_ranks_latest_life_and_each_names_latest_gradient():
    log_state = busy_log_state()
    log_state.enter(
        EventBatch(9, 2, b"", {}, [1, 2], [], False, failed_ranks=(0,), trainers=((30, "t"), (40, "idle")))
    )
    log_state.enter(Version(Decision(3), version(3, 7, trainer=30).partials, 5.0))
    log_state = LogState.unpack(log_state.pack())
    final = FinalAttendance.unpack(log_state.attendance.at_close(log_state.applied_at))
    assert list(final.unfinished_ranks(declared=4)) == [1, 2, 3]
    assert final.trained_at == {"t": 5.0}
