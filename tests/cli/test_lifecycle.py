"""Stories of one launch, told to its pure machine."""

import math
from dataclasses import replace
from random import Random

import pytest

from headrace.core.messages import Stop
from headrace.core.settings.retraining import AWAITS_RETRAIN
from headrace.core.stored.records import Phase
from headrace.launch.lifecycle import HOPELESS, STOP_PATIENCE_S, LaunchStage, Lifecycle
from headrace.launch.lifecycle_events import (
    AskTimeLeft,
    CloseEarly,
    DismissTrainers,
    EndSimulations,
    LaunchRules,
    LaunchSeen,
    NoteFinished,
    NotePause,
    PassOnStop,
    Regroup,
    ReleaseStream,
    SimulationExit,
    SimulationStarted,
    StartSimulation,
    TellUser,
    TimeLeft,
    TrainingBegan,
)

COUNTS = {"keeper": 3, "stager": 1, "feeder": 1, "trainer": 2}
NO_TRAINERS = {"trainer-0": "see its log", "trainer-1": "see its log"}


def leader(phase="running", trainers=2, in_flight=0, error=None):
    groups = [["stager"]] if trainers else []
    return {
        "phase": phase,
        "trainers": trainers,
        "groups": groups,
        "samples": {"in_flight": in_flight},
        "error": error,
    }


class Story:
    """A launcher with room for so many simulations, and 300 s left when it asks."""

    def __init__(self, to_run=(None,), room=1, left_s=300.0, is_notice=False, **rules):
        self.life = Lifecycle(LaunchRules(counts=COUNTS, roles_start_s=20, **rules), to_run, 0.0)
        self.now, self.said, self._room, self._left = 0.0, [], room, TimeLeft(left_s, is_notice)
        self.seen = LaunchSeen(phase=Phase.RUNNING, status=leader(), is_ready=True)

    def look(self, *exits, after_s=0.5, **changes):
        self.now, self.seen = self.now + after_s, replace(self.seen, exits=exits, **changes)
        return self.tell(self.seen)

    def tell(self, event):
        done = []
        for effect in self.life.step(event, self.now):
            if isinstance(effect, TellUser):
                self.said.append(effect.text)
            elif isinstance(effect, AskTimeLeft):
                done += self.tell(self._left)
            elif not isinstance(effect, StartSimulation):
                done.append(effect)
            elif len(self.life.running) < self._room:
                done += [effect, *self.tell(SimulationStarted(effect.member))]
        return done


def failed(member=None):
    return SimulationExit(member, "it exited with 3")


def test_the_simulation_waits_for_the_roles_but_not_for_ever():
    story = Story()
    assert story.look(is_ready=False, after_s=19) == []
    assert story.look(after_s=1) == [StartSimulation(None, 0)]


def test_a_launcher_with_no_simulation_leaves_the_stream_alone():
    story = Story(to_run=None)
    assert story.look() == story.look(after_s=1000, has_trainers=False) == []


def test_a_stream_that_outlasts_its_ranks_is_ended_and_only_a_drain_with_no_trainer_gets_a_limit():
    story = Story()
    story.look()
    assert story.look(SimulationExit(None)) == [ReleaseStream()]
    assert story.look(status={}, after_s=60) == story.look(status=leader()) == []  # feeders get their time
    assert story.look(after_s=3) == [Stop(None)]
    assert story.look(status=leader("draining")) == story.look(after_s=3600) == []
    story.look(has_trainers=False)
    assert story.look(after_s=3) == [Stop(STOP_PATIENCE_S)]
    story.look(phase=Phase.CLOSED)
    assert (story.life.stage, story.life.gave_up) == (LaunchStage.OVER, "")


def test_a_job_restarts_a_simulation_so_often_and_does_not_count_lost_nodes():
    story = Story(restarts=1, is_job=True)
    story.look()
    assert story.look(failed()) == [StartSimulation(None, 1)] and not story.life.failures
    assert story.look(SimulationExit(None, "lost", lost_a_node=True)) == [StartSimulation(None, 2)]
    assert story.look(failed()) == [NotePause()] and story.life.gave_up == "it exited with 3"
    assert story.look() == [Stop(300, drain=False)]


def split_ensemble(room):
    return Story(to_run=[], room=room, is_job=True, keeps_run=False, awaits_training=True)


def test_members_in_a_job_of_their_own_wait_for_a_training_and_make_up_for_its_requeue():
    story = split_ensemble(room=1)
    assert story.look(is_ready=False) == story.tell(TrainingBegan([0, 1, 2])) == []
    assert story.look(is_ready=True) == [StartSimulation(0, 0)]
    assert story.look(failed(0)) == [StartSimulation(1, 0)]
    assert story.look(SimulationExit(1), is_ready=False) == [NoteFinished(1)]
    story.tell(TrainingBegan([0, 1, 2]))
    assert story.look(is_ready=True) == [StartSimulation(1, 1)]  # 0 was given up
    story.look(SimulationExit(1))
    story.look(SimulationExit(2), is_ready=False)
    assert story.life.stage is LaunchStage.SIMULATING  # its samples may have gone with that training
    story.look(is_ready=True)
    assert (story.life.stage, list(story.life.failures)) == (LaunchStage.OVER, [0])


def test_a_member_that_outlasts_every_training_job_is_run_again_only_once():
    story = split_ensemble(room=2)
    story.tell(TrainingBegan([0, 1]))
    story.look()
    for then in StartSimulation(0, 1), NoteFinished(0):
        story.tell(TrainingBegan([0, 1]))
        story.tell(TrainingBegan([0, 1]))
        assert story.look(SimulationExit(0)) == [then]
    story.tell(TrainingBegan([0, 1]))
    assert story.look() == []


def test_members_with_no_training_give_their_nodes_back_once_none_is_running():
    story = split_ensemble(room=1)
    story.tell(TrainingBegan([0, 1]))
    story.look()
    assert story.look(is_ready=False, after_s=100) == []
    assert story.look(SimulationExit(0)) == [NoteFinished(0), NotePause()] and not story.life.gave_up


def test_a_stop_ends_an_ensembles_own_job_with_its_running_members():
    story = split_ensemble(room=1)
    story.tell(TrainingBegan([0, 1]))
    story.look()
    assert story.look(is_ready=False, is_stop_asked=True, after_s=100) == []
    assert story.look(SimulationExit(0)) == [NoteFinished(0)]
    assert story.life.stage is LaunchStage.OVER and not story.life.closing

    queued = split_ensemble(room=1)
    queued.look(is_ready=False, is_stop_asked=True)
    assert queued.life.stage is LaunchStage.OVER and not queued.life.closing


def test_members_fill_the_room_and_one_that_ends_after_a_stop_has_not_finished():
    story = Story(to_run=range(5), room=2)
    assert story.look() == [StartSimulation(0, 0), StartSimulation(1, 0)]
    assert story.look(failed(0)) == [StartSimulation(2, 0)]
    assert story.look(SimulationExit(1)) == [NoteFinished(1), StartSimulation(3, 0)]
    assert story.look(SimulationExit(2), is_stop_asked=True, phase=Phase.DRAINING) == []
    assert story.look(SimulationExit(3)) == [ReleaseStream()] and list(story.life.failures) == [0]


@pytest.mark.parametrize("works_once", [False, True])
def test_only_a_program_that_never_works_ends_an_ensemble(works_once):
    story, member = Story(to_run=range(50)), 0
    story.look()
    while story.life.running:
        story.look(SimulationExit(0) if works_once and not member else failed(member))
        member += 1
    assert member == (50 if works_once else HOPELESS)


def test_a_run_that_awaits_a_retrain_is_neither_stopped_nor_given_up():
    story = Story()
    waiting = {
        "status": leader(error=f"Damaged.{AWAITS_RETRAIN}"),
        "failing": NO_TRAINERS,
        "has_trainers": False,
    }
    story.look()
    story.look(SimulationExit(None), **waiting)
    assert [story.look(after_s=10, **waiting) for _ in range(3)] == [[]] * 3 and not story.life.gave_up
    story.look(status=leader(error="Damaged."))
    assert story.life.gave_up == "Damaged."


@pytest.mark.parametrize("trouble", [{"failing": NO_TRAINERS}, {"status": leader(error="etcd fails.")}])
def test_at_a_dead_end_what_runs_is_left_to_finish_and_then_the_run_is_committed(trouble):
    story = Story(to_run=range(3), room=2, left_s=math.inf)
    story.look(has_trained=True)
    assert story.look(SimulationExit(0), **trouble) == [NoteFinished(0)]
    assert story.look(after_s=3600) == [] and sum("left to finish" in text for text in story.said) == 1
    story.look(SimulationExit(1))
    assert story.life.gave_up and story.look() == [Stop(STOP_PATIENCE_S, drain=False)]


@pytest.mark.parametrize("to_run", [(None,), None])
def test_trainers_that_keep_failing_are_given_up_only_when_the_supervisor_has_done_so(to_run):
    story = Story(to_run)
    story.look(has_trained=True)
    story.look(failing=NO_TRAINERS)
    story.look(*map(SimulationExit, to_run or ()), after_s=3600)
    assert not story.life.gave_up
    story.look(has_trainers=False)
    assert story.life.gave_up.startswith("Every trainer keeps failing")


@pytest.mark.parametrize("is_joined", [False, True])
def test_a_simulation_outlives_every_trainer_node_and_most_keepers(is_joined):
    story = Story(is_job=True)
    story.look()
    assert story.look(lacks_trainer_nodes=True, breakdown="No keepers.", status={}) == [Regroup()]
    assert story.look() == [] and story.look(after_s=10) == [Regroup()]
    assert story.look(breakdown="", status=leader(trainers=0)) == story.look(after_s=3600) == []
    assert sum("--join" in text for text in story.said) == 1
    effects = story.look(SimulationExit(None), status=leader(trainers=is_joined))
    assert effects == [ReleaseStream()] * is_joined and bool(story.life.gave_up) != is_joined
    story.look(status=leader("closing", trainers=0))
    assert bool(story.life.gave_up) != is_joined


def test_an_ensemble_with_no_trainer_node_lets_its_members_finish_and_then_pauses():
    story = Story(to_run=range(4), room=2, is_job=True)
    story.look()
    assert story.look(SimulationExit(0), lacks_trainer_nodes=True, status=leader(trainers=0)) == [
        NoteFinished(0)
    ]
    assert story.look(SimulationExit(1)) == [NoteFinished(1), NotePause()] and not story.life.gave_up


def test_a_job_that_only_trains_gives_a_failed_simulation_time_to_be_submitted_again():
    story = Story(to_run=None, is_job=True, successor_s=300)
    assert story.look(after_s=3600) == story.look(elsewhere=failed()) == story.look(after_s=299) == []
    assert story.look(elsewhere=None) == [] and not story.life.failures
    assert story.look(elsewhere=failed(), after_s=3600) == []
    assert story.look(after_s=300) == [ReleaseStream()] and story.life.failures


def test_a_stop_that_no_keeper_has_heard_ends_a_job_that_only_trains():
    story = Story(to_run=None, is_job=True)
    assert story.look(is_stop_asked=True) == [ReleaseStream()]
    assert story.look() + story.look(after_s=3) == [Stop(None)]


@pytest.mark.parametrize("patience_s", [300, math.inf])
def test_an_attached_run_waits_for_an_interrupted_simulation_and_not_for_one_that_failed(patience_s):
    story = Story(to_run=None, successor_s=patience_s)
    assert story.look(elsewhere=failed()) == story.look(after_s=299) == [] and len(story.said) == 1
    assert story.look(elsewhere=failed()._replace(is_for_good=True)) == [ReleaseStream()]


@pytest.mark.parametrize(
    "news",
    [
        {"status": leader()},
        {"status": leader(trainers=0, in_flight=1)},
        {"has_trainers": False},
        {"is_stop_asked": True},
        {"after_s": 600},
    ],
)
def test_a_resume_with_nothing_to_train_on_stays_open_for_its_first_trainer(news):
    story = Story(is_resumed=True)
    story.look(status=leader(trainers=0))
    assert story.look(SimulationExit(None)) == story.look(after_s=100) == story.look(after_s=100) == []
    assert story.look(**news) == [ReleaseStream()]


@pytest.mark.parametrize("is_stopped", [False, True])
def test_a_simulation_that_its_launcher_ends_is_cut_short_unless_that_was_asked_for(is_stopped):
    story = Story()
    story.look()
    story.tell(CloseEarly())
    story.look(phase=Phase.CLOSED, is_stop_asked=is_stopped)
    assert story.life.is_simulating() and story.life.is_simulating(is_all_ended=True) != is_stopped


def test_a_job_that_only_trains_pauses_for_lost_nodes():
    story = Story(to_run=None, is_job=True)
    assert story.look(breakdown="No keepers.") == [NotePause()] and not story.life.gave_up


@pytest.mark.parametrize("is_warned", [False, True])
def test_a_job_that_only_simulates_never_stops_the_run(is_warned):
    story = Story(is_job=True, keeps_run=False)
    story.look(status={}, phase=None)
    if is_warned:
        assert story.tell(CloseEarly()) + story.look() == [NotePause(), EndSimulations()]
    assert story.look(SimulationExit(None)) == [] and story.life.stage is LaunchStage.OVER


def test_a_launch_that_never_trained_gives_up_as_its_simulation_ends_and_waits_for_no_commit():
    story = Story(left_s=math.inf)
    story.look()
    assert story.look(failing=NO_TRAINERS) == story.look(after_s=3600) == [] and not story.life.gave_up
    assert sum("headrace retrain" in text for text in story.said) == 1
    story.look(SimulationExit(None))
    assert story.life.gave_up == "Every trainer keeps failing: see its log"
    assert story.look()[0].deadline_s == 0
    assert story.look(after_s=2) == [] and story.life.stage is LaunchStage.OVER


def test_no_stop_goes_to_the_addresses_of_keepers_that_keep_failing():
    story = Story()
    story.look(failing={"keeper-0": "port taken", "keeper-2": "port taken"})
    assert story.look() == [] and story.life.stage is LaunchStage.OVER


def test_a_time_limit_is_shared_out_so_that_nothing_slow_takes_the_commits_time():
    story = Story(is_job=True, warns=True, drain_s=100)
    story.look()
    assert story.tell(CloseEarly()) == [NotePause(), EndSimulations(only_warn=True)]
    assert story.look(after_s=119) == []
    assert story.look(after_s=1) == [EndSimulations()]
    assert story.look(after_s=9) == []
    assert story.look(after_s=1) == story.look(failed(), after_s=49) == [Stop(300, drain=True)]
    assert story.look(after_s=1) == story.look(after_s=59) == [Stop(300, drain=False)]
    assert story.look(after_s=1) == story.look(after_s=29) == [Stop(0, drain=False)]
    assert story.look(after_s=1) == [] and story.life.stage is LaunchStage.OVER
    assert not story.life.failures and not story.life.gave_up and story.life.cut_short is None


@pytest.mark.parametrize("in_flight, left", [(0, ""), (5, "the last samples were trained on")])
def test_a_time_limit_after_the_simulation_is_no_pause_and_says_what_it_cut_short(in_flight, left):
    story = Story(is_job=True, drain_s=30)
    story.look()
    story.look(SimulationExit(None))
    assert story.tell(CloseEarly()) == []
    assert story.look(status=leader("draining", in_flight=in_flight))[0].drain
    assert story.life.cut_short is None
    assert not story.look(after_s=30)[0].drain and story.life.cut_short == left


def test_the_notice_of_a_preemption_gives_the_ranks_their_share_of_it_with_no_warn():
    story = Story(is_job=True, left_s=60, is_notice=True)
    story.look()
    assert story.tell(CloseEarly()) == [NotePause(), EndSimulations(only_warn=True)]
    assert story.look(after_s=23) == [] and story.look(after_s=1) == [EndSimulations()]


@pytest.mark.parametrize("has_finished", [False, True])
def test_trainers_that_hold_the_close_up_are_interrupted_before_they_are_given_up(has_finished):
    story = Story(is_job=True, left_s=100)
    story.look()
    story.look(*[SimulationExit(None)] * has_finished)
    story.tell(CloseEarly())
    story.look(*[SimulationExit(None)] * (not has_finished))
    waiting = leader("draining") | {"waiting_for": "trainer 0"}
    assert story.look(after_s=59, status=waiting) == [Stop(100, drain=False)]
    assert story.look(after_s=1) == [DismissTrainers(), Stop(100, drain=False)]
    assert story.look(after_s=1) == [Stop(100, drain=False)]
    assert bool(story.life.cut_short) == has_finished  # what follows their loops has not been done


def test_a_stop_that_no_keeper_has_heard_is_passed_on_until_one_has():
    story = Story(is_job=True)
    story.look()
    assert story.look(is_stop_asked=True) == []
    assert story.look(after_s=3) == story.look(after_s=3) == [PassOnStop()]
    assert story.look(after_s=3, status=leader("draining")) == []


def test_a_signal_is_passed_to_the_programs_whose_exits_then_say_nothing():
    story = Story(to_run=range(3), room=2, left_s=math.inf)
    story.look()
    assert story.tell(CloseEarly(is_interrupt=True)) == [EndSimulations(only_warn=True), DismissTrainers()]
    assert story.tell(CloseEarly(is_interrupt=True)) == []
    assert story.look(SimulationExit(0), failed(1)) == [Stop(STOP_PATIENCE_S, drain=False)]
    assert not story.life.failures and story.life.is_simulating(is_all_ended=True)


def test_whatever_happens_nothing_starts_twice_or_too_late_and_every_closing_ends():
    for seed in range(1000):
        random = Random(seed)
        story = Story(range(6), room=2, restarts=1, is_job=seed % 2 == 1, warns=True, drain_s=30)
        running, has_ended = set(), False
        for _ in range(80):
            exits = [random.choice((failed(m), SimulationExit(m))) for m in running if random.random() < 0.3]
            running -= {each.member for each in exits}
            effects = story.tell(CloseEarly()) if random.random() < 0.02 else []
            effects += story.look(
                *exits,
                after_s=random.uniform(0, 10),
                status=random.choice((leader(), {})),
                failing=NO_TRAINERS if random.random() < 0.05 else {},
                has_trained=True,
                is_stop_asked=story.seen.is_stop_asked or random.random() < 0.01,
            )
            for effect in effects:
                if isinstance(effect, StartSimulation):
                    assert effect.member not in running and effect.restarts <= 1
                    assert not (has_ended or story.seen.failing or story.seen.is_stop_asked)
                    running.add(effect.member)
                assert not (isinstance(effect, ReleaseStream) and running)
                has_ended |= isinstance(effect, ReleaseStream | NotePause | Stop)
        if story.life.closing:
            story.look(after_s=300)
            story.look(after_s=10)
            assert story.life.stage is LaunchStage.OVER
