# A digest counts once two computations agree

## The problem

The leader holds no model, so it learns each version's state from the replicas. It used to take the digest of half of them, and to mend its mistakes afterwards.
Six open bugs came from that, and each earlier fix had added a mechanism and left a remainder.

| Bug | What happened |
|---|---|
| [330](bugs/bug-330-a-lone-replicas-wrong-step.md) | A lone trainer's wrong step was saved. |
| [301](bugs/bug-301-minority-wins-the-vote.md) | A wrong step won while the sound replicas were slow or cut off. Simulator seed 114059 drew this. |
| [235](bugs/bug-235-new-leader-takes-two-votes-for-one.md) | A late vote was lost with its leader. |
| [364](bugs/bug-364-outvoted-replica-scores.md) | TensorBoard kept the score of a version that was overruled later. |
| [230](bugs/bug-230-deadline-undoes-confirmed-versions.md) | A stop's deadline found the vote short, and undid all since the last commit. |
| [827](bugs/bug-827-pause-of-the-largest-node.md) | A pause of the node with most trainers stalled the rest. |

All have one cause. A wrong state bears no mark, so with one computation in hand the leader can only guess or wait.

## The options

| Option | Why not, or what it costs |
|---|---|
| Wait for a majority | It is bug 827, and does nothing for a lone trainer. |
| Go on, and overrule later | This was built: an electorate, late votes, held commits, probation and kept bases. Versions were still built on wrong weights, and a commit still made them final. |
| Save a snapshot to the stager in every round | It took 5 ms for 1 M parameters and 32 ms for 10 M, and ends only bug 230. |
| **Repeat the step from a copy, where no peer confirms it** | Chosen. It costs a copy of the state in small runs, and a second step for a trainer that is alone. |

Repeating had been turned down for bug 330, because a hook that also moves something outside the replica would act twice without a word.
What made it possible was to be told: a hook that writes is declared to the `Trainer`, and may run twice. Every other hook is left out of the repeat, so one that writes is found out at the first update.

[The protocol](../docs/protocol.md#the-vote) has the rule. A digest on record is final, so nothing is ever taken back, and nobody waits for a majority.

## What it costs

Processor time of one thread, in ms, with fused Adam in `float32`: the median of ten updates, and the worst in brackets. The machine was busy with other tests.

| Parameters | The step and its digest | Taking the copy | Repeating: putting back, the step and its digest |
|---|---|---|---|
| 1 M | 2.2 (2.5) | 1.2 (1.3) | 3.7 (3.9) |
| 10 M | 15.1 (18.1) | 9.3 (10.8) | 24.7 (29.0) |
| 25 M | 32.2 (43.2) | 20.2 (25.7) | 56.7 (67.2) |

So on a processor an update takes 1.6 times as long in a run of up to four nodes, and 3.2 to 3.4 times as long for a lone trainer. The passes are as before: [told, not guessed](told-not-guessed.md) has whole steps.
A run of five nodes or more pays nothing while three take part in each round. `test_what_a_calm_run_pays` counts the copies and the repeats. Nothing was measured on a GPU.

**The copy is not hidden,** as it was expected to be. The plan was to take it while the round is being summed. But a version's digest goes on record only with the *next* version,
and until then the replica may be asked to repeat its step, or to go back. So the old copy is needed up to the moment that the next update arrives.
Two copies in turn would hide it, for twice the memory. That was not built.

## Where the plain rule is not enough

Each of these has a guard in `protocol/round/vote.py`.

- *Two replicas on one node* may share its fault. They confirm each other only if the run has no other node.
- *The first to repeat* must not win against a peer that is about to do so too, or a machine that is always wrong would win by being fast.
- *A repeat is second best,* for the same reason. While nothing waits for the digest, a peer that is near gets its turn.
- *An abandoned split stays abandoned.* Otherwise the side that is slower to go back to its copy is left alone, and wins.

## Two bugs that were mended beside it

- **[366](bugs/bug-366-close-returns-beyond-the-commit.md).** `close` went on applying updates while it waited, and so could return with a version later than the commit.
  A trainer that leaves now stops at its own last version, and the leader says whether that is saved or undone.
- **[810](bugs/bug-810-slow-trainer-never-contributes.md).** An outpaced trainer skipped ahead only while a timer said that the run was moving, which it never did in slow rounds.
  The leader knows whether a live replica is current, and now says so in each assignment.

## Three faults that testing this found

- A trainer that had gone back to its copy waited 0.6 of `lost_after_s` for its commit, for replicas that could not exist. Where every trainer is blank or is leaving with an older version, the wait is now 1 s.
- A story about a frozen node passed with its own seed, and failed with 5 of 25 others. The node woke 0.8 s before `wait_for_node_s` ran out, took 1.6 s to join again, and its training was undone 11 ms after that.
  A node that has just joined again now gets 2 s to answer, once. Three of those seeds still end in a restore, as the node has not reached the leader when its wait runs out.
- A story about a lost checkpoint failed with 6 of 25 other seeds, and had done so before this change. After a restore, the stager answered the leader with the restored file, whose number is older than its version.
  The leader refused that, and by asking again kept it in the stager's memory for ever, so the checkpoint was never saved again. The leader now takes the very file that is missing.

## What is left

- A machine that gives the same wrong bits twice, while no peer answers, cannot be caught by any rule.
- In a large run nobody has a copy. If every node but one dies within one step, that version cannot be confirmed, and the run goes back to its last commit and says so.
  That was [bug 2016](bugs/bug-2016-no-copy-in-large-runs.md), since whose fix every replica has one.
- `Commit.overrules` is still read, by the ledger and its audit, since stored runs may have it. Nothing writes it.

## How it was checked

- `tests/model/Agreement.tla` has the rule with no timer in it, and six planted bugs, each of which breaks an invariant.
- The simulator's check used to count who was alive before it blamed a wrong step. It now fails on any wrong step that goes on record.
- `tests/protocol/test_two_computations.py` and `test_vote.py` have the stories.
- Seeds 9170000 to 9170499 passed, with 8,540 faults, 24,698 versions, 15,702 repeated steps and 76 restores. The longest recovery took 7.8 s.
