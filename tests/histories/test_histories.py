"""A quick part of the random histories, and some that are written out."""

import shutil
from dataclasses import replace
from random import Random
from types import SimpleNamespace

import pytest

from headrace.client import prune
from headrace.core.columns import with_meaning
from headrace.core.settings.run import Run
from headrace.core.stored.meanings import meaning_of
from headrace.core.stored.records import EventBatch, Reason
from headrace.launch.rundir import create_run
from tests.histories.in_process import SCHEMA, Job, read_record
from tests.histories.model import ROWS, change, play


@pytest.mark.parametrize("seed", range(60))
def test_a_random_history_loses_no_save_and_serves_nothing_wrongly(seed, tmp_path):
    play(seed, tmp_path, Job, 8)


@pytest.fixture
def launch(tmp_path):
    (tmp_path / "run").mkdir(0o700)
    create_run(tmp_path / "run", {})
    random = Random(0)
    return lambda nodes=1, name="run": Job(tmp_path / name, nodes, random)


def train(job, steps, schema=SCHEMA):
    """Returns the steps that were served."""
    with job:
        job.train(steps, schema)
        job.drain()
    return {step for _, batch in job.batches for (step, _), _ in batch}


def saved_steps(directory):
    return {step for step, _ in Job.saved(directory)}


def test_a_file_that_was_out_of_sight_is_kept_until_a_save_has_drawn_from_it(launch, tmp_path):
    train(launch(2), range(8))
    hidden, other = tmp_path.rglob("*.samples")
    hidden.rename(tmp_path / "aside")
    job = launch()
    (tmp_path / "aside").rename(hidden)
    train(job, [8])
    assert hidden.exists() and not other.exists()
    train(launch(), [9])
    assert not hidden.exists() and saved_steps(tmp_path / "run") == set(range(10))


def test_what_one_job_loaded_of_a_save_weighs_no_more_than_the_rest_in_later_jobs(launch, tmp_path):
    train(launch(), range(100))
    (file,) = tmp_path.rglob("*.samples")
    whole = file.read_bytes()
    file.write_bytes(whole[: len(whole) // 10])
    train(launch(), [100])
    file.write_bytes(whole)
    for step in 101, 102:  # the first loads both saves, and replaces them
        job = launch()
        worths = [b.worth for b in job.nodes[0].buffer.reservoir.walk() if b.span.put.step < 100]
        assert len(worths) >= 100 and max(worths) == pytest.approx(min(worths))
        train(job, [step])


def test_a_job_that_kept_a_quarter_is_replayed_by_what_it_was_offered(launch):
    with launch() as job:
        job.train(range(20), chance=0.25)
        job.drain()
    (job := launch()).train(range(20, 40))
    draws = [draw for _ in range(300) for draw in job.nodes[0].buffer.draw(8, fill=True)]
    assert sum(len(draw.span) for draw in draws if draw.span.put.step < 20) / 2400 == pytest.approx(
        0.8, abs=0.03
    )
    assert {round(draw.chance * draw.replay_weight, 6) for draw in draws} == {1}


ONE, FIVE = (with_meaning(SCHEMA, target_after=after) for after in (1, 5))


def test_a_horizon_that_comes_back_has_its_saved_samples_again(launch, tmp_path):
    train(launch(), range(4), ONE)
    train(launch(), range(4, 8), FIVE)
    assert train(launch(), range(8, 28), ONE).isdisjoint(range(4, 8))
    assert saved_steps(tmp_path / "run") == set(range(28))


def test_members_with_horizons_of_their_own_keep_their_pasts(launch, tmp_path):
    for first in 0, 2:
        with launch() as job:
            job.train([first], ONE)
            job.train([first + 1], FIVE)
            assert job.nodes[0].buffer.seen == (first + 2) * ROWS
            job.drain()
    assert len(list(tmp_path.rglob("*.samples"))) == 1 and saved_steps(tmp_path / "run") == set(range(4))


@pytest.mark.parametrize(("schema", "first"), [(ONE, 0), (FIVE, 4)])
def test_a_new_model_gets_no_saved_pair_before_a_fresh_one_has_shown_its_horizon(launch, schema, first):
    train(launch(), range(4), ONE)
    (job := launch()).retrain(None)
    job.round()
    assert min(train(job, range(4, 8), schema)) == first


def test_an_era_loses_the_weight_of_what_is_left_out(launch):
    with launch() as job:
        job.train(range(9), ONE)
        job.train([9], FIVE)
        job.drain()
    for step in 10, 11:
        train(job := launch(), [step], FIVE)
        assert job.nodes[0].buffer.reservoir.weight(0) == ROWS


def test_saved_samples_of_format_6_take_the_fresh_ones_meaning(launch, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr("headrace.stager.samples.replay_weights.Loads.at", lambda *_: 0.0)
        train(launch(), range(4))
    job = launch()
    assert min(train(job, range(4, 24), FIVE)) == 0
    reservoir = job.nodes[0].buffer.reservoir
    assert {block.shape for block in reservoir.walk()} == {("k", FIVE)} and not reservoir.reshaped_kinds


def test_a_copy_in_the_originals_place_leaves_its_files(launch, tmp_path):
    change(SimpleNamespace(directory=tmp_path / "run"), carry_over_dir="../scratch")
    train(launch(), [0])
    shutil.copytree(shutil.move(tmp_path / "run", tmp_path / "moved"), tmp_path / "run")
    train(launch(), [1])
    assert saved_steps(tmp_path / "moved") == {0}


def test_nothing_outside_the_directory_goes_but_by_a_prune_that_spares_each_copy(
    launch, tmp_path, monkeypatch
):
    def record_of(run, folder):
        saves = read_record(run.directory)[0].past.saves
        return prune._SavesOnRecord(folder, saves, may_be_open=run.directory.name in open_runs)

    open_runs = set()
    monkeypatch.setattr(prune, "_record_of", record_of)
    change(SimpleNamespace(directory=tmp_path / "run"), carry_over_dir="../scratch")
    for step in 0, 1:
        train(launch(), [step])
    shutil.copytree(tmp_path / "run", tmp_path / "original")  # so the clone has every inode and name
    for step in 2, 3:
        train(launch(), [step])
    files = sorted(tmp_path.rglob("*.samples"), key=lambda path: path.name.split("-")[1])
    assert len(files) == 4 and saved_steps(tmp_path / "original") == {0, 1}
    clone, original = (Run.open(tmp_path / name) for name in ("run", "original"))
    assert set(prune.spare_files([clone])) == set(files[:3])
    assert set(prune.spare_files([clone, original])) == {files[0], files[2]}
    assert prune.spare_files([original]) == files[:1]
    open_runs.add("original")  # it may be writing any of the later ones
    assert prune.spare_files([clone, original]) == files[:1]


def test_a_run_that_has_moved_still_deletes_its_own_files(launch, tmp_path):
    train(launch(), [0])
    shutil.move(tmp_path / "run", tmp_path / "moved")
    train(launch(name="moved"), [1])
    assert len(list(tmp_path.rglob("*.samples"))) == 1 and saved_steps(tmp_path / "moved") == {0, 1}


@pytest.mark.parametrize("how", ["target_after", "halo"])
def test_saved_samples_that_only_look_like_the_new_ones_are_left_out_and_kept(launch, tmp_path, how):
    train(launch(), range(4), with_meaning(SCHEMA, **{how: 1}))
    (first,) = tmp_path.rglob("*.samples")
    for steps in range(4, 8), range(8, 12):
        assert min(train(job := launch(), steps, with_meaning(SCHEMA, **{how: 5}))) == 4
        assert how in job.nodes[0].view.event_buffer.troubles[0] and first.exists()


@pytest.mark.parametrize(("nodes", "is_killed"), [(2, False), (1, True)])
def test_saved_samples_that_a_retrain_undid_are_trained_on_again_and_are_never_fresh(
    launch, nodes, is_killed
):
    train(launch(), range(8))
    with launch(nodes) as job:
        job.retrain(None)
        while job.nodes[0].buffer.undone.samples:
            job.round()
        job.commit() if is_killed else job.drain()
    with launch() as last:
        last.drain()
    served = [each for _, batch in job.batches + last.batches for each in batch]
    assert len(dict(served)) == 8 * ROWS and not any(is_fresh for _, is_fresh in served)


def test_pairs_that_are_left_out_are_forgotten_though_another_kind_has_their_steps(launch):
    for steps, schema in (range(4), ONE), (range(4, 8), FIVE):
        with launch() as job:
            for step in steps:
                job.nodes[0].add(step, SCHEMA, 1.0, kind="probes")
            job.train(steps, schema)
            job.report()
            forgotten = job.state.past.figures()["forgotten"]
            job.drain()
    assert forgotten == {"replayed": {"samples": 4 * ROWS, "steps": [[0, 3]], "kinds": ["k"]}}


@pytest.mark.parametrize("how", ["refuses", "dies"])
def test_what_a_retrain_will_not_have_is_saved_and_comes_back_with_the_next(launch, tmp_path, how):
    with launch() as job:
        job.train(range(8))
        job.retrain(None)
        buffer = job.nodes[0].buffer
        for trainer in range(500):
            draws = [draw for draw in buffer.draw(8, fill=True) if draw.is_redone]
            if how == "refuses":
                buffer.discard(draws, Reason.NON_FINITE)
            else:
                buffer.give_back(draws)
                buffer.note_death([replace(draw, is_apart=True) for draw in draws], trainer)  # in trials
        assert not buffer.undone.samples
        job.retrain(None)
        assert buffer.seen == 8 * ROWS
        job.drain()
    assert len(Job.saved(tmp_path / "run")) == 8 * ROWS


@pytest.mark.parametrize("ending", ["stop", "retrain", "crash"])
@pytest.mark.parametrize("is_undone", [False, True])
@pytest.mark.parametrize("deaths", [2, 5])
def test_a_failing_script_costs_no_saved_sample(launch, tmp_path, deaths, is_undone, ending):
    train(launch(), range(8))
    with launch() as job:
        job.retrain(None if is_undone else 0.999)
        buffer = job.nodes[0].buffer
        if ending == "crash":  # what that rolls back is still not saved
            job.nodes[0].add(8, SCHEMA, 1.0)
            while buffer.ready:
                job.round()
        for trainer in range(deaths):
            buffer.give_back(draws := buffer.draw(9 * ROWS, fill=True))
            buffer.note_death(draws, trainer)
        {"stop": job.commit, "retrain": lambda: job.retrain(0.999), "crash": job.crash}[ending]()
        job.stop()
    assert len(Job.saved(tmp_path / "run")) == 8 * ROWS


@pytest.mark.parametrize("is_in_sight", [True, False])
def test_a_damaged_copy_does_not_cost_the_sound_one(launch, tmp_path, is_in_sight):
    train(launch(), range(8))
    (file,) = tmp_path.rglob("*.samples")
    (spare := tmp_path / "run" / "carry-over" / file.name).parent.mkdir(exist_ok=True)
    file.write_bytes((sound := file.read_bytes())[:1000])
    if is_in_sight:
        spare.write_bytes(sound)
    job = launch()
    spare.write_bytes(sound)
    train(job, [8])
    assert spare.exists() != is_in_sight
    train(launch(), [9])
    assert len(Job.saved(tmp_path / "run")) == 10 * ROWS and len(list(tmp_path.rglob("*.samples"))) == 1


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("schemas", "steps"), [([ONE], 4), ([FIVE], 0), ([FIVE, ONE], 4)])
def test_a_stager_with_no_fresh_pair_goes_by_what_was_put(launch, schemas, steps, restarts):
    train(launch(), range(4), ONE)
    with launch() as job:
        node = job.nodes[0]
        for schema in schemas:
            job.enter(
                EventBatch(node.view.me, 1, b"", {}, [], [], False, meanings=(meaning_of(("k", schema)),))
            )
            node.carry_over.tick(has_trainers=False)
            node.wait_for_disk()
    assert (launch() if restarts else job).nodes[0].buffer.seen == steps * ROWS


@pytest.mark.parametrize(("then", "are_back"), [(ONE, True), (FIVE, False), ("drain", True), ("stop", False)])
def test_saved_pairs_are_not_served_before_their_kind_is_put(launch, tmp_path, then, are_back):
    train(launch(), range(4), ONE)
    with launch() as job:
        node = job.nodes[0]
        for step in range(4, 12):
            node.view.clock = node.view.host.now = lambda now=10.0 * step: now
            node.add(step, SCHEMA, 1.0, kind="plain")
        job.train([])
        assert min(step for _, batch in job.batches for (step, _), _ in batch) == 4
        if then == "drain":
            node.carry_over.follow(job.state.past.for_stagers(1, 30, 30), last_samples=True)
            node.carry_over.tick(has_trainers=False)
            node.wait_for_disk()
        elif then != "stop":
            node.add(12, then, 1.0)
        assert node.buffer.reservoir.shapes.samples["k", ONE] == are_back * 4 * ROWS
        job.stop()
    assert saved_steps(tmp_path / "run") >= set(range(12))


@pytest.mark.parametrize(("horizon", "oldest"), [(5, 0), (1, 4)])
def test_saved_samples_of_format_8_take_the_present_coarsen(launch, horizon, oldest):
    """As in that format, these blocks have no attempt."""
    train(launch(), range(4), FIVE)
    coarse = with_meaning(SCHEMA, target_after=horizon, coarsen=2)
    assert min(train(job := launch(), range(4, 24), coarse)) == oldest
    assert {block.shape for block in job.nodes[0].buffer.reservoir.walk()} == {("k", coarse)}
