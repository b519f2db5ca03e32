# A teammate once hung in its last `step`

**How it showed.** [The journal of teams](../teams.md) records it once, at a load average of 100, with no stack. That was before a team waited for its outstanding batches to part.

**The cause is still not known,** and it has not come again. Reading gave two ways in which that older code could hang. After parting, a trainer other than the captain hears no message, so any wait for one has no end.
And each then decided alone whether to take another batch, and so whether to begin a collective. Neither can happen now: once a team has parted no batch is outstanding, so `step` raises at once.
