# Asking 16 steps ahead refused the put (8107)

**Found by** independent review and testing.

**How it showed.** A rank that asked `wants(step + 16)` before `put(step)`, as the reference allows, had every put refused.

**Cause.** A kind remembered 16 answers, and the present step's was the 17th. The one test of the limit counted as the code did.

**Fix.** Python and C remember 17. It costs nothing.

**Test.** `test_a_rank_may_ask_sixteen_steps_ahead` in `tests/puts/test_mistakes.py`, for both clients.
