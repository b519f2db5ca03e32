# Bug 2002: a restore after a retrain emptied the reservoir

**How it showed.** A retrain's trainer died before its next commit. After going back to the abandoned checkpoint, what it had been served was neither replayed nor saved.

**Who found it.** Independent review and testing.

**Cause.** A restore removed each block whose last use it undid, though the samples had earlier uses.

**Fix.** A restore erases uses, and a sample goes only if it has none left. One with a use that a retrain left out is served again, which the audit allows if a restore lies between the two. `core/undoing.py` is now the one rule for stagers and the leader. By it the leader also keeps in mind a retrain that a restore has followed, and it drops an undone model's metrics.

**Cost.** None that was measured. A block that straddles the checkpoint now keeps its committed part.

**Test.** `tests/histories`, whose random histories have restores after retrains.
