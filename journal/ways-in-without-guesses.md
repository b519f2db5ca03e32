# The ways in, without guesses

Seven wrong results came from a guess about what a simulation meant. Each guess is now a refusal that names its fix.

## Held-out pairs (bug 405)

A pair that outlasted a stretch of held-out steps was held out by its first step, and every feeder had to hear of it, since a neighbour's halo shows the
same cells. What was sent before that news could not be called back. Holding every block until each node has been heard from would stall on a dead one.
So a pair is a window with one target: `declare` wants a stretch of two spans, and whether a step is held out depends on the settings alone.
The ledger never knew of long pairs, so stored runs read as before. The setting is fixed as a run begins, so at first an older run with such pairs took no more of them. That broke a stored run.

| For a stored run with too short a stretch | |
|---|---|
| Hold new pairs out by their first step, as before | Another kind shows the target, which is bug 405 again. |
| A new setting with the span, so that every feeder avoids the target | Scores new pairs, but the run needs an edit to go on. Not built. |
| Ranks look for an old note in the keepers' directories | A far machine sees none, and format 5's note is today's. |
| **`run.toml` says in which `format` it was made, and only such a run is refused** | Chosen. The others follow the rule of windows, so nothing new leaks. |

**Cost:** such a run holds out almost no new pairs, as its scores' steps show, and drops up to three times `held_out_share` of them. Pairs that begin at an old pair's target are among those, in case it is put again.
Another kind that is put again at that step is trained on. That spoils no score: those releases saved no sample, so their held-out pairs ended with their stagers, and one that is put again is dropped. A `run.toml` that was written by hand has no `format` either.

## Halos

A halo beyond the ghosts repeated the edge, also at a seam between ranks. A rank cannot tell a seam from a wall; a non-zero `origin` says nothing of the far end.
So `edge="repeat"` must be said. It is only a permission, and is not in the recipe that the feeder reads. The bridge does know its domain's edge, but not
whether that is periodic, so it has the same rule. The plugin still refuses a seam that it can see, whatever `edge` says.

The refusal opened a new hole in C, where the guide's own program ignored the status of `headrace_declare`: the mesh would have gone in as rows.
So a kind whose first declaration failed cannot be put.

## Fortran (bugs 416 and 438)

A field outlived its array, and the module wrapped `free` to see that. An argument lives for its call, so arrays now go to `put` itself, as
`type(*), dimension(..)`. What gfortran 12.2 then passes at `-O2`:

| Argument | Descriptor | So |
|---|---|---|
| Variables, sections, expressions, results, `matmul`, `particles%x`, `psi%re` | Right; a component is a copy | Taken |
| Not allocated, not associated, `[real ::]` | Absent | Refused, as a name with no array |
| A section of a component's pointer, in another procedure | The wrong address, and a span larger than its element | Refused |
| `transpose(cells%x)` | The transpose of the records | Refused |
| `transpose(psi%re)` | Just as `transpose(psi)` | Both are refused |
| `"text"` | An integer of one byte, and one hidden length too many, so `errmsg` gets that of `kind` | Single bytes are refused. `errmsg` is `class(*)`, which carries its own length |
| `psi%im` | The compiler crashes | `aimag` |
| `a(n, *)`, `a(2:*)`, `a(-2:*)` | Its own lower bounds, and a last upper bound of -1 | Refused |
| `a(0:*)`, `a(0:n, 0:*)` | Bounds `0:-1`, just as an empty `particles%x` | Refused for a kind with a `tile`; **otherwise put as empty**, until [the compiler was made to refuse it](bugs/bug-460-fortran-assumed-size-from-zero.md) |

Two guesses were wrong. The check of the span was expected to catch `transpose(psi%re)`, but with no declared type there is nothing to compare it with.
And "refuse a last extent of -1" was expected to end 438, but that holds only for a lower bound of 1: `a(-2:*)` arrived as two values. The last row is what
remains. To refuse it for all kinds would abort a sound program on the step in which a rank runs out of particles. A `bind(c)` procedure is given a standard
descriptor, but corrupts its caller's arrays of records (bug 410).

A failure with no `stat` aborts the rank at once, and not at its close, since puts after a failed `declare` would be wrong.

## The plugin (bug 436)

A series whose step goes forward, but lies behind another's, is a mistake. A series' own step is its engine's or, in a new file, that of its first kind.
A step that repeats its own counts as a rewind, since a restart may write its rare output first. Steps with no box on this rank are not judged.

With no `step`, the count is refused once any other IO has opened the plugin. Refusing only a second IO that has no `step` would not do, as one that has
also advances the count. It is refused in a run with a `held_out_share` too.

`E,` was read as a list of one, as `getline` gives no empty last item. Single names and `rename` took such leavings too, and now refuse them.
