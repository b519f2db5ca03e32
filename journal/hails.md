# Getting round a cut in one stall

**Problem.** A cut among stagers stopped everybody for up to five stalls of 0.5 to 1 s each ([N87](bugs/bug-n87-cut-stops-training.md)). And of the two ends of one broken link, one [seldom contributed](bugs/bug-7023-one-broken-link-strands-a-node.md).
Both had one cause: the leader knew only whose slices were missing. A slice shows just the first link at which it is stuck.

**Decision.** Once a round has closed, a stager whose attempt stands still sends a `Hail` to its row and column, once in an attempt. Its status names those that have not answered.
The leader keeps the side with most gradients (`protocol/round/reach.py`). Slices travel only to and from owners, so both ends of a single broken link are relieved, and no route needs that link.

All figures are **simulated,** from one seed each. A round takes 0.2 s, and each cut was watched for 6 s.

| Stagers, sides | Longest gap, s: before | With hails | And the silent kept out | Gradients used: before; now |
|---|---|---|---|---|
| 8, 2 | 2.62 | 1.76 | 0.94 | 51; 84 |
| 16, 2 | 2.79 | 1.80 | 1.02 | 70; 168 |
| 16, 3 | 2.86 | 1.92 | 1.10 | 52; 96 |
| 32, 4 | | | 0.90 | |

With one link of six stagers broken for 15 s, five trainers were in 131 versions and one in none. Now all six are in 125. The link is tried again after 200 rounds, and then ever more rarely, at one stall each time.

## Options

| Option | Why not |
|---|---|
| Report who has answered, and join those | A stager that lacks nothing hails nobody, so it would count as a side of its own. Reporting failures errs towards keeping nodes. |
| Hail whenever an attempt stands still | It does so all through the forward pass, so every round would have hails |
| Have the leader ask for hails | One more order and one more hop, and the stagers already know that the round has closed |
| Give up sooner once hails are unanswered | One lost packet holds a hail up for 0.2 s, and two in a row for 0.6 s |
| Pass slices on through a third stager | A second kind of route, where relieving uses the one that exists |

These were reasoned, and not run.

## Wrong guesses

- **That hails alone would leave one stall.** A stager that is cut from both of its relays is suspected, so it hails nobody. The leader then calls it directly, and it came back from the far side in time to stall the next attempt. Now it is left out with the far side, and comes back if it can fetch the updates.
- A hail's bytes would have counted as slices that trickle in, which makes the leader wait for up to 30 s. They are passed over.

## What is left

- Only a minority may be relieved, and each row needs an owner. So among four stagers or fewer, or in rows of two, one end of a broken link is still left out.
- Nothing here has been timed on real links.
