"""Earlier checkpoints are kept within a bound, as safely as the latest, and no crash goes back to one."""

from functools import partial
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from headrace.core.messages import DiskRoom, DiskSpace
from headrace.core.settings.config import MB, TrainingSettings
from headrace.core.stored.checkpoints import best_first
from headrace.core.stored.records import (
    Commit,
    CommitPointer,
    Decision,
    Evaluated,
    FileRef,
    FirstWeights,
    MeanScore,
    Retraining,
)
from headrace.protocol.log.checkpoint_history import FULL_FOR_S, MOST_KEPT, CheckpointHistory
from headrace.storage.repair import SCRUB_S
from tests.protocol.script import KEEPERS, story


def new_history(**settings):
    return CheckpointHistory(CommitPointer(), 0, [], TrainingSettings(**settings))


def commit_of(version, time=0.0):
    return Commit(FileRef("checkpoint", version, version, MB), version, time)


@pytest.mark.parametrize("room_mb", [0, 1, 5, 1000])
@pytest.mark.parametrize("seed", range(3))
def test_the_best_and_the_latest_stay_within_the_bound_through_changes_of_leader(seed, room_mb):
    random, settings, losses = Random(seed), TrainingSettings(checkpoint_history_mb=room_mb), {}
    history = new_history(checkpoint_history_mb=room_mb)
    for version in range(20, 6000, 20):
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, losses.setdefault(version, random.random())))
        kept = [each.version for each in history.kept()]
        assert len(kept) == min(len(losses), room_mb + 1, MOST_KEPT) and kept[-1] == version
        assert min(losses, key=losses.get) in kept or not room_mb
        assert kept[-3:] == [*losses][-3:] or room_mb < 5
        if random.random() < 0.1:
            pointer = CommitPointer(commit=commit_of(version), history=history.kept())
            history = CheckpointHistory(CommitPointer.from_json(pointer.to_json()), 0, [], settings)


def test_going_back_past_any_moment_costs_at_most_a_few_times_its_age():
    history = new_history()
    for version in range(1, 5000):
        history.add(commit_of(version), 0)
        ages = [version, *(version - each.version for each in history.kept()[:-1])]
        assert all(older <= 4 * newer for older, newer in pairwise(ages))


def test_a_checkpoint_is_judged_by_the_next_evaluation_and_not_by_the_last():
    history = new_history(evaluate_every=10)
    for version in range(1, 60):
        history.note_version(Decision(version, loss=float(version)))
    for version, loss in (10, 1.0), (10, 3.0), (20, 0.5), (30, 6e7), (40, float("nan")), (60, 0.1):
        history.note_score(Evaluated(version, 8, loss))
    for version in 5, 25, 35, 45:
        history.add(commit_of(version), 0)
    kept = history.kept()
    assert [each.score and each.score.loss for each in kept] == [2.0, 6e7, None, None]
    assert [each.loss for each in kept] == [3.0, 20.5, 30.5, 40.5]
    assert best_first(kept)[0].version == 5


def files_of(run):
    return {each.commit.file for each in run.pointer.history}


def is_on_every_disk(run):
    return all(
        {file for file in disk.files if file.kind == "checkpoint" and disk.holds(file)} == files_of(run)
        for disk in run.site.platters
    )


def test_every_keeper_ends_up_with_just_those_that_are_listed_whatever_it_missed_or_lost():
    with story(checkpoint_every_s=0.3) as run:
        absent = next(name for name in KEEPERS if name != run.leader)
        run.kill(absent)
        run.until("some are thinned out", lambda: run.pointer.history[-1].number > MOST_KEPT + 2, 30)
        run.start(absent)
        run.until("it has caught up", lambda: is_on_every_disk(run), 20)
        for disk in run.standbys_disks:
            disk.files |= {each.commit.file: b"rot" for each in run.pointer.history[:-1]}
        run.close_and_audit()
        run.until("all have exited", lambda: all(run.site.posts[name].retired for name in KEEPERS), 30)
        assert is_on_every_disk(run) and len(files_of(run)) == MOST_KEPT


def test_a_keeper_that_could_read_none_for_a_moment_at_the_close_does_not_keep_the_others(monkeypatch):
    with story(homes=(0,), checkpoint_every_s=0.3) as run:
        run.until("many are kept", lambda: len(run.pointer.history) > 10, 30)
        post = run.site.posts[next(name for name in KEEPERS if name != run.leader)]
        files = post.program._blobs.checkpoints

        def fail_on_earlier_ones(file, done, keep=files.keep):
            if file == run.pointer.commit.file:
                return keep(file, done)
            post.process.after(0, lambda: done(False, False, False))

        with monkeypatch.context() as fault:
            fault.setattr(files, "keep", fail_on_earlier_ones)
            run.close_and_audit()
            run.wait(2)
        run.until("all have exited", lambda: all(run.site.posts[name].retired for name in KEEPERS), 6)


def test_a_keeper_whose_disk_was_full_fetches_all_that_it_missed_once_one_of_them_fits():
    with story(checkpoint_every_s=0.3) as run:
        disk = run.standbys_disks[0]
        disk.full += 1
        run.until("many are kept", lambda: len(run.pointer.history) > 10, 30)
        disk.full -= 1
        missed = files_of(run)
        # One at each turn of the scrubbing would take ten turns.
        run.until("it has them", lambda: all(map(disk.holds, missed & files_of(run))), 2 * SCRUB_S)


@pytest.mark.parametrize("small", [(0, 1, 2), (0,), (1,), (2,)])
def test_commits_go_on_and_every_copy_is_whole_on_disks_too_small_for_the_history(small, monkeypatch):
    monkeypatch.setattr("headrace.protocol.log.checkpoint_history.SPARE_BYTES", 0)  # the model is tiny
    with story(checkpoint_every_s=0.3) as run:
        run.until("one is trained", lambda: len(run.pointer.history) > 1)
        for index in small:
            run.site.platters[index].room = int(8.5 * run.pointer.commit.file.nbytes)
        run.until("many more are committed", lambda: run.pointer.history[-1].number > 2 * MOST_KEPT, 40)
        run.close_and_audit()
        run.until("all have exited", lambda: all(run.site.posts[name].retired for name in KEEPERS), 30)
        assert is_on_every_disk(run) and len(files_of(run)) >= 6


def test_a_disk_that_is_nearly_full_leaves_the_best_and_the_history_grows_again_afterwards():
    history = new_history()
    for version in range(100, 1100, 100):
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, abs(version - 300)))
    history.note_rooms({0: DiskRoom(DiskSpace(3 * MB, 0)), 1: DiskRoom(DiskSpace(MB, 10_000 * MB))}, 0)
    history.add(commit_of(1050), 0)
    assert len(history.kept()) == 10
    history.add(commit_of(1100, FULL_FOR_S), 0)
    assert [each.version for each in history.kept()] == [300, 1100]
    history.note_rooms({0: DiskRoom(DiskSpace(MB, 10_000 * MB))}, 0)
    history.add(commit_of(1200), 0)
    assert len(history.kept()) == 3


def test_no_restore_falls_back_to_one():
    with story(homes=(0,), checkpoint_every_s=1.0) as run:
        run.until("there are several", lambda: len(run.pointer.history) > 2)
        run.train(2)
        run.kill("trainer-0")
        for disk in run.site.platters:
            disk.files[run.pointer.commit.file] = b"rot"
        run.site.truth.damaged = list(run.site.platters)
        run.start("trainer-0")
        run.until("the trainer is turned away", lambda: run.errors, 30)
        assert "damaged or missing" in run.errors.pop() and not run.restores


def test_by_default_even_a_very_large_model_has_four_to_go_back_to():
    history = new_history()
    for version in range(1, 20):
        history.add(Commit(FileRef("checkpoint", version, version, 12_000 * MB + version), version, 0.0), 0)
    assert len(history.kept()) == 5


@pytest.mark.parametrize("best_by", ["skill", "-skill"])
def test_a_named_score_keeps_its_best_checkpoint_whether_it_comes_before_the_commit_or_after(best_by):
    random, skills = Random(best_by), {}
    history = new_history(checkpoint_history_mb=3, best_by=best_by)
    for version in range(50, 3000, 50):
        values = [random.random() for _ in range(3)]
        skills[version] = (values[0] + 3 * values[1]) / 4
        scores = [MeanScore(version + 2, values[0], 1), MeanScore(version + 2, values[1], 3)]
        scores += [
            MeanScore(version - 1, -5.0, 1),
            MeanScore(version + 3, values[2], 1),
        ]  # too early, and not the first
        events = [partial(history.note_named_score, "skill", score) for score in scores]
        events.append(partial(history.add, commit_of(version), 0))
        for event in random.sample(events, len(events)):
            event()
        history.note_score(Evaluated(version, 8, random.random()))
        pointer = CommitPointer.from_json(CommitPointer(history=history.kept()).to_json())
        best = best_first(pointer.history)[0]
        assert best.version == (max if "-" in best_by else min)(skills, key=skills.get)
        assert best.scores["skill"].value == pytest.approx(skills[best.version])


@pytest.mark.parametrize("best_by", ["", "skill"])
@pytest.mark.parametrize("when", ["before the restore", "after it", "to a new leader", "after two"])
def test_the_score_of_an_undone_version_picks_no_checkpoint(best_by, when):
    settings = TrainingSettings(evaluate_every=10, best_by=best_by)
    history = CheckpointHistory(CommitPointer(), 0, [], settings)

    def score(version, value):
        history.note_score(Evaluated(version, 8, value))
        history.note_named_score("skill", MeanScore(version, value, 1))

    history.add(commit_of(5), 0)
    score(5, 2.0)
    history.add(commit_of(20), 0)
    if when in ("before the restore", "to a new leader"):
        score(22, 1.0)
    if when == "to a new leader":
        history = CheckpointHistory(CommitPointer(history=history.kept()), 0, [], settings, (40, 20))
    else:
        history.note_version(Decision(40, restores=20))
    if when == "after two":
        history.add(commit_of(60), 0)
        history.note_version(Decision(70, restores=60))
    score(22, 1.0)
    assert [each.version for each in best_first(history.kept())] == [5]
    score(20 if when == "after two" else 49, 1.5)
    assert [each.version for each in best_first(history.kept())] == [20, 5]


def test_a_checkpoint_takes_no_score_of_the_weights_that_replaced_it_when_their_first_commit_is_thinned_out():
    history = new_history(checkpoint_history_mb=2, evaluate_every=20)
    history.add(commit_of(50), 0)
    retrained = {"first_weights": FirstWeights(digest=1), "retraining": Retraining(abandoned=(50,))}
    for version in range(51, 60):
        history.add(replace(commit_of(version), **retrained), 0)
        history.note_score(Evaluated(version, 8, 1 / version))
    history.note_named_score("skill", MeanScore(51, 1.0, 1))
    abandoned, after, _ = history.kept()
    assert abandoned.version == 50 and after.version > 51 and after.score
    assert abandoned.score is None and not abandoned.scores


def test_the_score_that_decides_is_kept_beside_any_number_of_others():
    history = new_history(best_by="-skill")
    history.add(commit_of(5), 0)
    for name in "skill", *map(str, range(40)):
        history.note_named_score(name, MeanScore(5, 1.0, 1))
    assert best_first(history.kept()) and len(history.kept()[0].scores) == 16


def test_a_misspelt_best_by_does_not_lose_the_checkpoint_with_the_best_loss():
    history = new_history(checkpoint_history_mb=3, best_by="skil")
    for version in range(50, 3000, 50):
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, abs(version - 400)))
    assert 400 in [each.version for each in history.kept()] and not best_first(history.kept())


def test_the_best_stays_while_it_seems_damaged():
    history = new_history(checkpoint_history_mb=2)
    for version in range(100, 2000, 100):
        history.add(commit_of(version), 0)
        history.note_score(Evaluated(version, 8, abs(version - 300)))
        history.note_rooms({0: DiskRoom(damaged=(300,) * (400 < version < 1900))}, 0)
    assert best_first(history.kept())[0].version == 300


def test_the_log_says_once_that_a_small_disk_costs_checkpoints():
    history = new_history()
    history.note_rooms({2: DiskRoom(DiskSpace(5 * MB, 128 * MB))}, 0)
    for version in range(1, 20):
        history.add(commit_of(version), 0)
    (notice,) = history.take_notices()
    assert "keeper 2 is short of room, so only 3 checkpoint(s) stay" in notice.text
