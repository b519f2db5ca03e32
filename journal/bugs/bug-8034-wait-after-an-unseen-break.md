# Bug 8034: after a `break`, Accelerate's `wait_for_everyone` raised

**How it showed.** With `bar = tqdm(enumerate(loader))`, the usual `save_model` and `wait_for_everyone` after a `break` raised in all but the main trainer.

**Who found it.** Independent testing.

**Cause.** A loop counts as left only when its generator is finalised, and `bar` still held it. A wait in the loop, after a save that was left to the main trainer, was refused at once.

**Fix.** At such a wait the trainer now makes that save itself, in turn. If it was in the loop after all, its next step refuses, as for any other wait.

**Cost.** None.

**Test.** `test_after_a_break_from_an_iterator_that_is_still_held_a_trainer_has_the_file_that_it_waited_for`.

**What the first fix broke,** as independent testing found. It also made those saves after a `break` that it had seen, and so wrote the loop's last state over the final file.
