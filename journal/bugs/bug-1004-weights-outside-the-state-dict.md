# Bug 1004: a commit lacked weights that the state_dict left out

**How it showed.** A hook dropped an auxiliary head from the `state_dict`. The run committed and exited with 0, and no resume could load any of its checkpoints.

**Who found it.** Independent review and testing.

**Cause.** The digest read the model's parameters and buffers, the checkpoint had its `state_dict`, and nothing compared the two. A hook that rounds to half precision, and a load that passes over a key, broke a resume likewise.

**Fix.** `state/contents.py` lists every value that the digest covers. One that the `state_dict` does not hold, as the very same tensor, is saved beside it as `unlisted`. After the model's own load each value is written in directly.
The trial saves, overwrites and loads the model, so it then checks that each value is back, and refuses the model by that value's name if not.

Refusing all such models would have been shorter. But one that leaves out a frozen encoder already worked, as long as every script loaded the same encoder.

The moving average had the same blind spot: with a hook that copies the entries it averaged nothing, and `ema_state_dict` gave the plain weights. It now follows a copy to its weight, and is refused for any other conversion.

**Cost.** Such a model's checkpoints are larger by what is unlisted, frozen layers included, and a retrain from one brings those back too. A file of weights is left to the model's own load, which the first fix overrode. Every load copies the trained weights once more, and hashes the other tensors. A checkpoint of format 6 has no such part, and loads as before.
One whose average was empty for the reason above begins it afresh with the next update.

**Test.** `tests/trainer/test_contents.py`, with fifteen ways to alter a save or a load.
