"""Each public name of a framework is overridden here, or has been ruled right for many trainers as it is.

A release that adds a name fails this. Read what that does with several processes, then override or list it.
"""

import accelerate
import pytest
from lightning.pytorch.strategies import SingleDeviceStrategy

import headrace

ACCELERATE = {
    "this process's own device, precision or objects": """
        autocast clear device end_training fp8_backend free_memory get_state_dict logging_dir mixed_precision
        non_blocking optimizer_step_was_skipped profile project_dir register_load_state_pre_hook
        register_save_state_pre_hook save_iteration unscale_gradients unwrap_model verify_device_map
    """,
    "what they add is looked at as the loop begins": "prepare_model register_for_checkpointing",
    "every step is shared, since accumulation is refused": """
        accumulate gradient_accumulation_steps no_sync sync_gradients trigger_sync_in_backward
    """,
    "each trainer runs the whole of a DataLoader": """
        dispatch_batches even_batches join_uneven_inputs prepare_data_loader split_batches
        use_seedable_sampler use_stateful_dataloader
    """,
    "they say truly that there is no process group, and that the model is whole": """
        context_parallel_rank data_parallel_rank data_parallel_shard_rank deepspeed_plugin
        deepspeed_ulysses_dl_adapter distributed_type is_composable_parallelism_enabled is_fsdp2
        maybe_context_parallel multi_device parallelism_config pipeline_parallel_rank tensor_parallel_rank
        torch_device_mesh use_distributed
    """,
}
LIGHTNING = {
    "this process's own device, precision or objects": """
        accelerator checkpoint_io connect launcher lightning_module model model_sharded_context
        model_to_device optimizers precision_plugin register_strategies setup setup_optimizers
        setup_precision_plugin tensor_init_context
    """,
    "each trainer holds a whole version": """
        lightning_module_state_dict lightning_restore_optimizer load_model_state_dict
        load_optimizer_state_dict optimizer_state restore_checkpoint_after_setup
    """,
    "on this trainer's own batch": "backward handles_gradient_accumulation post_backward post_training_step",
    "each trainer runs the whole of these": "predict_step test_step validation_step",
    "they do nothing": """
        on_predict_end on_predict_start on_test_end on_test_start on_train_batch_start on_train_end
        on_train_start on_validation_end on_validation_start
    """,
}


@pytest.mark.parametrize(
    ("theirs", "ours", "rulings"),
    [
        (accelerate.Accelerator, headrace.Accelerator, ACCELERATE),
        (SingleDeviceStrategy, headrace.LightningStrategy, LIGHTNING),
    ],
)
def test_every_public_name_has_been_ruled_on(theirs, ours, rulings):
    overridden = {name for kind in ours.__mro__ if kind not in theirs.__mro__ for name in vars(kind)}
    inherited = {name for name in dir(theirs) if not name.startswith("_")} - overridden
    assert inherited == set(" ".join(rulings.values()).split())
