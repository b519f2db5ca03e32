# A team's `strategy.barrier()` did not wait

**How it showed.** Independent review and testing. A teammate read a file before rank zero had written it.

**Cause.** It was inherited from a strategy for one device.

**Fix.** It is the process group's barrier. `reduce_boolean_decision` now heeds `all`, and only the first trainer calls `prepare_data`.

**Test.** `test_lightning_trains_a_team_and_its_checkpoint_is_whole`, whose script reads its last checkpoint in every teammate.
