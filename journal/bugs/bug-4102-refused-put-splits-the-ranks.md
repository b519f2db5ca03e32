# Bug 4102: one refused put split the ranks for good

**How it showed.** One rank's put was refused, and all did the step again. Then 68 of 80 samples were `piece_missing`, and 14 had cells of two attempts.

**Who found it.** Independent review and testing.

**Cause.** Each rank counted the rewinds among its accepted puts. The counts differed by one from then on, and equal counts meant different attempts.

**Fix.** A refused put counts if it has a `part` or goes back. And a history is named by the step that it went back to, with how often it has gone there, so ranks that differ do not join, and agree again at the next rewind. The plugin uses the same code.

**Test.** `test_ranks_agree_on_the_attempt`, with a rank that skips a put too.

**Cost.** A rank that alone repeats a refused put with the same `part` is now apart from the others until the next rewind. It makes the same calls as the rank above, so one of the two had to give. Without `part` it works as before.
