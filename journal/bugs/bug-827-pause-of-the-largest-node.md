# Bug 827: a pause of the node with most of the trainers stalls the rest

**How it showed.** With one trainer on one node and two on another, no version was made while the second was paused.

**Who found it.** Independent review and testing.

**Cause.** The fix of [bug 301](bug-301-minority-wins-the-vote.md): nothing is built on a result that fewer than half of the live replicas have confirmed.

**Why it stays.** The one that answers cannot show that its step was right, so it either waits or builds on a minority's result. Late votes would let it go on and be undone if it was wrong.
But then a gradient from wrong weights is in a version, which P3 forbids. Since [bug 226](bug-226-late-majority-loses-its-training.md) the sound majority's training would be kept, but it is still a wrong answer in exchange for a pause, so the wait stays.

Keeping [the version before](bug-230-deadline-undoes-confirmed-versions.md) does not change this. It makes a wrong step cheaper to undo, but the versions that were built on it would still have been decided, and their trainers told so.

**Ended.** Nobody waits for a majority any longer. `test_a_pause_of_most_trainers_does_not_hold_up_the_rest` shows it. See [two computations](../two-computations.md).
