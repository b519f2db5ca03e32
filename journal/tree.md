# A tree that shows the design

**Problem.** `protocol/` had 34 flat files and `trainer/` about 40. A file's name did not say which decision it belonged to,
and feeders and stagers imported `ledger/` only to learn that their run had closed.

**Choice.** Folders by subject, in one commit that changed no logic. Every file kept its name, so older entries still lead to it.

| Option | Why not |
|---|---|
| Put `keepers.py` and `traces.py` in `client/` too | `ledger/source.py` needs both, and `client/` needs the ledger: a circle. Asking the keepers is only links, so it went to `transport/`. |
| Move `trainer/batch.py` into `loop/` | The API's page names `headrace.trainer.batch.Batch`. For the same reason `Outcome` is in `protocol/replica/__init__.py`. |
| Delete `keeper/etcd/` | It is the address of the README's command that installs etcd. |

The test that every module and option which a page names exists now leaves the journal out. Each deletion had forced edits to entries that describe the past.

## The three largest machines

Each was split by subject, with no change of logic: twelve simulator seeds, of 445,666 events, kept their fingerprints.

| Class | Lines before | Its parts |
|---|---|---|
| `ReplicaMachine` | 683 | `Held`, `Moves`, `Batches`, `Gradients` and `Evaluations`. It keeps the dispatch, the checks and the saves. |
| `TrainerSession` | 547 | `RemoteReplica` and `Supply`. `node.py` has what a node's sessions need together. |
| `CheckpointSchedule` | 505 | `Commits`, `Restores` and `Offers`. It keeps the words for people. |

`Commits` and `Restores` each have to know whether the other is under way (C4, C5). `Restores` holds `Commits`, which is handed only that one question, so the imports have no circle.

## `core/` in folders

`core/` had grown to 61 flat files. Fifty went into five folders, in one commit, and twelve simulator seeds kept their fingerprints.
The plan had three (`native/`, `stored/`, `settings/`). That left 20 files on top, nine of which were about just two subjects, so `transfer/` and `monitoring/` came too.
No module stays behind to forward imports: none of these names is in the documented API.

The limit of 400 lines a class went at the same time. The nine largest classes had 379 to 400, and 2,311 statements assigned several values at once: it had packed lines, and not split classes.
