# Bug 722: a resume with other settings crashed every trainer

**How it showed.** Resumed with `amsgrad=True`, every trainer raised `KeyError` in its first update, after that version had been decided. A run whose scheduler held a function could not be resumed with another: "A snapshot changed on being loaded".

**Who found it.** Independent review and testing.

**Cause.** PyTorch makes a parameter's moments in its first step only, and the trial of the new settings began afresh. A function is not saved, and a reader that had none in its place left the entry out, so its digest was not the version's.

**Fix.** Adopting new settings adds the moments that Adam, AdamW and RMSprop then lack, as zeros. Any trainer that loads a state made under other settings tries a step from it, and refuses in a sentence if that fails, before it has offered a gradient.
Another scheduler's function is read as a stand-in, which is digested and saved as the function was. A scheduler's own functions are taken from the scheduler itself, never from the state that it loaded last.

**Cost.** The first load after a change of settings takes a trial step and a second load. No format changed.

**Test.** The last three in `tests/trainer/test_like_pytorch.py`, from `test_a_resume_may_switch_on_a_setting_that_needs_another_moment` on.
