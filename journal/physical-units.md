# Training in physical units

**Problem.** The guide's own `RunningNorm` surrogate, on a field of 5e8 V/m, made no version: every batch was dropped as `non_finite`, while its plain twin learnt. Its gradients were about 1e17.
A gradient is multiplied by its batch's samples, and the test for "can be summed" was that the sum of the products' squares was finite in float32. With 512 samples that ends at 3.6e16.

## Where else a size mattered

| Place | Failed from | Now |
|---|---|---|
| The float32, bfloat16 and int8 wires, on the host and on a GPU | 2e19 / samples | 1e34 / samples, on all six |
| A float32 statistic, such as batch norm's variance | A field of 6e15 with 512 samples | Any float32: it has three lanes, as small float64 buffers had 13 |
| A float64 statistic of over 4,096 values, in a float32 vector | 2e34 / samples; and under 1e-38 it lost its digits | 1e-77 to 1e77 |
| A team's test that copies of a gradient agree | Above a norm of 2e19 it was skipped. Under 1e-23 the norm was 0, so rounding alone was refused. | The norm is taken again in float64 outside that range |
| The weights' size, for the verdict on divergence | 2e19 | In float64 |

Losses, metrics and scores already travel in float64, up to 1e200, and clipping already took its norm in float64. `tests/trainer/test_units.py` and `tests/system/test_units.py` hold all of it to plain PyTorch.

## The test for a gradient

| Option | |
|---|---|
| Sum the squares in float64 | Twice the lanes, and the squares are not what can overflow: the sum over trainers is |
| Accept any finite product, and look at the mean | An overflow then spoils everybody's round, and names nobody |
| Weight by `samples / 2^20`, and undo that in the mean | Moves the range and does not widen it: gradients under 1e-32 would lose bits, and no longer equal PyTorch's |
| **The largest product, against 2^113** | 16,384 trainers can add such values. Comparing sizes as integers also finds NaN. |

So one gap is left: a float32 gradient between 1e34 / samples and 3e38. Adam overflows there by itself, as does `clip_grad_norm_`, so only plain SGD with a rate under 1e-31, or a sign, could have used it. It is refused, and the log names the size and the cure.

**Cost.** GB/s of one core, best of 500 in the cache, twice each on a crowded machine, before and after: float32 23.0, 23.8 and 23.7, 24.7; to bfloat16 14.5, 14.0 and 13.4, 14.6; float64 18.9, 17.8 and 13.1, 14.7, as AVX2 has no maximum of 64-bit integers.
At 100 MB the crowd's noise was larger than any difference. A batch norm's part of the vector doubles.

**What changes for a run that blows up.** Gradients of 1e19 to 1e34 were refused, and are now applied, as PyTorch would. So such a run overflows its weights sooner, where it used to stand still.

**A wrong guess.** We expected the int8 wire to fail at the small end, as its least top is 2^-80. Its guard takes a finer coding there, and gradients of 1e-26 arrive within 5%.

**A mistake.** The new lanes made a batch norm's vector longer and left the fingerprint alone, so a run of format 7 refused its own script. `tests/stored` showed it. The statistics' lengths are now in the fingerprint.

## Tried from outside

Real runs recorded each trainer's batches, and plain PyTorch then replayed the ledger's versions from them. They covered a plain loop, `accumulate`, Lightning, Accelerate, and teams under FSDP2, DDP, Lightning and no wrapper,
with fields of 1e-30 to 1e20, losses of 1e-33 to 1e32, metrics of 1e-40 and 1e40, the three wires, clipping, a scaler, the average of the weights, and named maxima, minima and means, several across a resume.
On the float32 wire the exported weights were within 3e-7 of the twin's, and every extreme was exact. A team with a `RunningNorm` came within 1e-3, as the twin lacks the spread between teammates. Losses of 1e-120 and 1e40 reached `status` and the ledger whole.
Three runs that 29413084 began, with Lightning and a plateau, with an FSDP2 team, and with a plain loop, all with named buffers, resumed and matched the twin.

| What did not hold | Cause | Now |
|---|---|---|
| A float64 density of 1e20 with a ripple of 1e-7: the `RunningNorm`'s mean was a whole deviation off, and the loss 0.10 for the twin's 0.017 | Above 1e12 a value is taken for a sentinel, and is sent in place of its change, so it was rounded to float32 in every version | That layer has no sentinels. The mean is 0.005 deviations off, which the first version leaves. A script's own `"mean"` keeps the rule, since it may begin at 1e30. |
| Batch norm with `momentum=None` on a field of 1e-10, with the shares of a team of four and 35 rows: a variance 1e-7 off, where it is 1e-20. Found by reading, and shown without processes. | The rounded shares add up to 1 less an ulp, which leaves that much of the first value, 1 | Weights within 1e-6 of 1 count as 1, as they did for `RunningNorm` alone |
| TensorBoard shows 1e40 as infinite, and 1e-120 as 0 | Its scalars are float32, as for PyTorch's own writer | Documented |
