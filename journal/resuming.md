# Resuming: a schedule is loaded, and never replayed

## The problem

A resume promised that the schedule was "where the new script's would be". That took a replay of the scheduler, a way to tell whether its
function had changed, a reader of bytecode to tell whether calling it ahead was safe, and a sandbox for when it was not. Each guess had its bug:
a changed function went unseen (533), a replay on weights that stood still cut a plateau's rate to nearly nothing (549), a loaded optimizer passed for other settings (766),
and a scheduler was parted from the dictionary that it annealed (534).

## What it does now

The scheduler is loaded, as in PyTorch. Another scheduler, or another rate under one, is refused unless the script passes `restart_schedule`.

The hard part is that the same script is run again, by restarted and late trainers and at each requeue.

| Option | Why not, or why |
|---|---|
| Restart whenever a trainer with the argument loads | A late trainer would differ from its peers, and each requeue would warm up again. |
| Restart only if the settings differ from the saved ones | Safe, but the argument would do nothing for the same schedule, or for one whose function alone has changed. |
| **Save the request with the settings** | Chosen. A restart follows a change of the request, or of the schedule while there is one. It is part of the next update, so every replica and every restore makes it alike. |

The refusal comes from the trainer, as it loads, since only it can read the state. By then the leader has taken its fingerprint. So a stager now remembers a
model only once a trainer has *held a version* with it. Otherwise the corrected script would have been refused in turn, until the run was stopped.

A function's value at step 0 is in `lr` and `_last_lr`, so comparing those would refuse a changed function. They are left out where there is a function.

**Annealing in place** is refused for a dictionary or a tensor. A list has the same fault, but many schedulers append to a list of their own. So a list or an array
is watched only if its reference count shows another holder. The model's tensors and the optimizer's groups are still handed back after a load.

**Older checkpoints** cannot be rewritten (P3), and their digest of the scheduler covers its functions' values. For those with a function, the first resume compares the entries
that are named as the constructors' arguments. A changed constant under any other name is overwritten by the saved one, as PyTorch does.

## Other people's parts

- **State outside `state_dict`.** A longer trial finds only what acts within its length. So the attributes are compared around the two trials that there are. Refusing every attribute that
  changes would refuse a last norm or a scratch buffer, so only one that the two trials leave *different* counts, or a copy of the weights that nothing renews.
  Not found: state in a closure, a global or a helper object, and state that is first made after step 3 by a count that is saved.
- **Schedule-free optimizers.** The export has no optimizer's code, and each package has its own formula. Saving the `eval()` weights too would add a copy to every checkpoint.
  Refusing the optimizer would end runs that train correctly. So only the export of the weights alone is refused.
- **`torch.compile`.** Names are saved without `_orig_mod.`. A state that has them keeps them, as they are in its digest. An older run's layout has them in its structure too,
  so the leader leaves that comparison to the trainer's load until the run's next commit.

I ran 171 optimizers of schedulefree, pytorch_optimizer, torch-optimizer, prodigyopt and lion-pytorch for 13 steps, resumed them in a replica with other first weights for 17, and exported.

| Result | Before | After |
|---|---|---|
| The bits of plain PyTorch | 139 | 139 |
| ... of which the plain export silently gave the training point | 8 | 0 |
| Within 3e-5 of plain PyTorch, and the resume exact | 5 | 5 |
| Refused at the start | 6 | 6 |
| Failed in plain PyTorch on my model (20), or in their own `state_dict` (1) | 21 | 21 |

So the new check refuses none of these that worked. I first took the five for faults of the resume. But they equal an unbroken replica bit for bit.
All five take a dot product of the gradient, which probably rounds otherwise at another alignment.
