# What a script can do unseen

**The problem.** N18, N19, 3016 and N24 had each had real attempts, and were still listed as bugs. For each, is there a check that refuses the faulty script and no sound one?
There is none if a faulty and a sound script give Headrace the same observations. All four arguments stand, one with a correction. They are now contracts in the reference, their scripts are removed, and no more detection is to be built.

## State outside the `state_dict` (N18)

Take a sound optimizer, and one that counts its steps in native code and halves its rate from step K. For K steps they leave the same Python objects and the same bits. K may be any number, so no trial separates them.

| Objection | Answer |
|---|---|
| Watch for files | Tried: of four optimizers it caught one, missed two, and refused a sound one that keeps a log. |
| The vote will show it | Only if two computations disagree. Replicas that began together have the same count, and after a resume all have lost it alike. |
| A late flag in an attribute is visible | True, and the earlier wording hid this. The *change* can be seen. Whether it will ever move a weight cannot: a cache and a flag that acts K steps later look alike. Refusing all would end sound runs in their middle. |

The last is therefore a choice between two errors, and not blindness. The contract is PyTorch's own: state outside the `state_dict` is lost by any checkpoint.

## Effects of a repeated update (N19)

A lone trainer computes each update twice, since nothing else can find a wrong step (P3). The script showed 84 calls of `after_step` for 42 versions.

| Objection | Answer |
|---|---|
| Leave the hook out of the repeat | It may write weights, so the repeat would differ. Hooks that do not write are left out already: those on the optimizer, and `on_version`. |
| Repeat in a forked process | That hides lists and counts, but no file or socket, and CUDA does not survive a fork. |
| Refuse a hook that has effects | A line in a debugging log and a line that counts versions are the same system call. |

So a step and its hooks must change nothing but the replica. The weights are right either way.

## Rows that a transform leaves out (3016)

The script's transform kept two rows of four in NumPy: 544 samples counted as used, and 272 were in a gradient.

| Objection | Answer |
|---|---|
| Count the rows that come out | Sound transforms pack, mix and transpose them. |
| Follow NumPy too | Then it is a list, or a C extension. And the loop itself may give a row a weight of 0. |
| Change a row, and see whether the gradient moves | It costs a pass for each row. A sound row may not move it either: it is fitted exactly, or lies past a hinge, or has no target. |

A row with a gradient of zero and a row that was left out give the same bits. So "used" means that its batch's gradient is in a version. The refusal of a plain `x[mask]` stays, since it is sure when it acts.

## gfortran's `associate` (N24)

Checked again with gfortran 12.2, in a program that does not link Headrace. With `cells%y` as 10, 20, 30 and 40, `associate (a => transpose(cells%y))` reads 1, 2, 10 and 20, at `-O0` and `-O2`. With parentheses round the `transpose` it reads 10, 30, 20 and 40.
The put sends just what `a` holds, and [its descriptor is that of a plain array's transpose](bugs/bug-n24-fortran-associate.md).

One check would catch it: refusing every transposed descriptor. That refuses sound programs, and leaves the simulation computing on the same wrong values. The guide gives the parentheses.
