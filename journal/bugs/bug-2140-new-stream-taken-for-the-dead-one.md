# A bridge took a new stream for the dead one (2140)

**Found by** independent review and testing.

**How it showed.** After a crash at step 40, the restarted bridge discarded the new stream's first 40 steps. They were in no count, and the status was 0. The window was some milliseconds of each second.

**Cause.** The bridge took the stream's id from the contact file, and ADIOS2 then read that file again. A new writer in between got the dead one's id, and with it the note of how far that had been put.

**Fix.** ADIOS2 is given a private copy of the very bytes that have the id, and that were checked. To read the id again after `Open` was the other way, but if it differs, nothing says which of the two writers answered.

**Test.** `test_a_stream_has_the_id_of_the_contact_file_that_adios2_read`.

**Cost.** A bridge needs a temporary directory. One that is killed as it joins leaves that behind.
