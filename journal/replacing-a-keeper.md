# Replacing a keeper in a live run

## The problem

With one keeper of three gone for good, a run went on, but the next loss stopped it. The cure was `headrace move`: stop the keepers, gather their directories, move, and hand them out.
A Slurm job did nothing until a second keeper's node failed. Then it started everything but the simulation anew, from the last periodic checkpoint.

The obvious try was to put the new address in the new machine's `run.toml`, and start the keeper there. It added itself to the live etcd as a learner, and failed every second.
A later move to that address then failed in about every second run: it took the members in the order of their random ids, and gave the lost voter an address that the learner still had.

## What it gains

`python -m benchmarks failures --only keeper_swap` fails the three keepers' nodes in turn, in a job of seven nodes on real Slurm. Each of those nodes trains too. A version takes about 0.3 s.
The figures are from four cores of a busy machine, which other tests shared.

| | Longest gap | Versions undone | Keepers replaced |
|---|---|---|---|
| Before, one run | 12.6 s, at the second failure | 27 | 0 |
| After, two runs | 0.9 and 0.5 s | 0 | 3 |

The first of those two was read from its ledger, as the benchmark's own last step was still wrong.
The samples that were lost with the three stagers were 3,001 before, and 2,557 and 25,187 after. In the last run the leader was lost twice, and no leader saw the overload until its last 15 s, so the buffers were fuller.
The logs suggest that each new leader needs over 20 s to see an overload. That was not followed up.

The gap is that of losing a node, with the leader if it was there. The replacement itself adds none that shows: the two other members of etcd stay the quorum throughout, and neither restarts.
From the job's order to the new keeper's vote took 5 to 6 s, with the start of its Python.

## Where the addresses are kept

| Option | Why not, or why |
|---|---|
| Rewrite `run.toml` everywhere | Each machine has its own, and it is the user's. Some twenty places read the list, and several compare it to tell one job from the next. |
| Put the list in the commit pointer, and in every assignment | One order for all, but the pure machines of the leader, the stagers and the feeders would all change. And a move, which has no leader, would have to undo it. |
| Have each process ask a keeper now and then | Thousands of feeders would call three keepers for news that hardly ever comes. |
| **Forward the old address, and let the links carry the news** | Chosen. `run.toml`'s addresses stay the keepers' names, and only `dial` looks up where each is now. No pure machine knows of it, and a run with no replacement sends nothing more. |

The news is a set that only grows, so it needs no order. Of two replacements of one keeper, that with the later commit pointer's serial wins. An address is never used twice, so a move to new addresses needs no clearing up.
It rides ahead of a few kinds of message, and not on every link as it opens: some links become stripes with their first frame, and a request to join travels inside the handshake.

**The price.** A machine that hears nothing while all three are replaced has no address that answers, and needs a copy of the note. The first test met this itself, with the third newcomer.
And whoever dials a replaced keeper's exact host and port is forwarded, so nothing else of the run can listen there. Stagers and feeders take ephemeral ports, which the launchers never give a keeper.

## Why no commit is lost

A replacement is the loss of a disk, which [the keepers already survive](etcd.md), with three more dangers.

| Danger | Guard |
|---|---|
| The old keeper is only cut off, and comes back | A majority have the news on disk before the newcomer starts. They take a heartbeat for that place only from a link that has told them the same news. The old keeper hears it in answer, and exits before it can repeat it. |
| Two newcomers for one place, or the old one again, make four voters | etcd takes one learner at a time. A learner is promoted only if it knows every voter's address, and after it has removed those that were replaced. |
| The operator is wrong, during an outage | An empty keeper that answers the roll call would do what `go-on` does, without its check of the witnesses. So a replacement needs a keeper in charge. |

The second guard also refuses the obvious try, by etcd's own list of members. Asking the other keepers was the first idea, but one with a stale `run.toml` could then have stopped a sound one.
**It has a gap:** if the lost keeper's member had just been removed from etcd, to join again, nothing there shows that the place is taken. The keeper under the edited list then joins etcd, and the others never call it. It gets no files, so `status` should call it behind, and starting it with `--replace-at` and its own address should mend that. Neither was tried.

The newcomer counts for a checkpoint or a segment that it has itself synced, from its start. To leave it out of those would have it chase each commit afterwards. But no commit is shown on the strength of its note of the ledger, and it does not vote, until its copy is whole.

## A wrong guess: when it has caught up

At first it waited for repair's own `caught_up`, which a close uses. In the outside check that took 5, 13 and 30 s. Repair looks four times a second, and a busy ledger's end moves more often, so it is seldom level with the very latest.
Now the goal is the first commit pointer that the newcomer confirms. No later file can have been counted on its predecessor's disk.

It then took 7 and 12 s, in another seed, and the files' times show where that goes. Each segment names the one before, so they are fetched one at a time: 221 in 11 s, on a crowded machine. Compaction bounds their number. Fetching several at once was not tried.

The first version also held every restart of a replacement back in this way. With all three replaced and one file lost, nothing would ever have been committed again. Only a keeper that has no vote on its disk waits now.

## What has checked it

The outside check's `keeper_replaced` found no violation in two seeds, with three and with five keepers, and five replacements in all. There the newcomer has an empty disk and other ports, on the same machine.
The simulator and the model have no change of address.
