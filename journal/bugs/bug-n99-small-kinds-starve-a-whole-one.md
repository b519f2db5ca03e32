# N99: small kinds starved a large whole one

**How it showed.** Behind a feeder that was a step late, a whole array of 0.6 of the ring was never kept.

**Who found it.** The project's own documents.

**Cause.** Room was shared out step by step. The fine kind took each gap before it was large enough.

**Fix.** If a piece fits the ring but not its free room, then in every second step, by chance, the others take next to nothing.

**What is left.** Beside 30 small *whole* boxes, a tester saw a large array keep 0.3 against their 0.7, and once nothing.

**Cost.** Such a ring stands partly empty in those steps.

**Test.** `test_room_is_saved_up_for_a_large_whole_kind_behind_a_feeder_that_is_a_step_late`, for Python and C.

**Its chance** was still wrong behind a late feeder, and within one kind. It is now counted by size: see [true chances](../true-chances.md#room-n99).
