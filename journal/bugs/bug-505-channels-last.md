# Bug 505: `channels_last` scrambled a fused step

**How it showed.** A model that was converted after making the Trainer was stepped with its gradients in another order. An export's moments were paired with the wrong weights, as were a wrapped optimizer's after a load.

**Who found it.** Independent review and testing.

**Cause.** A fused kernel takes equal strides on trust. The gradients' strides were chosen once, and a checkpoint holds tensors in C order.

**Fix.** A late conversion is refused, like any other. A checkpoint notes the weights' strides, by which an export lays out the moments. Wrapped optimizers' moments are laid out on loading.

**Cost.** The state of a model with such weights has one more entry, `layouts`, which earlier versions refuse. An older checkpoint is still read, but exports in C order until the run has made another. Trainers of one run must have the same memory format. In a wrapper's export, moments are matched by shape, so weights of one shape should have one format.

**Test.** `test_the_weights_are_plain_pytorchs_through_a_resume_and_an_export` in `tests/trainer/test_like_pytorch.py`, and `test_a_late_change_of_memory_format_is_refused` in `tests/trainer/test_like_pytorch.py`.
