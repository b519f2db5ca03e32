# N99: small kinds starved a large whole one

**How it showed.** Behind a feeder that was a step late, a whole array of 0.6 of the ring was never kept.

**Who found it.** The project's own documents.

**Cause.** Room was shared out step by step. The fine kind took each gap before it was large enough.

**Fix.** If a piece fits the ring but not its free room, then in every second step, by chance, the others take next to nothing.

**Cost.** Such a ring stands partly empty in those steps.

**Test.** `test_room_is_saved_up_for_a_large_whole_kind_behind_a_feeder_that_is_a_step_late`, for Python and C.
