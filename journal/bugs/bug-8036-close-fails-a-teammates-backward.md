# Bug 8036: `close()` as a batch began failed a teammate's backward pass

**How it showed.** Under DDP, the other trainer's loop ended with Gloo's "Connection closed by peer".

**Who found it.** Independent review and testing.

**Cause.** A stand-in closed for the loop that was stuck in its collective. That collective still failed once the closing trainer had exited.

**Fix.** After a stand-in has closed, `trainer.backward` lets that failure pass. The `step` that follows applies nothing, and raises only if a teammate has failed.

**Cost.** None.

**What is left.** A collective of the forward pass, as FSDP's, raises in the script's own code, where no call of ours can catch it.

**Test.** `test_both_loops_end_with_no_error` in `tests/team/test_endings.py`.
