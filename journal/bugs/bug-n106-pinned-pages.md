# N106: a stager beside a CUDA trainer gave back no page

**How it showed.** It stayed at its peak after a trainer's pause, and by the code it can pass `memory_mb` with samples that grow (bug 8015).

**Who found it.** The project's own developers, as bug 839.

**Cause.** A trainer pinned tracts of 16 MB, with whatever lay in them, and a GPU goes on using a pinned page that has been removed.

**Fix.** None. The following was built, and taken out again, since no GPU could be had to test it, and a mistake gives wrong gradients.

A trainer pins only slots, each of which now has pages of its own and a stamp before it. The stager wipes the stamp before it gives an idle slot back. The trainer unpins such slots before it acts on any message, and so before it touches memory that was lent later. The stager no longer knows who pins.

**Rejected on paper.** A count of removals for each tract: to pin a tract again brings back the pages of all its holes. One count for all slots: every trim would pin the whole log again.

**Its cost.** A page for each slot, and a look at each pinned stamp for each message. A teammate pins a whole slot, not only its part. None of this was timed. A paused trainer holds its pinned pages until it wakes. `Attach` lost a field.

**Test.** It passed a random test in which CUDA was played. The bug's scripts are in `tests/known`.

**What is left.** A rank that puts only one step keeps its warmed pages: it gives memory back only within a put, and cannot know that its step is over.
