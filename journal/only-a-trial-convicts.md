# Only a trial convicts

**The problem.** Samples are blamed for two things, deaths and refused gradients, and each judge had its own idea of what acquits. Replays could be convicted of deaths and never cleared ([5109](bugs/bug-5109-unrelated-deaths-empty-the-reservoir.md)),
and were never searched for NaN ([2126](bugs/bug-2126-replayed-nan-drops-sound-samples.md)). A verdict on a put said nothing of its step ([7110](bugs/bug-7110-deadly-step-costs-three-deaths-for-each-rank.md)), and took more deaths than a launcher allowed ([2128](bugs/bug-2128-deadly-last-step-fails-the-run.md)).

**The rule.** A failure makes suspects, an applied gradient acquits all that it had (`ReplayBuffer._acquit`), and only a trial convicts. It holds for fresh, replayed and held-out samples.
One exception stays: a fresh sample that holds NaN is dropped at its first refusal. The counts are still in several tables, since deaths are judged by put and step, and NaN by rank.

Only the chosen options were built. The others were set aside by argument.

| Question | Option | |
|---|---|---|
| What is a deadly step's case? | The step alone | One bad rank would convict a thousand sound ones, or be cleared by them for ever. |
| | The step, once one put has been convicted | The other ranks' puts kill during that put's rests, which voids its trials. |
| | **The put and the step, from the second death** | Seven deaths for 6 or 1,000 ranks, six for 4, and five for 1 or 2. |
| How many ranks convict a step? | Three | If half of the ranks are deadly, one step in eight loses its sound half. |
| | **Five** | One in 32, for two more deaths. |
| Is a step that has passed a trial cleared for good? | Yes | One sound rank in a thousand would bring back three deaths for each of the others. So it can be suspected again. |
| When is a replay with NaN withheld? | At its first refusal | Where every sample has masked NaN, each spike would take a batch out of the reservoir, as deaths did. |
| | At its third in a row | A random crop acquits it nearly always. |
| | **When it is refused again, just after an applied gradient** | |
| What has a start achieved? | A version | A script that always dies at its second batch makes versions of replays for ever. |
| | A sample's fate | A verdict takes up to ten deaths with none. |
| | **A fate, or for ten starts a version** | |

**A wrong guess.** Trials first went to whichever suspect had failed the fewest. Replays then took the turns of the fresh puts, on which a drain waits. Fresh suspects now go first, but only after an applied gradient: without one, a replay is likelier to give it, and the other order cost a death.

**What is left.** With no sound sample to serve there is no control, and deadly samples cannot be told from deadly weights. Before the drain, a launcher still counts every crash that comes soon after a start.
