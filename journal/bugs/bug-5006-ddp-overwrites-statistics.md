# DDP overwrote teammates' statistics

**How it showed.** Independent review and testing. With two forward passes for a batch, a `RunningNorm` lost the second trainer's first part.

**Cause.** DDP broadcasts the first trainer's buffers before each forward pass. Our own test loop had a comment that said so, and worked round it.

**Fix.** The team turns that off in every DDP that holds one of its statistics. They are found among all live objects, since the `Trainer` may be given only the module inside. A refusal was no choice: the guide shows DDP with its defaults.

**Test.** `tests/team/test_statistics.py`.
