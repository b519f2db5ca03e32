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
