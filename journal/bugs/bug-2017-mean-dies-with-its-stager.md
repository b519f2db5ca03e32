# Bug 2017 (N7): a stager's restart undid a version that was decided

**How it showed.** The only stager was killed while etcd decided a version. `step` said that its gradient was in that version, and the next restored the one before.

**Who found it.** Independent review and testing.

**Cause.** A mean was only in stagers' memory, and with one stager the leader decides on one copy. With more, all of them restarting together did the same.

**Fix.** The dead stager's memory outlives it in its trainers. A stager now tells them where a whole mean lies, before it tells the leader. A trainer that loses its link before the update copies the mean, and hands it to the next stager, which takes it only if it has the decision's digest.

**What is left.** A version is still undone if every node that has its mean loses its trainers too, or stays cut off, before any has applied it.

**Options and wrong guesses.** Sending each mean to the keepers would put the model on their links at every version. Holding on to the dead stager's memory, in place of a copy, would keep all of it beside the new one's.

**Cost.** One more small message to each trainer in a round. After a stager's death in that moment, each trainer holds one more gradient's worth of memory until its next version, and the new stager as much while it takes that.

**Test.** `tests/protocol/test_kept_mean.py`.
