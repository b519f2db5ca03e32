# How a bridge learns that the simulation ended well

**Problem.** A writer that raises inside a `with` block closes its stream just as one that finishes does. The bridge looked for the process at the other
end of its socket in `/proc`, and read its exit status through a pidfd. That worked only on the same node, and for sure only from Linux 6.15 (bug 326).
It had grown three exceptions: a writer that is the bridge's ancestor, one that opens a next stream, and the setting `exit_s`.

| Option | Result |
|---|---|
| Find the writer in `/proc` | As above. Wherever it could not see, it said `finished`. |
| Trust the launcher's exit status | A launcher cannot know that its command contains the writer, so this is the same guess. |
| Refuse to run without `--writer` | Simplest, but bridges could no longer come and go under a running simulation, and an old job script would lose its data. |
| **`--writer CMD`, and otherwise the ending `unknown`** | Chosen. The old script still trains, and only its exit status changes. |

Being the parent also lets the bridge set the umask, so that the contact file is never readable (bug 603). A readable one used to be made private
with a warning, which could not take back what had been read. It is now refused, if every directory above it lets others in.

A bridge that fails does not end its writer, as a mistake in its file must not cost the simulation. It ends only one that it never joined, which may wait for readers for ever.

**Two more faults, both met with large or real writers.**

- SST never answers one request of over 2 GiB. Reads are now split, along later axes too if one row is that large. A *local* block of that size is refused.
- AMReX works a moving window's spacing out as `(hi - lo) / cells`, which changes its last bits, and the bridge compared floats exactly.
  A few units in the last place are too few, since the error grows with the distance moved. The tolerance is half of the digits. An offset is measured in cells, as it may be zero.

**The other bridges of a writer that failed** waited out `wait_s`, ten minutes. The first now leaves a note in `logs/`. They believe one that is new since they began, or has their `HEADRACE_START`,
since the first bridge of a later start may be slow to remove it. Bridges that were started by hand after the failure, or share no directory, still wait.
