# 7111: a cancelled job of several nodes requeues itself

**Found** by independent testing, on a real Slurm with the default `KillWait` of 30 s. Some 6 to 10 s after `scancel`, the job was back in the queue, and it ran the simulation again over its own output.

**Cause.** Every node watches the batch script's node, and requeues the job if Slurm no longer lists that one. But of a job that is ending, Slurm lists only the nodes that are not yet done, and it grants `scontrol requeue` to a cancelled job.
The tests' Slurm had `KillWait=5`, so the nodes were killed before they looked.

**Fix.** Whoever would requeue a job first asks for its state, after the list of nodes. The batch script asks too: if its shell has no `exec`, it outlives the cancel, and takes the nodes' SIGTERM for a notice.

**Left.** A cancel between that question and `scontrol requeue`, a few milliseconds apart, is still undone. Slurm has no conditional requeue.

**Test.** `tests/slurm/test_usual_site.py`. **Cost:** one more `squeue` for each requeue.
