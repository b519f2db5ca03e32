# Bug N60: one slow link delayed the close

**How it showed.** The close waited 87 s for the last checkpoint to cross one slow link, to a trainer that saw no keeper's directory.

**Who found it.** The project's own documents and journal.

**Cause.** Since [bug 790](bug-790-late-trainer-finds-no-keeper.md) a stager signed off only once it had that file, while its fetches of updates and snapshots went on over the same link.

**Fix.** It signs off at the first chunk, and ends its other fetches. That keeper and that stager stay after the close until the file has arrived, for ten minutes at most, and a launcher spares them.

**Wrong guess.** That this was all. With real processes, a model of 16 MB and a link of 4 Mbit/s, the run never got as far as closing: the drain waited over 120 s for 8 samples in the hands of the trainer that could not catch up.
The stager of a trainer that is two versions behind now takes those back and hands them over. The drain also wanted four heartbeats in a row with nobody late, and now counts answers however late they come.
The run then closed in 2.6 s, and that trainer had the final version 37 s later.

**Cost.** If that keeper dies after the close, the others have gone, and the trainer raises. A launcher still waits for that trainer, as for any other. A reader that stands still keeps its keeper for 15 s.

**Tests.** `test_a_slow_link_holds_up_only_its_own_trainer` in `tests/protocol/test_last_checkpoint.py`, and `test_a_drain_waits_for_no_trainer_behind_a_slow_link...` in `tests/protocol/test_broken_links.py`.

**Later.** [Bounded waits](../bounded-waits.md) takes up what was left here.
