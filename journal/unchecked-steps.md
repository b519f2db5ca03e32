# A step waits for a second node, and members and roles stay while they live

Four bugs had one shape: a timer stood in for something that the leader could know. This entry ends 5010, 7036, 2030 and 1019.

## 5010: a wrong step was committed while the only other node was away

**The problem.** A machine that gives the same wrong bits twice is found only by another node. [Three attempts](bugs/bug-5010-late-peer.md) had each closed one way round that: a commit waited 5 s, and rounds waited for a slow gradient.
With a log of eight updates, a pause of 1 s still had the sound node load the wrong weights as a snapshot.

**The choice.** A step that nobody else has computed can be committed, undone, or not built on for long. The first is a wrong answer, and the second throws samples away at every pause. So the run waits (`protocol/round/checkers.py`).
One number, the first unchecked version, goes out in each assignment. Logs keep its update, donors and followers hold later states back, and a trainer does not skip it. `PEERS_CHECK_S` and `is_swamped` are gone.

| Question | Options | Chosen |
|---|---|---|
| How far may one node run ahead? | The log, which is 2 updates for a large model; or a trainer's backlog, usually 16 | The larger. The trainer that is ahead has no backlog, so that memory is budgeted already. With 2, a far slower peer would have cost eight times what it did. |
| Where is a donation held back? | The leader names no donor; the joiner does not load; the donor does not answer | The donor. The newest version is nearly always unchecked for a moment, so the leader would seldom name one, and a request can be answered with a later version anyway. |
| Who can still check? | The stager's word that it needs a snapshot; or the leader's view of the log ahead | The leader's. A stager is told that nobody has an update whenever the holder is silent for a moment. |
| Which steps are awaited? | Every lone step since the commit; or those after the last that two nodes computed | The second. Nobody is given an unchecked state, so an earlier lone step was one that nobody could check. A new leader also sees false gaps, for which a large run would have waited. |

All but the chosen options were ruled out by reading, and not built.

**What was nearly missed.** Stagers take turns at keeping older updates, so a log could drop the very update that the paused node was to keep. And a trainer that applies updates slowly chose a snapshot by itself, which no gate at the leader would have seen.

**Cost.** Of two nodes, one that pauses or validates stops the other after 16 to 256 versions: until it is declared lost, or for up to `wait_for_trainer_s` if its stager answers. In the stories a pause of 12 s made under 16 versions, and the wrong step was undone.
With three nodes and one paused, 64 versions of 0.1 s took under 8 s, with a log of 2.

**What is left.** Once the peer is lost, dead or given up, the run has one node, and a fault that repeats itself cannot be found there.

## 7036: a flapping node blocked a restore

Each silence counted as that of a node that may hold any version. Now a node's last word stands if all its trainers wait for a snapshot, and the leader has named it no donor since the heartbeat that it last answered.
`Silence.tla` shows that both halves are needed. The plan covered only blank trainers. Two more cases had the same cause: a flapping node that holds an older, unsaved version, and one that has the run's only trainers, whose silence made the restore look unwanted.

## 2030: a row that was cut from the leader alone was declared lost

The plan was to refuse `group_size = 1`. But rows may differ in length already, so a row that finds no relay to borrow now joins another row, and nothing is refused.
A row that is all silent gets 5 s to call by way of a standby, however short `lost_after_s` is, and one that calls is kept. That ends at `wait_for_node_s` or the close: nobody may ever be able to call it, and the close waits for every member.

**A wrong guess.** At first any cut-off row joined another at once. That forestalled the takeover when two of three nodes were cut off, and left a leader that could call only one. A majority now waits the 5 s first.

## 1019: the main trainer was replaced while it lived

The role moved when the trainer had been silent for `lost_after_s`, which a validation is. It also moved when its stager was sidelined, or a new leader had yet to hear that stager. Now only death, leaving or a lost node moves it.

A validating script reads no message, so no message can tell it that its node is cut off. Its stager keeps a lease in the shared memory (`protocol/replica/main_role.py`).
To renew that at each assignment would be wrong twice: assignments may still arrive when statuses do not, and a stager that wakes reads old ones. So the leader echoes the time of the last status that it heard, which costs nine bytes a member.

**What is left.** A whole node can freeze between `is_main` and the script's write. Nothing can fence that, so the guide puts the version in the file's name. A main trainer that hangs for good keeps the role, and nobody logs until it is ended.

## Tried as real processes, by somebody else

Roles were started by hand in network namespaces, on crowded cores. A step hook added 1,000 to a bias on one node, while the other's script validated. Three things broke, each where a validation met something else.

| What happened | Why | Now |
|---|---|---|
| The validating node's stager was restarted, and the wrong step was committed. | The trainer woke and took that step from the dead stager's memory. The new stager saw it differ, had no update to repeat it with, and had it reloaded. The story of a restart had paused the old stager first, so no update lay unread. | It fetches that update, which the log keeps in any case. To dispute without a repeat was shorter, but one flipped bit would then undo sound steps. |
| Of three nodes, the main trainer validated across the close, and nobody saved. | It loaded the last checkpoint, which names nobody, while the others knew that it had the role. Before, a long validation had lost it the role. | After a snapshot the lease alone tells. The role moves only to a contributor, so no snapshot that it can load is from before its turn. |
| Of two nodes, `close()` raised while the other validated. | It waited `leave_timeout_s`, 300 s, for a commit that may wait 1,800. | That wait is not counted. The stager says so in the shared memory, as a time that runs out: a flag would have stayed set when the keepers died. |

Once in six runs on crowded cores, an Accelerate trainer that woke just after the close raised "look its last gradient up in the ledger". By its log and the code, it had read its dismissal, then stepped a batch that its `Loader` had fetched ahead, and found its stager gone. Such a gradient is now missed. No test forces that order.

**What held.** The wrong step was undone after a pause of the whole node, and after a restart of the leader. `status` named the node and the version in every wait that we looked at. A node that froze for good was given up, and training on then had its time.
`is_main` came back after an outage of all keepers. Under Lightning, Accelerate and teams, one trainer had the role at the end.

**What is left.** The wrong step is committed if the validating trainer leaves without another step, or `stop --patience-s` runs out: both rest on one node, as the guarantees say.
`is_main` is false from a stager's restart until the trainer's next call, so a script that saves straight after a `break` then saves nothing.

## What the whole simulator then found

These changes were merged before all of `tests/simulator` had run. Nine of its tests failed, for six causes. Two causes were older, and new schedules met them.

| Symptom | Cause | Now |
|---|---|---|
| Six nodes, cut from each other, stopped after 16 versions. | Rounds waited up to 60 s for five checkers that no update could reach. | Of three nodes or more, no round waits for a quarantined node. Once the log has moved on, those steps rest on one node's word. |
| After that cut, only 3 to 5 of the 6 contributed within 20 s. | The first two joiners became checkers of the three or four steps after their snapshot. At 2 s an update, the other three were refused the newest snapshot for 4 to 6 s. | A node that has loaded a snapshot is not awaited for steps that were free to be copied by then. |
| Of two nodes, one with a slow optimizer step never contributed. | It could no longer skip ahead, so its lag, and with it the extension that it asked for, grew faster than it could earn that. | It is *in step*: rounds wait for it without rationing, for 12 gradients, and then it tries again by itself. The run could go no faster anyway. |
| The main trainer was replaced under its lease (seed 550008). | The lease grew with the leader's patience, 1.3 s, to 4.2 s. The next leader's was 0.08 s, and it declared the node lost after 1 s. | The lease goes by `lost_after_s` alone. |
| All trainers paused for 1 s, and one gradient of six counted. | Older. Each was held to be 1 s late, and so still paused, though it was moments from done. | The delay that even the first gradient had is not counted against the rest. |
| No version for 10 s after a retrain (seed 1600005). | Older. A new leader left a keep rate of 0 alone for 6 s, until a dead feeder was declared lost. | It steers once it has heard of every rank. That needs `simulation.ranks`. |

**Wrong guesses.**

- For the lease, that a status can be much later than the heartbeat that it answers, from which the leader counts. The seed still failed. The gap is real, by reading, so the lease now runs from that heartbeat.
- For the cut, to pass over a checker that has asked a donor in vain. That takes 3 s to find out, and one of the five still held rounds up. The quarantine is the leader's own verdict, and comes sooner.
- That waiting for the slow trainer's gradient was enough. The pair made 59 gradients in 40 s, where the test asks for 80. Its digest came last, just after the leader had asked for repeats, so it took every other step twice. It now repeats only if the next assignment still asks.
- That the retrain's seed came from the new waits. It has one node.

Letting the slow node skip again was ruled out by reading: that is 5010.

**One test was replaced.** It had the slower of two nodes wait to skip ahead, which is now forbidden. The same story runs with three nodes, of which two die, and with two while the slower is in step.
