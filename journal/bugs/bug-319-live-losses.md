# Bug 319: `status` missed lost samples, and kept them in flight for good

**How it showed.** After a few kills of a stager, `status` had fewer samples lost than the ledger, and the rest stayed in flight. The dashboard's test had failed on this, and had been changed to fill the buffers before its kill.

**Who found it.** The project's own developers saw the test fail; independent review and testing showed why.

**Cause.** The leader booked as lost only what a dead process had last reported holding. Samples that were on their way to it, or that it had not yet told of, were in nobody's books.
Nor was `link_lost` ever counted, and a feeder's heir counted again what it inherited.

**Fix.** Both ends of each link report what has crossed it, and the leader keeps the difference until it is zero (`protocol/log/losses.py`). A link to a lost process adds its difference to that one's holding; a broken link between live ones gives `link_lost`.
An heir sends corrections for the puts that it inherits. The ring says which event batch counted a put, since only the leader knows whether that was filed. A block says which batch offers it, for a feeder that dies with no heir.

**What is left.** Counts cannot place a sample if neither its offer nor its arrival was filed, as when a feeder and a stager lose power together. The live `lost` is then too low by at most the number of such samples, which lie in an open range: 4 of the simulator's first 100 seeds.
The ring names two of the batches that counted a put, so if three feeders in a row die with it unconfirmed, it can be counted twice. In neither case does a sample stay in flight.

**Cost.** The protocol is now version 3: `Hello`, `Block` and `EventBatch` have new fields, with defaults, so older ledgers are read. An event batch grows by about 30 bytes for each link in use, and so do the log state's figures in etcd, before compression.
The books of a broken link are kept for 2,000 segments.

**Test.** `tests/protocol/test_losses.py`, in every order of arrival, and `live_counts` in `tests/simulator/checks.py`, on every seed. `tests/watch/test_page.py` kills at full speed again, and holds the live count to the ledger's.

**Tried by a second tester.** After the check from outside's runs, the leader's totals were held against the ledger's. Nothing stayed in flight, and `lost` was exact wherever no sample was `open`.
Otherwise it can also be too high by samples that the ledger calls `open` (by 1 in seed 90005), where a stager's count of an arrival was filed, but no row that names the sample. That is fixed below.

**When a feeder and the stagers die together.** Most of what was missed had been passed on by a stager whose own count of it was never filed. The next stager's count was filed, and was taken out of a holding that never had it.
A block between stagers now names the event batches that have counted it so far, and the receiver reports that as `PassedOn`. If none of those is ever filed, the samples are added as offered.
Held to exact equality, 1 of the simulator's first 160 seeds now differs. It costs about 25 bytes a block, up to 32 more entries in an event batch, and as many in etcd until the feeder's batch is filed.
The tests are in `tests/protocol/test_losses.py`.

Two cases are left, in which the live `lost` is too low and the ledger is right. Samples can be *used* before any count of them is filed (seed 117): their way would have to go into etcd with every version.
And a stager reports no more than 32 ways in an event batch, since at the target's size there would be one for each block, more than a leader can read.

**Samples that were used before any count.** That case is now fixed. A partial sum names the ways of those fresh samples whose arrival its stager does not know to be filed.
The leader keeps the ways that have no durable count, and they go into etcd with the version, so they outlive the leader too. From there they are booked as `PassedOn` is.
Held to exact equality, none of the simulator's seeds 100 to 260 differs. The test is `test_status_has_the_ledgers_losses_when_samples_were_used_before_any_count`.

It costs about 30 bytes a way, for at most 32 ways in a partial sum and 256 in a version. The protocol is now version 6 and the format 5; older runs are read as before.

**What is still left** is those bounds: with 80 feeders that die together with the stagers, `status` had 1,504 samples lost and the ledger 1,524.
One way round them was built and not kept: a feeder sends no sample until its offer is durable, so that no way need be told. The counts were exact in all of 35 seeds.
But every sample then waits in its ring for a segment to be filed, and a node sends nothing while its relay is paused or no keeper leads. That turns a pause into dropped samples, to mend a figure that the ledger has right.

**The count could also be too high,** in about one of the simulator's seeds in 400. There were two causes, and both are fixed.

| Seeds at 0fea7dd1 | Cause | Fix |
|---|---|---|
| 250517 (127 against 24) | A feeder's heir sent on the puts that it inherited, and died before its corrections were filed. The stagers' counts added them as offered, though the predecessor's had too. | An inherited put's block names every event batch that counts the put, as one between stagers does, and none if a count is durable. |
| 250021, 250499, 250586, 1250199, 2250199, 2250817, 2750741, 2750865 (1 to 5 over) | A stager counted a block as it passed it on, but wrote a row only once it was answered. If all died in between, the samples were lost by the counts and `open` in the ledger. | A block that is unanswered when its event batch closes gets a `Held` row in it. So the ledger has those samples as lost, which they are. |

With just this change on that commit, the nine seeds run as before, and the two counts are equal in each. It costs a row for each block that is between stagers as a batch closes, and no change of form.
The tests are the last two in `tests/protocol/test_losses.py`.

**Ended** by deleting the guess: see [reports say "unknown"](../unknown-in-reports.md).
