# A DDP around a part put `module.` in the saved names

**How it showed.** Independent review and testing. The run could not be resumed without that wrapper.

**Cause.** Only an outermost DDP was taken off.

**Fix.** `Structure` leaves each DDP's `module.` out of the names. It goes by the model, since a layer may itself be called `module`.
An earlier run keeps its names, which are in its digests. So that its script still fits, a `ModelSpec` also gives the structure that it had then.

**Cost.** A last field in `ModelSpec`, which older records lack and read as 0.

**Test.** `test_ddp_around_parts_is_in_no_saved_name_and_goes_on_after_an_error_in_backward`.
