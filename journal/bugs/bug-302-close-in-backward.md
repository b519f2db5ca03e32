# Bug 302: closing from another thread corrupted the others' update

**How it showed.** A timer closed one of three trainers on a node during its backward pass. Parts of its unfinished gradient were added to the mean that the other two applied.

**Who found it.** Independent review and testing.

**Cause.** The closing thread applied updates while the loop's thread was computing, and `.grad` was then a writable view of the stager's only copy of the mean.

**Fix.** Both are gone. A trainer maps each mean copy-on-write, so no write by any thread is seen by another process. (A GPU, and a replica that steps ahead, never hand that memory out as a `.grad`.)
And a thread that closes while the loop's thread lives only reads the model: it saves, but keeps updates and snapshots until the loop is back. Its stager goes on asking for the commit meanwhile, which another trainer can give.

**Cost.** On a CPU, mapping and reading 100 MB takes 16 ms where reading it took 5. A copy would take 10 ms, but also the memory of one more model.

**Test.** `test_another_thread_that_closes_leaves_the_model_to_the_loop` and `test_a_write_to_the_gradient_during_an_update_...` in `tests/system/test_leaving.py`.

**Tried by a second tester.** A loop that had run in a thread pool kept its claim on the model, since the idle thread lived. If the other trainers had died ahead of it, `close` could not catch up, and failed after five minutes with all since the last commit lost.
Now, if the loop holds no batch and half of the time limit has passed, the closing thread applies the updates. Test: `test_an_idle_thread_that_ran_the_loop_...`.

**What that left.** If the idle thread still held a batch, `close` failed in the same way, since such a thread cannot be told from one that is about to run a backward pass.
It no longer has to be told. After half of the limit the closing thread takes the model over in either case (`trainer/state/takeover.py`). The loop's thread is held at its next call of a layer,
and each update is made again from the same state until it gives the same bits twice running, so a pass that got in between is undone and never saved.
That also guards a thread that holds no batch but still calls the model, which the earlier fix took on trust.

**Its cost.** Only in such a close: half a second, a copy of the state, and each update and its step hooks at least twice. A backward pass that runs at the very time of an update may raise in the loop's thread; its batch was missed anyway.
Compiled code, and a model that calls no layer, are not held back, and have only the repetition to guard against them.
Tests: `test_an_idle_thread_that_holds_a_batch_...` and `test_a_thread_that_keeps_computing_...` in `tests/system/test_leaving.py`.
