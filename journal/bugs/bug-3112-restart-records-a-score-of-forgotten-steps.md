# Bug 3112: a stager's restart recorded a score of forgotten steps

**Who found it.** Independent review and testing.

**How it showed.** Steps were forgotten while a trainer held a batch of them to evaluate. The stager left that score out, but after its restart the ledger had it.

**Cause.** A trainer keeps copies of its scores for the next stager, and never heard that one was void.

**Fix.** An evaluation names the edition of the orders to forget under which it was drawn. A trainer keeps copies of one edition only, and a stager writes them only if that is the current one.

**Cost.** One more field in two messages. A score from just before a `forget` is lost if its stager dies before it is durable.

**Test.** `tests/protocol/test_void_scores.py`.
