# Bug 2017 (N7): a stager's restart undid a version that was decided

**How it showed.** The only stager was killed while etcd decided a version. `step` said that its gradient was in that version, and the next restored the one before.

**Who found it.** Independent review and testing.

**Cause.** A mean was only in stagers' memory, and with one stager the leader decides on one copy. With more, all of them restarting together did the same.

**Fix.** The dead stager's memory outlives it in its trainers. A stager now tells them where a whole mean lies, before it tells the leader. A trainer that loses its link before the update copies the mean, and hands it to the next stager, which takes it only if it has the decision's digest.

**What is left.** A version is still undone if every node that has its mean loses its trainers too, or stays cut off, before any has applied it.

**Options and wrong guesses.** Sending each mean to the keepers would put the model on their links at every version. Holding on to the dead stager's memory, in place of a copy, would keep all of it beside the new one's.

**What else it showed.** The new message moved the stories' timing, and two older races came up. A restore began 30 ms after a laggard came back, which could still reach the current version: such a replica now gets the whole wait, once. And a stager that joined never asked for an era of one version, as that was under 2% of the past: it now asks twice for anything. Two stories that had relied on a lost mean, or on having no copy, now arrange that themselves.

**Cost.** One more small message to each trainer in a round. After a stager's death in that moment, each trainer holds one more gradient's worth of memory until its next version, and the new stager as much while it takes that.

**Test.** `tests/protocol/test_kept_mean.py`.
