# Weights for rare events

**The problem.** Under overload every sample has the same chance. A burst that fills 2% of the tiles is then lost as often as calm plasma, though it is what the model most needs. Weights existed only for whole kinds and ranks, in the settings.

**The decision.** A kind declares `max_weight`, and a put gives `weight`. Weights are rounded up to powers of two, and each such *class* is drawn by itself. The put stays one entry, one copy and one receipt: its priorities count the winners, heaviest class first, and no block crosses a class. `ring/weights.py` has the rule.

## The options

Only the last was built. The others were reasoned.

| Option | Why not |
|---|---|
| Each class becomes a put of its own, as first planned | Up to 11 entries and receipts for one call. They must share one copy, find one target and count as one box of a domain, so windows, chains and the census would all change, in two languages. |
| Priorities ordered by draw over weight | Runs with different keep rates could then take prefixes, as they do now. But every block would mix chances, and nothing downstream has a chance for each sample. |
| The feeder decides, from a copy of everything | The receipt could not say what was kept, and a put with no winner would still be copied. |
| **One put, whose winners are listed class by class** | Only the feeder's map from priority to tile changes. The ledger, the stagers' ranges and the trainers are as before. |

The price is that `index` only names a sample of such a kind: `position` says which tile it is. And two runs on one ring each have their own map, since they have other winners.
Rows with weights are copied whole and cut by the feeder, so there is one mechanism. They cannot be ragged, and the rank copies the losers too.

**Traps that were seen before they were built.**

- Taking a class's first members in the *put's* permutation is not fair. That permutation is a rotation, so a member that follows a long gap comes first more often. Each class has a permutation of its own.
- An heir cannot read the classes of a chunk that has been freed. It needs them only to learn how many an attached run wanted, and the mark of what was sent says that.
- `weighted=True` would not do with a `domain`: lenders must copy every step in which the heaviest tile could win. So the largest weight is declared, for every kind alike.

## Through the later stages

A stager already thinned by priority over weight, for the weights in the settings, so a block now carries its own. The sifting of a backlog went by chance alone, and would have undone the weights: it now goes by chance over weight.

| `tests/puts/test_weights.py` | Heavy samples kept | Sum of 1 / `chance`, over what was offered |
|---|---|---|
| 1,600 steps of 100 tiles at a keep rate of 1/32, in pairs, with the feeder replaced once | All 3,200, with their targets | Within 2%; each row of tiles within 12% |
| A stager thins, or sifts, 5,000 blocks to an eighth | All 100 | Within 15%; exact if it sifts |

On real processes, `python -m check --seed 10 --seconds 50 --mix '{"ghosts":true,"c_ranks":[1,2]}'` is a twenty-fold overload in which half of one kind's tiles weigh 2, and ranks ask `wants` about another. In one run, the two were used at 0.98 and 0.995 of their due, and the sum of 1 / `chance` was 1.005.

In three real runs, one for each form of the code, two ranks put 1,000 steps of 100 paired tiles across a `domain`, with particles, at about 20 times what training took. Two tiles of each step weighed 64.

| Steps | 0 to 199 | To 399 | To 599 | To 799 | To 999 |
|---|---|---|---|---|---|
| Heavy tiles used, of 400: as first built | **113** | **131** | **50** | 302 | 398, all that had a target |
| With draws by weight while the backlog grows | 271 | 400 | 400 | 387 | 398 |
| And with each weight sifted apart | 293 | 400 | 400 | 386 | 398 |
| Sum of 1 / `chance`, of 20,000: as first built | 19,274 | 19,333 | 21,584 | **15,587** | 19,707 |
| With draws by weight | **28,165** | 19,240 | 19,237 | 20,084 | 20,204 |
| And with each weight sifted apart | 19,568 | 19,239 | 22,052 | 19,731 | 19,751 |

**My wrong guess** was that the stagers' rule for the settings' weights would do. For its first 30 s a load is not yet an overload, and that rule only lets a favoured block join the backlog later. Heavy blocks so piled up among the newer ones, and were thinned with them.
Each weight now gets draws in proportion to its weight times what has *come* of it. To go by what still waits would fade with use, and by my reckoning leave a fifth undrawn.
And one threshold for all weights left a fraction of a light survivor, which stood for 5,000. Each weight now leaves a whole number, so the sum over a stretch is exact again.

## What is left

- Heavy samples are still lost in the first 200 steps above. I take those for the ones put before the trainer was up, which no draw favours, but did not trace them (N200).
- A rank that is short of time or room draws among its puts without looking at weights. `chance` stays true, but a burst can then be lost (N201). So can one that is dropped as `too_old` or `lagged`.
- The feeder learns a put's classes only if it is copied. Where few puts are, as with one sample a put, the demand that it reports counts the others at a weight of 1.
- With a `domain`, a tile has the weight that its owner gave. Ranks that disagree get a true `chance`, but not the larger weight.
