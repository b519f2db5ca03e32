# Bug 6002: an attached run got encrypted samples in the clear

**How it showed.** With `tls = "all"`, no packet had a readable sample until a run made by `headrace init` was attached.

**Who found it.** Independent review and testing.

**Cause.** A feeder's outlet dials by the attached run's own setting, and `tls` was not among those that runs on one stream must share.

**Fix.** It is now, both ways round: the samples are the same, whichever run asked for their protection. The launcher refuses the attaching, and so does each feeder.

**Cost.** None for runs that agree. **Test.** `test_runs_on_one_stream_protect_its_samples_alike` in `tests/fanout/test_attaching.py`.
