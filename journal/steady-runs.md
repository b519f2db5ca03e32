# Steady tests of whole runs

One test that fails by chance fails the whole suite, so the tests that start whole runs were read for races, and repeated on crowded cores: seven at a time on ten cores, of a machine at a load of about 100.
[Earlier causes](steady-tests.md) have their own page. No limit, seed or deadline was changed.

| Test | Cause | How it was shown | Cure |
|---|---|---|---|
| The outside check's G4 | The product: a gradient that was not finite was `"missed"` if it was given up unwritten. | It failed seed 13 and a seed with a model of 38 MB. Pure tests now reach each way of giving up. | [It is looked at first.](#a-gradient-that-was-given-up-unread) |
| `test_trace.py` | The test: it took each event's first time among all processes, which start to record at different moments. In the first round, one node's seal came before the only `step` that was recorded. | 7 of 83 traces of one run, always in that round | The order is checked on each node, from its trainer's `Begin`. None of those 83 fails, and each has five or six such rounds. |
| `test_plain_twin.py` | The test: a thread that an earlier test left may run during an evaluation, and the random generators are then rightly not put back. | One such thread once failed six cases. | It does not see threads that were there before it. One case was tried beside a thread that wakes every millisecond, and passes. |
| A team that gives up | The test: with `give_up_s = 2`, a team that is forked at once could give up before its stager had started. It also rewrote `run.toml` in place as others read it. | By reading only | It waits for the stager, and replaces the file at once. |
| The debugger's terminal | The test: it read the terminal and then asked whether the command had ended, so last words in between failed it. | By reading only | It asks first. |

Two other failures of one whole run had been mended already: [chances of 0.989](leaders-order.md#a-later-fault-of-telling-first), and H5's plant, [which needed a long run](last-checks.md#a-second-reading-of-the-changed-judges-and-tests).
In one record of 421 steps that plant now leaves 2.4 stretches, slack included, where 7.5 are due.

## The repeats

| Tests | Runs | Failed |
|---|---|---|
| Seeds 4, 6 and 20 of the outside check, the aimed faults, the spoilt records, and the replays on a running system | 8 to 12 each | 0 |
| Seed 3 | 12 | 1 |
| The new tiny benchmarks, and the tests of memory, traces and giving up | 7 to 9 each | 0 |
| Most other files that start runs, Slurm's among them | 1 or 2 | 0 |

So few runs cannot rule out a failure in fifty.

**Seed 3 needs free cores.** It broke no promise, but its test wants R3 judged, and a pause is judged only after three versions in a second. That run had two, with gradients of 50 ms, and its ranks waited for a core in 0.89 of their calls' time.
We infer that it was starved. The test is unchanged.

## A gradient that was given up unread

A gradient was found not to be finite only as it was written to its slot. But one can be given up before that: its round ends, or its trainer leaves or loses its stager, while it waits for a slot; or it could not count from the start.
The likeliest case is a large model whose loop spoils `.grad` after the hooks have sent it. It is written again, into a new slot, and the update can come before that slot.

| Option | Verdict |
|---|---|
| Excuse it in the judge | No: `Outcome` says that such a gradient is `"refused"`, and a script may count on that. |
| Look at every gradient at `step` | One more pass over the model in every step, for a rare case |
| Write it into a private vector | The same code as ever, but a model's size in new memory, on a trainer that is already late |
| **Sum each `.grad` as it is given up** | One pass and no memory, only then. It does not see a finite gradient that is too large, which stays `"missed"`. |

Its samples go back as unused, as before, since the replica has not been checked and may be to blame. So nothing that is sent changes.
A gradient that is still scaled is not looked at, as an overflow is `"missed"`.
With the fix, 24 seeds of the simulator give the same counts as before. In one run of seed 13, which was cut short before it was judged, all 34 gradients with a NaN were refused.

## Wrong guesses

- That a progress bar's monitor thread was left behind by the frameworks' tests. After 33 of them, none was.
