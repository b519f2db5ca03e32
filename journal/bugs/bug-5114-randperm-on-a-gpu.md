# Bug 5114: `torch.randperm` on a GPU raised in a step hook

**How it showed.** With the way `draws` on, `torch.randperm(9, device="cuda")` in an update raised "Expected a 'cuda' device type for generator but found 'cpu'".

**Who found it.** Independent testing, in the first run of that way's own test on a GPU.

**Cause.** An update's draws are handed the generator of their device, which was read from `device=` or from a positional tensor. `randperm` makes an empty tensor and fills it through `out=`, which was neither, so it was taken for a draw on the CPU.

**Elsewhere.** The same held for every draw with `out=`, and for an extension's operator that takes its tensors in a list.
Dropout had another gap, found by reading: on a GPU its kernel takes no generator, so it drew from the loop's, and the update was refused as not reproducible.
Attention with dropout and cuDNN's recurrent layers with dropout have no form that takes a generator, and other accelerators than CUDA's have none of their own here. Those updates are still refused. Lending the process's generator our state for that one call would hand our numbers to any other thread that drew meanwhile.

**Fix.** The device is that of `device=`, or else of the first tensor anywhere in the call. Dropout on a GPU calls the same kernel under the name that takes a generator.

**Not a bug.** In the same run, a loop whose hook added `randn_like(weight)` on the GPU was refused as not reproducible. It ran with `draws` off, for which the guide promised that refusal.

**Cost.** None.

**Test.** `test_a_draw_gets_the_generator_of_the_device_that_it_writes_to` in `tests/trainer/test_draws.py` needs no GPU. `tests/gpu/test_gpu_draws.py` tries 29 ways to draw on one.
