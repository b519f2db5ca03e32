# Bugs 2024, 3020 and N45: a ring that no feeder read was in no count

**How it showed.** A rank closed 3 s before its feeder started, and the ledger had none of its 80 samples. Another was killed while its feeder was down, and the ledger had 80 of 160. A feeder of another release reported none of 24.

**Who found it.** The project's own documents, and then independent review and testing.

**Cause.** A ring goes with the last process that has it, and a feeder read nothing of another version's.

**Fix.** A rank with no feeder starts a holder (`ring/holder.py`), from which the next feeder takes the ring, samples and all. A feeder counts another version's puts by the words that all versions share.

**Options.** [Five were weighed before](../rings-without-a-feeder.md). A holder had been turned down for its child and its launcher. But a shell that forks once is nobody's child, and with another value for the launcher's mark it outlives the rank and not the launcher. A count in a note would save no sample.

**What a first design missed.** A holder for every killed rank would break "killed processes leave no shared memory behind". A holder can outlast a feeder that has emptied the ring, whose heir would send zeros: hence word 37. And a ring from before a resume would have ended the new stream.

**Cost.** One `sh` for each rank that meets no feeder, with a SIGCHLD and up to 40 ms, once. A closed rank's memory stays for up to two minutes, and later starts get that much less meanwhile. Another version's puts are counted as `ring_full`, the one reason that a bare count has.

**What is left.** A rank that is killed with no launcher has no holder, nor has a C rank that closes there from a handler. Slurm ends a holder with its step.

**Test.** `tests/producer/test_holder.py` and `test_what_was_put_in_a_ring_of_another_version_is_counted`, for Python and C.

**A ring from before a resume** was thrown away in no count. Its puts are now counted as those of another version are, as `ring_full` (`test_a_ring_from_before_a_resume_does_not_end_the_new_stream`). Its ending is still not written, since that would pass for the new start's, so its range stays open.

**Bug 8039 is this fix's price.** The ring of a killed rank is either kept, or lost with its samples (3020). The launcher's guard ends holders even if the launcher is killed, so one lasts only while a live launcher has no feeder on the node.

**A lead that was measured.** `held_bytes` bounds its listing, but not its look at each holder. That took 60 µs for each of 256, and counts towards the step's deadline. So it would take some 8,000 ranks that ended on one node within two minutes, with no feeder, to pass 500 ms.

**Ended.** The holder is gone. A rank with no feeder now counts its puts in a note, under reasons of their own: see [no holder and no witness](../no-holder-no-witness.md).
