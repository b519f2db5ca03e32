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

`keeper/throttle.py` keeps what training used lately, plus a correction that holds the buffers' *peak* fill at 0.7.
The peak and not the mean, because a step arrives as one burst: a mean of 0.5 can hide a buffer that overflows at every
step. Feeders report demand averaged over whole steps, because a fixed window that holds now one burst and now two would
make the rate swing, and a swinging rate favours some times over others.

The rate stays at 1 until the buffers first pass 0.9. Otherwise a light load would lose samples while its trainers are
still importing PyTorch.

## The buffer

Eviction is by whole blocks. Judging a block by its worst or its middle ticket would favour heavy ranks, whose lots are
cut into many blocks, some of them all low tickets. So each block is judged by one of its tickets drawn at random, which
gives every sample the right chance. Batches draw from sixteen open blocks at a time; drawing from all would leave every
block half used, and half the buffer wasted.

Half of each batch is replayed from a reservoir over the whole run. Measured before the design: error 17.2 with that,
30.9 with no replay, and 16.5 for shuffled offline training.
