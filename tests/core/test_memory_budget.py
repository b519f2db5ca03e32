"""One setting covers a node: whatever it is divided into adds up to no more."""

import pytest
from hypothesis import example, given
from hypothesis import strategies as st

from headrace.core.settings.config import MB, Config, SimulationSettings, StagingSettings, TrainingSettings
from headrace.core.settings.memory_budget import (
    LARGE_BYTES,
    PROCESS_BYTES,
    Models,
    batch_room_bytes,
    divide_trainer_node,
    fits_followers,
    headroom,
    most_sample_bytes,
    ring_bytes,
    room_for,
)

GB = 1024 * MB


def total_bytes(budget, models):
    updates = budget.log_updates + models.trainers * budget.backlog_updates
    samples = budget.unseen_bytes + budget.reservoir_bytes + budget.held_out_bytes
    return PROCESS_BYTES + models.nbytes + updates * models.vector_bytes + samples


@given(
    st.integers(128, 100_000),
    st.sampled_from([0, 1, 500]),
    st.integers(10, 32).map(lambda bits: 1 << bits),
    st.integers(1, 8),
)
def test_the_parts_fit_the_setting_or_the_model_is_refused(memory_mb, unseen_mb, vector_bytes, trainers):
    staging = StagingSettings(unseen_mb=unseen_mb, memory_mb=memory_mb)
    config = Config(staging=staging, training=TrainingSettings(held_out_share=0.1))
    models = Models(vector_bytes, 3 * vector_bytes, trainers, stepping_ahead=1)
    budget = divide_trainer_node(config, 256 * GB, models)
    if budget.error:
        assert "raise staging.memory_mb" in budget.error
    else:
        assert 0.75 * memory_mb * MB < total_bytes(budget, models) <= memory_mb * MB


def test_the_default_is_half_a_node_which_only_a_large_model_exceeds():
    small, large = Models(4 * MB, 12 * MB, 1), Models(400 * MB, 1200 * MB, 1)
    assert 3 * GB < total_bytes(divide_trainer_node(Config(), 8 * GB, small), small) <= 4 * GB
    budget = divide_trainer_node(Config(), 8 * GB, large)
    assert not budget.error and 4 * GB < total_bytes(budget, large) <= 8.2 * GB
    assert "the node has 4,096 MB" in divide_trainer_node(Config(), 4 * GB, large).error


def test_sizes_that_are_set_stand_whatever_the_node_has():
    config = Config(
        simulation=SimulationSettings(ring_mb=4096),
        staging=StagingSettings(unseen_mb=8192, reservoir_mb=3, held_out_mb=2),
        training=TrainingSettings(update_log_mb=40),
    )
    budget = divide_trainer_node(config, GB, Models(4 * MB, 12 * MB, 1))
    assert budget == (8 * GB, 3 * MB, 2 * MB, 10, 16, "", 9)
    assert ring_bytes(config, GB, 8) == 4 * GB


@pytest.mark.parametrize("ranks", [1, 8, 128])
def test_rings_leave_room_for_the_feeder(ranks):
    assert 48 * GB < ranks * ring_bytes(Config(), 256 * GB, ranks) < 64 * GB - PROCESS_BYTES


@given(st.integers(128, 100_000), st.sampled_from([0, 20]), st.sampled_from([0, 20]), st.floats(0, 1))
def test_batches_that_have_room_fit_the_setting_too(memory_mb, unseen_mb, reservoir_mb, share):
    config = Config(
        staging=StagingSettings(unseen_mb=unseen_mb, reservoir_mb=reservoir_mb, memory_mb=memory_mb)
    )
    models = Models(1024, 3072, trainers=2)
    models = models._replace(batch_bytes=int(share * batch_room_bytes(config, 256 * GB, models)))
    budget = divide_trainer_node(config, 256 * GB, models)
    if not budget.error:
        assert total_bytes(budget._replace(held_out_bytes=0), models) + models.batch_bytes <= memory_mb * MB


@given(st.integers(128, 10_000), st.sampled_from([0, 20]), st.floats(0, 1), st.floats(0, 1))
def test_followers_fit_the_setting_and_cost_no_batch_and_no_trainer(memory_mb, unseen_mb, batches, followed):
    config = Config(staging=StagingSettings(unseen_mb=unseen_mb, memory_mb=memory_mb))
    alone = Models(1024, 3072, trainers=2)
    room = batch_room_bytes(config, 256 * GB, alone)
    alone = alone._replace(batch_bytes=int(batches * room))
    models = alone._replace(followed_bytes=int(followed * memory_mb * MB))
    budget = divide_trainer_node(config, 256 * GB, models)
    assert batch_room_bytes(config, 256 * GB, models) == room
    assert budget.error == divide_trainer_node(config, 256 * GB, alone).error
    assert fits_followers(Config(), GB, models)
    if fits_followers(config, 256 * GB, models) and not budget.error:
        taken = total_bytes(budget._replace(held_out_bytes=0), models) + models.batch_bytes
        assert taken + models.followed_bytes <= memory_mb * MB


@pytest.mark.parametrize("unseen_mb", [0, 90])
@pytest.mark.parametrize("data_bytes", [64, 4096, MB])
def test_a_full_buffers_blocks_fit_in_the_node_with_their_objects(data_bytes, unseen_mb):
    config = Config(
        staging=StagingSettings(memory_mb=200, unseen_mb=unseen_mb), training=TrainingSettings(replay_share=0)
    )
    size_bytes = divide_trainer_node(config, GB, Models()).unseen_bytes
    blocks, charged, times = 0, data_bytes + 1024, headroom(config, GB, Models()) if unseen_mb else 1
    while blocks * charged < room_for(size_bytes, times, blocks * charged, blocks):
        blocks += 1
    assert 80 * MB < blocks * (data_bytes + 2700) < 200 * MB - PROCESS_BYTES


@example(2949, 2, 4, 1.0)  # the held-out samples took room that the batches needed
@given(st.integers(160, 100_000), st.sampled_from([0, 2, 500]), st.integers(1, 8), st.floats(0.05, 1))
def test_a_sample_that_is_let_in_fits_in_every_buffer_and_batch(memory_mb, unseen_mb, trainers, share):
    staging = StagingSettings(unseen_mb=unseen_mb, memory_mb=memory_mb)
    config, models = (
        Config(staging=staging, training=TrainingSettings(held_out_share=0.1)),
        Models(MB, MB, trainers),
    )
    sample = int(share * most_sample_bytes(config, 256 * GB, models))
    models = models._replace(sample_bytes=sample, held_out_bytes=64 * sample)
    models = models._replace(batch_bytes=int(batch_room_bytes(config, 256 * GB, models)))
    budget = divide_trainer_node(config, 256 * GB, models)
    if sample > LARGE_BYTES and not budget.error:
        sizes = budget.unseen_bytes, budget.reservoir_bytes, budget.held_out_bytes
        beyond = sum(max(0, sample - size) for size in sizes) + 2 * sample + 5 * trainers * sample
        assert total_bytes(budget, models) + beyond <= memory_mb * MB


def test_only_a_setting_limits_a_samples_size_and_twelve_times_a_sample_is_enough():
    models = Models(MB, 3 * MB, 1)
    assert most_sample_bytes(Config(), GB, models) == float("inf")
    for sample_mb in 8, 64, 1000:
        config = Config(staging=StagingSettings(memory_mb=(12 * sample_mb + 100) * 16 / 13))
        assert sample_mb * MB <= most_sample_bytes(config, 256 * GB, models) < 2 * sample_mb * MB + 8 * MB
