# An attached run lost its last samples (2055)

**How it showed.** With a feeder 12 s behind, 921 of an attached run's 3,200 samples were `run_ended`, though that feeder served the first run for 7 s more.

**Cause.** An outlet had 5 s from the stream's end, whatever else went on.

| Option | |
|---|---|
| The drain's own rule: go on until nothing has moved for 30 s | The first choice, and by reading the code a wrong one. While a feeder waits for its outlets, the first run is not drained, so its last short batch waits and it makes no version. After 30 s of that a launcher's stop runs out of patience, and the **first** run would lose those samples to another run's pause. A slow link would also [hold its nodes for minutes](../drain-with-samples-left.md). |
| Let the first run close, and keep the feeder for the others | It would lose nothing, but every launcher would have to wait for a feeder after the close, and tell that from a stop with a deadline. Not built. |
| **As long as the first run sends, then while any outlet moves, up to 15 s** | The first part costs the first run nothing. The second is half a stop's patience. 5 s of silence end it, as before. |

A first run that closes, and `SIGUSR2`, bring back the 5 s from the stream's end, so deadlines hold as they did. The 2 s for filing now count from the cut, so a feeder that was paused still has them.

**What it costs.** A dead or paused attached run now delays the first by up to 7 s after that one's last sample, where it was 7 s after the stream's end. A slow one delays it by up to 17 s.

**What is left.** An attached run that is over 15 s behind the first, or silent for 5 s after it, still loses the rest. So the row stays, narrower. The second option would remove it.

**Test.** `tests/fanout/test_last_samples.py`. As real processes, once each, with both runs' stagers paused until 8 s after the stream's end: 4,800 of the attached run's samples were `run_ended` before, and none after.
