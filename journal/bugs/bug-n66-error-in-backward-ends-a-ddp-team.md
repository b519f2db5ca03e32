# Under DDP, a caught error in `backward` ended the team

**How it showed.** The project's own documents. They listed it as open.

**Cause.** DDP went on waiting for the rest of the failed pass.

**Fix.** `trainer.backward` resets its reducer when the pass raises.

**Left.** FSDP in PyTorch 2.11 has no such reset. An error in only some of the trainers still ends the team, but now after a commit.

**Test.** `test_ddp_around_parts_is_in_no_saved_name_and_goes_on_after_an_error_in_backward`.
