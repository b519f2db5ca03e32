# Bug N41: an orderly close warned that the keepers had given no word

**How it showed.** Once, a trainer warned that it was leaving without word from the keepers that their checkpoint could be read.

**Who found it.** The project's own documents.

**Cause.** The keepers' answer was late. Why was not traced.

**Fix.** None was needed here. The warning went when a leaving trainer began to read the checkpoint itself if that answer is late, for bug 1010.

**Cost.** None.

**Test.** Those of bug 1010.
