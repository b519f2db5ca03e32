# Rehearsing from files, and under a debugger

## The problem

A training script could not be developed without a live simulation, and `breakpoint()` died, since a trainer has no terminal. A bridge that was given a file waited ten minutes in silence.

## The same samples

A live run gets its samples in one of two ways, and they differ. A bridge adds attributes, joins a particle's position with its offset, and crops staggered components. A `Producer` does none of that.

| Option | Verdict |
|---|---|
| Everything through `declare` and `put` | openPMD's samples would differ from the live ones |
| Everything through the bridge's `Intake` | HDF5's would have attributes that the live ones lacked, and there would be no `axes` or `coarsen` |
| **openPMD and BP as a bridge, HDF5 and NumPy as a `Producer`** | Both are tested against a live run, sample by sample |

openPMD-api reads the series, since it knows every encoding and back end. Its iteration is then given a stream's paths, so that the bridge's own code chooses and joins the components.

## What real files showed

The openPMD project's example data sets (CC0), and a WarpX run in HDF5 and BP5, by file and by variable:

- WarpX's three outputs gave the same arrays, but for momenta that differ by rounding from one output to the next.
- openPMD-api gives a text attribute the dtype of a byte, which made every file fail at first.
- The FEMM example has `long double` attributes, which JSON cannot hold.
- openPMD-api skips a record whose components differ in size, as on a staggered grid, unless it is told not to verify that. The comparison with the bridge found this.
- `np.savez` with a dictionary of inputs holds a pickle. That member is left out, and never unpickled.
- netCDF's packed integers would have been read silently as wrong values, so they are refused.

## Losing nothing

`receipt.staged` cannot be waited for, since a window needs later puts. A stager's fill alone comes too late: files are read far faster than a status arrives.
So the program bounds both the fill, at 0.3, and what is unsettled in its ring beyond the last window, at 0.15 of the smallest buffer.
It needs `stock = "memory"`, because the default thins a stock that is larger than a step's worth, however much room there is.

## The debugger

The trainer leads a process group, so the launcher makes that the terminal's foreground and stays silent. Three things would have ended a long pause: the launcher's watch for hangs, the keepers' `wait_for_trainer_s`, and a restart.
All are off under `--debug`. The drain already waits for a trainer that is alive.

A retrain's trainer had no terminal (N196). Its candidate runs beside the old trainer, so the terminal is now lent to the newest of those that may have it, and goes back when that exits.
Lending it only once the retrain had landed was the other way, but a candidate with a `breakpoint()` before its loop would then never land. The run ends when neither is left, since the old one exits a moment before it is replaced.

A pause of 305 s at a `breakpoint()`, on a pty with the default settings, lost nothing: every pair was used, and no version was undone.

## Rich puts, and holes in files

`shared` and `weight` name datasets that every rank reads whole, and ranks that share a `domain` take the particles of their own rows. Beside an axis of steps, a vector of parameters could be one for the run or one number a step.
Its length cannot decide that, so the key does: `scalars` has a number a step, and `shared` the same vector in all. Three ranks on two feeders replayed 75 files twice, and all 1,752 windows were used and equal to NumPy's.

Of 30 odd files, two kinds were misread in silence, since HDF5 gives zeros for what it lacks: a dataset that was made for more steps than the simulation lived to write, and a virtual one whose source was not copied. Both are refused now.
A step that shares a chunk with a written one, or an unchunked dataset that was written in part, cannot be told from zeros. netCDF's `_FillValue` is read as the number that it is.
`--check` passed files that the first `put` refused, so it now puts them in a ring that nobody reads.
