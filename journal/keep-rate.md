# Shedding overload: one keep rate, and replay

## The problem

Three times more is offered than training can take, as a matter of course. Something must go, the simulation must not
wait, and what is kept must look like what was offered.

## Options

| Option | Evidence (measured before the design) | Verdict |
|---|---|---|
| Back-pressure | ADIOS2 SST blocked its writer 1.9 s on a 2 s pause, even under `Discard`; Reverb's limiter blocks inserts | Breaks P1 |
| Drop the newest, or the oldest | Samples arrive in rank order, so this filters space: error 51 or 155, against 17.9 for random drops | No |
| Send everything, evict at random | Fair, but two thirds of all copying and sending is wasted | As a backstop |
| One keep rate for all ranks, by ticket | This | Yes |

## The controller

This is the limit by memory. The stock is now also limited in time, and tickets at a stager are drawn afresh: see [fair-over-time.md](fair-over-time.md).

`keeper/flow/admission.py` keeps what training used lately, plus a correction that holds the buffers' *peak* fill at 0.7.
The peak and not the mean, because a step arrives as one burst: a mean of 0.5 can hide a buffer that overflows at every
step. Feeders report demand averaged over whole steps, because a fixed window that holds now one burst and now two would
make the rate swing, and a swinging rate favours some times over others.

Ranks and kinds may have different periods. A rare kind's demand is averaged over its own, and the peak is taken over the longest
period among all but the slowest fifth of the bytes. With the median period, a heavy rank that stepped every 4 s among light ones at
0.1 s drove a sawtooth from 0.35 to 0.59 and always met its top; now it holds near 0.48. The price: a rare dump that does not
fit the buffers lowers the rate for everything, as a step that does not fit always did.
Measuring every kind by its own period was tried first: for one that comes in a third of the steps, by chance, it doubled the noise.

The rate stays at 1 until the buffers first pass 0.9. Otherwise a light load would lose samples while its trainers are
still importing PyTorch. What is overdue in the rings counts towards that: see [first-seconds.md](first-seconds.md).

## The buffer

Eviction is by whole blocks. Judging a block by its worst or its middle ticket would favour heavy ranks, whose lots are
cut into many blocks, some of them all low tickets. So each block is judged by one of its tickets drawn at random, which
gives every sample the right chance. Batches draw from sixteen open blocks at a time; drawing from all would leave every
block half used, and half the buffer wasted. Each gives in proportion to its size, and up to 64 are open if many are small. Taking
as many from each favoured small blocks, both here and in the reservoir: see [bugs.md](bugs.md).

Half of each batch is replayed from a reservoir over the whole run. Measured before the design: error 17.2 with that,
30.9 with no replay, and 16.5 for shuffled offline training.
