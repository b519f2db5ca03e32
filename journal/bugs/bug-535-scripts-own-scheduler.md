# Bug 535: a scheduler that the script stepped was undone again and again

**How it showed.** A script stepped a `StepLR` that Accelerate had not prepared, or that the `Trainer` had not been given. Each cut of the rate was undone by a reload, with a warning.
A lone trainer went back to the last commit each time. The run could end with status 0.

**Who found it.** Independent review and testing.

**Cause.** Every change outside a step was taken for a fault of the machine's, and only five in a row raised. Any gradient between two of them could start the count again.

**Fix.** When a replica is found changed, its settings and its scheduler are held against those that the last version left. If they differ, the call raises, and says what to do.
Changes to weights are counted over the Trainer's life, and the fifth raises.

**Cost.** What that trainer alone had trained since the last commit is undone, as it was. A machine that flips five bits in one Trainer's life now ends it.
Up to four changes to weights or moments are still undone with only a warning, since a digest cannot tell them from flipped bits.

**Test.** `tests/system/test_own_scheduler.py`.

## Changes to weights and moments

**Fix.** A digest cannot tell them from flipped bits, but PyTorch counts the writes to each tensor, and no fault moves that count. `trainer/state/writes.py` notes the counts and addresses with each version.
It also keeps up to 256 elements of up to 16 weights, for writes through `.data`, which are not counted: a flipped bit changes one at the most. If either shows the script's hand, its first change raises.

**Cost.** Each version reads those counts, and makes up to 16 small copies on the model's device: 0.5 ms for 200 weights under Adam, on a CPU. A fault that spoils several of the kept elements now ends its trainer, where it was reloaded.

**What is left.** A write through `.data` or NumPy that changes fewer than two kept elements is still undone with a warning, up to four times: `tests/known/training/small_change_through_data_is_undone.py`.
With one element, it leaves the process exactly as a fault would, and that is how the fault tests make theirs. More could be told by a second copy of the weights and moments, which was judged too dear.

**Test.** `test_a_scripts_first_change_to_the_weights_or_the_moments_is_refused`, and `test_a_flipped_bit_is_not_taken_for_the_scripts_change` in `tests/trainer/test_like_pytorch.py`.
The test of the fifth change now changes one element, where it changed two.

**Tried by a second tester.** A flipped bit was still reloaded under spectral norm, a clamp in a step hook, prefetching and `step_ahead`. There is one more cost.
If the script has also written to the weights since the last version, and left them as they were, the flip is taken for its change and ends that trainer.
That is so for a clamp in the loop that does not bite, and for weights that are swapped out and back. Such a clamp that bites once looks just the same, and must not be undone in silence.
`tests/known/training/flip_after_a_harmless_write_ends_the_trainer.py` shows it.

**Ended** by [told, not guessed](../told-not-guessed.md): every change outside `step` raises the first time, and `writes.py` is gone. Its tests are `tests/system/test_own_scheduler.py` and `tests/trainer/test_agreed_copy.py`.
