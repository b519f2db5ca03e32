# Bug 1001: a close soon after a retrain deleted the saved past

**How it showed.** A job saved 5,120 samples. The next retrained from scratch and was stopped. 164 were left, and `status` showed no error.

**Who found it.** Independent review and testing.

**Cause.** Undone samples wait beside the reservoir until they are served again, and the save drew from the reservoir alone. It still counted as whole.

**Fix.** A save draws from both. The same loss had two more ways: an undone sample whose batch was skipped or not finite was let go, and so was the whole block of one that three trainers died with. Those are now set aside: not served again by that training, but saved, and sorted afresh at the next retrain.

**Options and wrong guesses.** Keeping the earlier save in place of the new one would have lost the job's own undone samples. Serving a refused sample again would keep a drain from ending.

**Cost.** What is set aside may keep up to half of the reservoir's room.

**Test.** `tests/histories`, whose random histories close in mid-retrain, and `test_what_a_retrain_will_not_have_is_saved_and_comes_back_with_the_next` there.
