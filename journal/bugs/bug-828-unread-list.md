# Bug 828: a wrong value in the unread part of a list does not raise (not fixed)

**How it showed.** A list of 40 million numbers ended with `None`. The put returned at its deadline, and reported its samples as dropped.

**Who found it.** Independent review and testing.

**Why no fix is possible.** That list and a sound one differ only in a place that takes longer than the deadline to reach, and a list can be made long enough for any speed of reading.
So a put must treat both alike. If it raises, overload raises into a sound simulation. If it reads on, the step passes 500 ms. It cannot look later either, since the caller may
reuse the list as soon as the put returns. Dropping both is the one choice that does no harm: nothing unread ever reaches a trainer.

**Test.** `tests/known/samples/unread_list_is_not_checked.py` shows it.

**One more way was considered:** to refuse at once any list that is too long to read in a whole deadline, since its length is known. That would not close the gap.
A short list is left unread too, if the step's earlier puts have spent its time, and to refuse that one would be to raise for overload.

**A limit.** It is now described with its remedy in [the reference](../../docs/reference/simulation.md#limits), and its script is gone.
