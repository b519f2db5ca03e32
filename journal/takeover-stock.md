# A new leader must not thin the stock

**Problem.** A pause of 0.6 s of the leader cost 19 s of training. Until a feeder reported, the new leader's length of a step was 0, so it allowed
3.4 s of unseen samples in place of 54. Stagers dropped 20,000 to 39,000 samples as `buffer_full`, in four takeovers of four.

| Option | Result |
|---|---|
| No limit for the first 2 s of a term | Ends the case that was seen. Feeders that take longer to find the leader bring it back, and so do restarted feeders, which know no step for a whole step. |
| Store the step's length in the log state | One more stored field, and stale after a resume with another simulation. |
| **Thin nothing while the step is unknown, and steer only once every live feeder has reported** | Chosen. It replaces the timer of 2 s. |

The drain had the same fault: finished ranks report no step, so it thinned by the least period of 2 s. It now goes by the last step that was measured.
A leader that began in the drain had measured none, so it never thinned, and a drain of 36 s at most took 107. So the log state does keep the period, for that case alone.

After the change, a pause of 0.6 s and a kill of the leader, each at a burst's peak, dropped nothing (one run each, in network namespaces).
