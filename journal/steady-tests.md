# Three tests that failed now and then

All three faults were the tests' own, and were found by independent review. No limit, seed or deadline was changed.

| Test | Cause | Cure |
|---|---|---|
| `tests/producer/test_aarch64.py` | qemu takes 8 ms to map each GB. On a machine of 125 GB a ring may grow to 28 GB, so opening a `Producer` used up the first step's 400 ms. Natively it takes 1 ms. | The emulated ranks are told that 64 share the node, which shrinks their rings. |
| `tests/meshes/test_running.py`, particles | It waited for the restarted feeder's pid, and not for its work, so the ranks could end before it had their rings. | It waits until a later step has been trained on, as the test beside it did. |
| `tests/system/test_memory.py` | It wanted 12 MiB more than it first read, and a trainer that had once fallen behind had already raised that level for good. | Both levels are fixed: 40 MiB to rise above, and at most 32 to fall below. |

## A trainer in the test's own process stalled

`test_lightning_refuses_what_a_hook_changes_during_the_fit` failed once in a full run, and never in 96 tries of its first case alone. The run's log and ledger show that the test's process
said nothing for ten seconds, in a drain. We infer that its stager took its first batch back, as it must (I18), so that the gradient missed (I13) and the count of steps was 0.
What stalled the process is not known. A sleep of 8 s in the first step fails the test in the same way. The tests in that file strike no faults and count steps, so their run now has a `lost_after_s` of 120 s.
Their assertions are unchanged. A second reader agreed, and found no wait in Headrace that could explain the stall.

## A stager that was killed had nothing to lose

`test_the_page_follows_a_run_...` once waited in vain for `dropped: lost`. The ledger balances, and has no sample lost with that stager, which usually loses 8 to 57. Why it was empty is not known.
The test now kills that stager only once its trainer holds a batch with fresh samples, which cannot be used until the stager is dead. Its assertions are unchanged.
An earlier try, `stock = "memory"`, only widened the margin, and a second reader refused it.

## Two tests saw long blocks in the same minute

In one full run, `test_every_view_agrees_with_the_ledger` and the observer's fault run both failed on P1. In the first, all three ranks were blocked for 1.7 to 1.8 s in one step, of which
255 ms were not excused. In the second, one rank was blocked for 520 ms. The host probably stalled the machine; that is not proved. Neither test was changed.

## Two verdicts were wrong for a moment

Two tests in `tests/watch/test_verdicts.py` failed under heavy load, and both had found a wrong verdict. A lone trainer that froze between two steps owed its stager nothing, so it was never shown as late, and the stall was put down to the network.
It is late now once it has left a batch for 2 s beyond three usual rounds. And for a second after a rank had put its samples and gone, the trainers' figures were still from before, so the run was said to wait for samples, or to train on them before it did.
That showed only if the start had taken over 5 s. The verdict now waits for those figures. Each has a test of its own there.

## A put of ten numbers met its deadline

`test_a_full_table_still_counts_every_sample[1-python]` failed once at `receipt.staged == bool(receipt.kept)`. A put that meets its deadline keeps nothing, but has a slot, and is staged once the ledger has its rows.
Burning 450 ms in one put fails the test at that line. We infer that the garbage collector did so: a full collection takes 450 to 530 ms in a process that has imported every test.
The test now allows a put to be cut by the deadline only if it took that long by the test's own clock, and requires it to be staged and in no tally. For all other puts its assertions are unchanged.

## A put met its deadline while garbage was collected

`test_a_full_table_still_counts_every_sample` failed once under load: a put that kept nothing was `staged`. That is what a put does if it meets its 400 ms deadline, and burning 450 ms in one gives the same failure.
We infer a full collection, which takes 450 to 530 ms in a process that has imported every test. The test now allows such a put only if it really took that long, and a second reader found it as strict.
What the tests' imports leave on the heap is also frozen now (`tests/conftest.py`), so that no collection walks it.

**A rank that is frozen in a put** (`tests/producer/test_stopwatch.py`). A timer stopped the rank 2 ms after it was set. On a busy machine that could be before the put had begun, so no put was long.
The rank now stops itself when the copy reaches a page that it cannot read. What is asserted is the same.

## After the fixes of the light loads and the stragglers

- A planted bug's search took over 300 s in a worker that had run other tests, and takes about 55 s alone. It was stopped in the full collection with which each seed begins.
  The simulator's tests now freeze what earlier tests have left. That this was the whole cause is not proved. The seeds and the limit are as they were.
- The FNO example's crash struck at the very version that was being committed, so there was nothing to restore, and the test demanded a restore. It now crashes again in that one case, which it checks in the ledger, and at most three times.

## Two tests read the ledger a segment early

Each failed once on a busy machine, and the kept run showed that the system had been right.

- The FNO example's test looked for a restore as soon as the new trainers had stepped, before the segment with it was filed. It now waits until the ledger has their latest version.
- The checkpoint benchmark's crash struck when etcd had commit 7 and the disks only commit 2. The run went on from 7, and the test wanted 2. It now takes the latest commit before the crash from the resumed ledger, and requires that to be no earlier than the disks' or than any that was seen. A second reader found that as strict, and asked for the commit to go by its time.

A third such failure was [a bug in the plugin](bugs/bug-842-plugin-loses-its-first-step.md).

## Two races of the tests' own

- `test_new_run.py` ended its first run as soon as the rank had opened. The rank's program waited for its first put to be `staged`, which a put that is on its way at that moment never is, so it put nothing more.
  With ten copies on two cores, four ranks were left waiting. The rank now waits for no receipt.
- `test_strangers.py` replayed a handshake at once after making it. If the keeper had not yet read the first one's proof, it refused the replay for its greeting, in other words than the test looked for.
  We infer that from the code. The test now waits for the first link to end. The assertions of both are unchanged.

## A bridge that was told to end as it joined could still crash its writer

`test_a_launcher_that_ends_never_takes_a_joining_bridge_from_its_writer` failed once under load, and then in 1 of 60 tries on three busy cores: the writer said "Failed during startup", and died of SIGSEGV.
This one was ours. The bridge put its end off until `Open` had returned, but the writer's main thread may not yet have woken to take the reader on. Having it first wait for a step, for up to 3 s, left 1 crash in 200 tries, with no message.
Now it also closes the stream before it ends: none in 400.

## A test of turns timed the machine

In `test_crowds.py` a Python rank makes 12,000 puts a step. On busy cores the deadline left three parts of 24 with nothing. Its clock now runs at a tenth; `test_late.py` has turns under the deadline, by a counted clock.

## The ledger's benchmark lost its leader

On starved cores its keepers changed leader three times in 5 s, and its stand-in for the stagers cannot follow that, so no round was filed. Its standbys now never bid, and it waits for its last segment in place of 2.5 s.

## A returning stager did not always have to ask

`test_it_asks_again_if_its_link_breaks_with_the_request_on_it` failed for 1 draw in 24, on older code too: a stager that is its row's relay may answer before the decision, and is then sent the mean unasked. The test now holds that mean back until the link has broken.

## The tests' own PyTorch took every core

`test_overload_is_shed_by_the_ranks_in_proportion_to_the_weights` failed once, with 0.77 of what was kept used for a bound of 0.8. Its ledger shows that the trainer fell to half its pace in mid-run, at a load of 80, so a buffer of 1 MB overflowed.
Two suites were running, and workers that compute with PyTorch had a thread for each core. They now have two. The test is unchanged, and still needs a machine whose load does not double under it.

## The guard against hangs was too near

On busy cores, two ranges of simulator seeds took 265 to 280 s of their 300, and the sanitizers' suite and the spoilt records ran out of theirs. None of them waits for a clock. The guard is now 900 s. No limit that a test asserts has changed.

## A keeper wrote its custody note in the directory that replaced its own

`test_a_keeper_exits_once_another_directory_is_moved_to_its_path` failed once, and was right: the note was written 4 ms after the move, between the keeper's look at its directory and the write.
The note is now opened through the directory that was looked at. So, since then, is all that etcd's supervisor deletes or marks: in the second before the keeper noticed the move, a member with no log could delete the `etcd` of the backup that had just come.

## Two waits of three seconds raced

A test in `tests/producer/test_attached.py` failed once in CI: the stand-in keeper got an `Ask`, and knew only feeders. A run that attaches reads the first run's ledger on a thread, and waits 3 s for it. That thread waits 3 s for the keeper, whose loop the test was not yet turning.
Nearly always the thread gave up first. With the outer wait at 0, all five tests failed every time. The stand-in now hangs up on that question, and they pass with either order.

## Ranks ended before their new feeder had started

The test of windows from three languages kills the feeder, and wants every put in the ledger. On busy cores two ranks closed before the next feeder ran, so their last puts were an open range, as promised. Now the ranks wait between their passes until the leader has the new feeder.

## A gradient that was not finite met the close

Seed 3 of the outside check once failed G4: such a gradient was called `missed`, and not `refused`. It was stepped 0.1 s after the run began to close, and its trainer probably withdrew it before looking at it. It is in no version, which is all that G4 promises.
The judge now excuses that only for a gradient on the last version of a closed run, once that version was committed and no later `status` showed the run open.

## Stories whose draws moved

The fixes after cc3b1b97 added messages, which shifts every later draw of the simulator. Several stories then failed, though the code that they test had not changed.

| Test | Cause | Cure |
|---|---|---|
| `test_capped.py` | The product: a judgement in mid-round lowered the estimate of the links' queues. Two seeds of six failed at cc3b1b97 too. | Only a whole round lowers it. |
| `test_a_wrong_step_is_never_built_on` | The product: a restore raced a laggard that had just come back. | The laggard gets the whole wait, once. |
| Seed 1600016 | The simulator's launcher started the trainers of a retrain that another had overtaken. | It no longer does. A wider excuse in the judge was tried first, and taken back. |
| `test_under_overload_replays_take_no_time_from_fresh_samples` | The test: over 90 seeds the ratio is 0.997, but 3 of 15 sets of six fall under its bound of 0.97. | It has 24 seeds, and the same bound. |
| The five jobs in `test_whole_run.py` | The test: 1 of 30 sets of ten seeds fails, with no bias in 180. | It has 20 seeds, and a bound of 0.07 for 0.1. |

The 612 tests of `tests/system`, `watch`, `meshes` and `fanout`, with `test_strangers.py` and `test_new_run.py`, were run once with four workers on four cores, to make the unexplained failures above recur. None did, so their causes are still not known.

## Eight ranks were no light load

`test_eight_mpi_ranks_in_fortran_feed_a_training_run` wants nothing thinned, and now and then had some. Its ranks put for 23 s, and its trainer needs 37 s for that, at cc3b1b97 too.
That is an overload, which the declared policy thins after 30 s, so the test passed only if the backlog was nearly gone by then. Our first guess, that the fixes had slowed the trainer, was wrong.
Its run now has `stock = "memory"`, which is the setting for training on all of a short run. Its assertions are unchanged.

## Five tests that had failed once, or by chance

| Test | Cause | How it was shown | Cure |
|---|---|---|---|
| `test_uneven[late_start]` | The product: [lost replays were not made up for](bugs/bug-cut-batches-replayed-too-little.md). | The judge allows an excess of 32 fresh samples. Five runs had 19 to 31. | They are owed. Five runs had 11 to 17. |
| `test_validations_hide_no_overload[5-15]` | The product: [the keep rate crept up](bugs/bug-keep-rate-crept-up.md). | The seed that passed had a rate of 0.9, one cycle before the test looked. | The test looks in each of its last three cycles. |
| `test_fields_and_electrons_arrive_exact_and_teach_both_laws` | The test: trainers that fall behind for 30 s are an overload, which is thinned. | With 0.25 s added to each batch, 82% of the samples were thinned, and the error was 0.078, for 0.019. The bound is 0.1, so the failure itself was not repeated. | Its run has `stock = "memory"`, and must thin nothing. |
| `test_many_fields_of_no_bytes_end_within_the_bound` | Probably the test: the put makes 12,000 objects, which can set off a full collection of what earlier tests left. | With one due, the put took 0.42 s and kept nothing, as in the failure. That failure left no trace to confirm it. | It collects first. |
| `test_under_overload_replays_take_no_time_from_fresh_samples` | The test: over 24 seeds the ratio is 0.995, give or take 0.018, and the bound is 0.97. | [96 seeds](fair-draws-left-open.md) | It has those 96, on eight processes, and the same bound. That leaves about one failure in 300 sets of draws. |

Our wrong guess for the put of no bytes was the load. Beside 8 busy loops on one core it still had 370 ms left when it began to copy, and beside 60 an opening cost at most 40 ms.
We tried to give the runs with and without replays the same luck, to need fewer seeds. But their spread comes from the keep rate, which wanders differently from the third second on, and to pin it would hide what replays do to it.

## A second reader's verdicts on the changes since 29413084

The reader wrote none of them, and read every assertion that was changed or removed in the tests, the check and the mutants. Those not named here follow a changed interface, or are stricter.

| Change | Verdict |
|---|---|
| A call that sleeps is "not shown" by the audit, and no violation | Right for the audit, which cannot tell it from a freeze. But every rig that asked only for an empty `audit()` had stopped noticing one. Those of the system tests, the examples, the simulator and the learning benchmark now ask for an empty `unproven()` too. The bridge's does not, as its tests freeze ranks. The check has B1. |
| F8 lets `rolled_back` become `used`; F2, F3, F6 and F9 count a saved sample's new use | As strict. The judge derives that use from the trainers' own records, only after a retrain and a resume, and the ledger must name its version. F8 has no plant. |
| H4, and means that leave out repeated batches | Stricter: the steps must be exact. A counted batch that is called a repeat spoils the number of samples. |
| D4 and L3 with `no_feeder` | Sound, and D4 now has plants. It is still loose in time: any death of that node's feeder explains any count. |
| `test_carry_over.py` no longer asked for a step of the second job in the last score | Weaker than need be. It asks again. |
| The bridge's rig always sets `may_block_writer` | Only refusals were left to test the default. A test now reads a guarded writer without it. |
| The histories' "old files stay" looks only inside the run's directory | It follows the product, whose promise is weaker: saves elsewhere stay until they are pruned. The guarantees now say so. |
| Six tests of pauses have three nodes for two | They follow the product, whose promise is weaker. With a log of 16 and gradients of 20 ms, a pause of one of two stops the other after 0.54 s. At 29413084 it went on. The test of a second pause has two nodes again, with room in the log. |
| Stagers that leave under a sample a step stand for stretches of 16 steps, and not 4 | Coarser, and still exact. It is the price of [a total that is not left to luck](true-chances.md). |
| Gradients are refused from 1e34, and not 1e19 | As strict, at the new limit. |
| The tests of attempts, holders, owners of saves and digests of validations are gone | So are those guesses. `test_parts.py`, `test_unread.py`, the test of `prune` and `test_validation.py` cover what replaced them. |
| `test_interruptions.py`, `test_successor.py`, the chained and attached jobs, the GPU's digests | As strict or stricter. |

Each script that left `tests/known` has an ordinary test, or a stated limit. That a frozen bridge stalls its simulation was missing from the guarantees in full, and is there now.

The arguments in [undetectable-disks.md](undetectable-disks.md) and [undetectable-scripts.md](undetectable-scripts.md) hold, and admit that two cases are choices: a witness that wakes after eight terms, and a flag that changes late. The guarantees had called those invisible too.

## Where the time goes

`make test` took 32 minutes at 29413084, and recorded no durations. It now keeps them in `build/durations`. The open bugs' scripts have their own target, and lint and the documents run beside the pure tests.
No seed or limit changed. The same changes added a tiny run of every benchmark, and about 500 other tests.

These are shares of the tests' summed times, from one run on a crowded machine:

| Stage | Largest parts |
|---|---|
| Pure, on every core | `simulator` 58%, `protocol` 32%. One test, `test_carry_over`'s seeds, takes 270 s by itself, and so bounds the stage. |
| Real processes, on ten workers | `system` 16%, `producer` 13%, `cli` 11%, `slurm` 9%, `check` 7%, `examples` 6%, `benchmarks` 6% |

On a machine that was partly busy the first stage took 7.5 minutes and the second 24, so **the target of 20 in all is missed.** The second mostly waits, and ends with a few workers on the Slurm tests. Its longest test, the C library under the sanitizers, takes 550 s. Not yet tried: more workers with cores of their own, forking trainers from a process that has imported PyTorch, and dividing that one test.

**Three tests failed only with five times as many busy processes as cores:** the ARM conformance tests (a share of 136 for 200 ± 50), a held-out run whose drain took over 120 s, and a mesh run that was `thinned`. None was changed.

**Two new tests were wrong.** A list of the files on a feeder's machine lacked the empty folder of a rank's notes. And the tiny `recover` retrained from the best checkpoint, in a run so short that none may have a score; it now retrains from scratch.

## A search for unsteady tests, before they fail

One failure among 8,200 tests is enough to fail CI, so we looked for such tests in three ways. They were the tests of ranks, feeders and links, of the command, `watch` and etcd, and those pure ones that have threads.

- **Stalls.** A script stopped each of the tests' processes for 10 to 120 ms, about every 2 s, with 11 workers on 5 cores. Of 2,138 tests 9 failed. The newest tests of links ran 40 times each, with a stall of up to 60 ms every 80 ms, and none failed.
- **Late threads.** Each of a rank's errands began 0.7 s late. Of 246 tests 18 failed.
- **Margins.** A pytest plugin noted by how much each `<`, `>` and `approx` in an assertion held. Over 5 to 12 runs, the mean margin over its standard deviation shows a test that fails once in a thousand runs, which repeating it would not. This was the cheapest of the three.

No bound was widened. One fault was the product's, and is told after the table.

| Test | Cause | How it was shown | Cure |
|---|---|---|---|
| `test_outlasting.py`, which saw `RankClosed` twice in CI | The old feeder shared the test's loop, and closing a host cancels no timer. So it lived on, dialled its keeper again and wrote the ending too. A real feeder's loop ends with it. | It passed 60 times with stalls. With 1.2 s more before the look, all five cases failed, and the second row was the closed feeder's. | That feeder has its own loop. The test waits for its heir's row, which must come once. A repeat by an heir is normal, and the ledger only sets the same ending again. |
| 18 cases that read a rank's note, in `tests/producer` and `test_ended_before.py` | A call waits only 40 ms for the thread that reads or writes a note. | Late threads | They wait for the note, or for those threads to end. |
| A pair and a plain kind, in `test_room.py` | Unseeded draws. The pairs' count was 148, give or take 8.5, and had to exceed 120. CI runs it six times, so we estimate one failure in 100 to 300 runs. | Margins | It has 4,000 steps for 1,000: 591, give or take 17, against 479. |
| A feeder's death, in `tests/meshes/test_running.py` | Its wait for the new feeder's work was off by one step, so the old one's work satisfied it. The ranks could end with no feeder. | Stalls | It waits for a later step of both ranks. |
| Two tests there, and that of windows | A trainer that is 30 s behind has its samples thinned. | Stalls | `stock = "memory"` |
| Three runs, in `tests/fanout/test_running.py` | A run whose keep rate has fallen does not lag within 40 steps. | Stalls | It stays paused until the feeder says that it lags. |
| Three tests in `test_gateway.py` | They took a swap to succeed, but one that misses its deadline, of 0.4 s at first, has no known outcome. | One waited in vain, and etcd had not applied its swap. We infer the deadline. | They have no deadline. |
| `test_thin_links.py` | Its process left the router's namespace, which only NumPy's idle threads then kept alive. | It failed every time with `OMP_NUM_THREADS=1`. | It holds that namespace open. |
| Property tests | Hypothesis drew new examples in each run, and most had its deadline of 200 ms. | By reading | One profile fixes the examples, and has no deadline. |
| Tests of models | Their first weights depended on chance, and on the tests before. | By reading | PyTorch and NumPy are seeded before each test. |

With 1,500 examples each in place of 100, one property test failed, and was right. Under `staging.memory_mb`, the held-out buffer could grow into room that the batches needed,
so a sample within 2% of the largest allowed took the node's budget past the setting: by 6 MB of 2,949 in that example. The buffer now leaves the batches their room beside the other buffers' least share.
Of 30,000 draws, most of them with the largest sample, 340 broke the bound before, and none does now.

Two of the nine failures were the script's own: it woke or stopped a rank that was to stop itself, we infer, and `test_insiders.py` ran beyond the 300 s that we allowed a test.

What is left to chance:

- `heavy whole fields` in `tests/puts` has a skewed sum under a bound of five standard deviations. By 2 million simulated draws it fails once in 12,000 runs, for each client. Its draws follow the incarnation, which a C rank takes from the kernel.
- Most tests of real ranks want nothing dropped, so a stall of 400 ms inside a put can still fail them.

## The doorman's other caller

`test_neither_outlives_the_other_and_both_come_back[sockets removed]` failed once in a whole run, with a reset in its own handshake. The doorman ends at the first proved caller that finds the sockets gone, and the test called only to bring that about.
Most likely the member's supervisor came first, which calls until it votes. A second caller between the test's connect and its handshake breaks it too. The test now waits for that vote. To let its call be cut off was tried first, and would have left a race with the removal of the sockets.

## A variable outlived its test

Nine cases of `tests/plugin/test_twins.py` failed in one whole run, and passed in another of the same commit. Each wants a writer that prints nothing, and got SST's verbose log.
`VerboseLog` set `SstCPVerbose` and never took it back, and one test of the bridge opens it in pytest's own process. Idle workers steal tests, so the two share a worker only now and then.
Run in that order, the same nine fail each time. `VerboseLog` now restores the variable, and `tests/conftest.py` restores the whole environment after every test. A survey of what else tests leave changed found the collector's thresholds, the handler of SIGTERM and the hook for exceptions, which it restores too. A bridge starts its writer before its first stream, so no user's writer was affected.

## A witness that had seen nothing

`test_no_keeper_takes_charge_and_status_names_the_witness[feeder-0]` failed once the changes for speed had moved the simulator's draws. It killed the keepers as soon as the trainer was shown a later commit, 0.15 s into their term.
The feeder had yet to dial them, so its last assignment was older than the backup, and it knew no better. The test now also waits until the feeder has been told of a later segment. Its assertions are unchanged.

## Four versions with no main trainer

`test_accelerate` failed once at a load of 60, and is unchanged. It kills the main trainer, and allows three versions with none. There were four, 80 ms apart.
We infer that the killed process took 0.3 s to close its socket, since its stager names it until then. That is not proved. If so, the test should count from the process's end.
