# One memory setting for each kind of node

**The problem.** Five sizes had fixed defaults that suited neither a laptop nor a large node, and nothing counted the model's copies.
With `unseen_mb = 256`, `headrace plan` put the target's goodput at 7.8 GB/s of the 86 that its trainers could take.

**The choice.** `core/memory_budget.py` divides `memory_mb`: the model first, samples the rest. [configuration.md](../docs/configuration.md#memory) has
the table. Each stager divides its own node, and reports its buffer's capacity in its status, so the keep rate needs no setting.

- **The default share is an aim, and a figure in run.toml is a limit.** Half of an 8 GB laptop does not hold the 17 copies that are set aside for 100 M parameters
  with Adam, but the laptop does. Refusing that would have broken runs that work. So a default node is refused only at all of its memory.
- **Peaks are set aside, not only the calm level.** Snapshots and the updates that a joiner needs are most of the model's part. The number of updates
  that a trainer may have outstanding used to be at least 16 on any node. It now falls to 2 where there is no room, and such a trainer loads a snapshot sooner.
- **The budget follows the most trainers that a stager has had.** Giving room back when one leaves would evict samples again at each restart.
- **Ranks divide a node by their launcher's variables.** The feeder knows the true count, and could write each rank's allowance into its ring. But a
  rank waits for nobody, so it reserves and puts before any feeder has spoken, and a ring cannot take back room that is in use. The cost of
  this choice: under a launcher that we do not know, each rank takes the whole share unless `HEADRACE_LOCAL_RANKS` is set.
- **Warming follows the load.** A stager used to touch four steps' worth at once, which small buffers had kept in check. It now stays one step ahead of what it holds.

**Measured.** `tests/system/test_memory_setting.py` floods a stager that has 320 MB and reads its memory from the kernel, and checks that
a light load touches under 32 MB of shared memory with the defaults. The demo passes on two cores with 1 GB for each node.
[planning.md](planning.md) holds the allowances for the model against a measured run.

**Not enforced.** The counts of copies are allowances, read from the code. No allocation fails for exceeding them. Large batches [have since been given room of their own](bugs/bug-k30-large-batches.md).
