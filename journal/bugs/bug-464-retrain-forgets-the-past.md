# Bug 464: after a retrain, the run's past had only the weight of the samples that were left of it

**How it showed.** After `retrain --from scratch` in a fifth job, the first four had 0.27 of the replays, and 0.69 of the stream. Nothing was called forgotten, and an earlier report of that vanished.
`SavedSamples.steps` named only the last job. With a save that held every sample, the job that was undone got 0.68 for 0.54, as two stagers each used it again.

**Who found it.** A tester who did not write the code.

**Cause.** A retrain took the undone uses out of the eras' counts, as a restore does. The few samples that were used again then counted as so many new ones.
Within one era that was hidden, since they kept their low random keys, and so outlasted newer ones.

**Fix.** A retrain leaves the counts, and a sample that is used again returns to its own era. Until all have, a stager calls none of those eras lacking, and gives no copies.
One that had only copies, or that loads a file from before the retrain, asks the others again.

**Test.** `tests/protocol/test_retrain.py`.
