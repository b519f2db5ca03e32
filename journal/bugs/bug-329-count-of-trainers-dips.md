# Bug 329: the dashboard's count of trainers dipped with no fault (K17)

**How it showed.** With 512 trainers on 32 stagers and 24 shared cores, the chart of trainers answering fell by up to two thirds for a second or two, a few times a minute.

**Who found it.** The project's own developers.

**Cause.** The chart left out the trainers of every stager that the rounds were passing over at the instant of the measurement. That takes 80 ms of silence, which starved stagers often have, and each period shows its lowest count. Pauses of 0.3 s give the same picture in the simulator.

**Fix.** What people see calls a stager silent only after 0.5 s, as it does a trainer. The rounds go by their own patience, as before.

**Not checked.** The run of 512 trainers was not repeated, so other causes are not ruled out. In one of those runs the keep rate also went back to 100% for 4 s, which was never traced.

**Cost.** A stager that has stopped shows as late up to 0.4 s later.

**Test.** `tests/protocol/test_trainers_answering.py`.

**Tried by a second tester.** With two real stagers, pauses of 0.25 s never showed one as not answering in 88 looks at `overview`, and pauses of 2.5 s did. The chart itself, and the run of 512 trainers, were not tried.
