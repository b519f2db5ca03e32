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
