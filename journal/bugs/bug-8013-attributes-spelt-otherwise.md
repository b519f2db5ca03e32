# Bug 8013: a space in a C rank's attributes kept it out of the Python ranks' batches

**How it showed.** Two ranks declared equal attributes, and no batch had samples of both.

**Who found it.** Independent review and testing.

**Cause.** Schemas are compared as bytes. The feeder respelt the attributes of kinds that it cuts, and of no others.

**Fix.** It respells all. To do it in C would have needed a second JSON writer that agrees on every number.

**Cost.** None.

**Test.** `test_attributes_arrive_alike_however_a_rank_spelt_them`.
