# Bug 1019: a main trainer that had been replaced wrote old weights over `last.ckpt`

**How it showed.** Under Lightning, the main trainer was paused in a validation, or that took 20 s. The other took over and saved version 344. The first then saved version 60 to the same file.
In the same way two trainers wrote one `metrics.csv`, each by its own columns. Under Accelerate, `save_state` gave old weights the highest number, and deleted the later ones.

**Who found it.** Independent testing.

**Cause.** Only a version tells a trainer that it is no longer the main one, and none is read during a validation.

**Fix.** The lists of checkpoints already had the version of the latest save. A trainer that finds a later one there, written by another during this fit, overwrites no file, and stops being rank zero.
It writes to a draft and asks again before renaming that, since it can be paused as it writes. A `CSVLogger` reads the file's header before it appends.
Under Accelerate trainers already take turns at saving. In its turn each now notes its version for that path, and leaves a path alone at which a later one has been saved since its loop began.

**Options and wrong guesses.** Resigning as soon as another has taken over looked plainer. But if every validation outlasts `lost_after_s`, each trainer is replaced before it saves, and nobody ever would.
So a file with a new name is still written, and can stay beside those that `save_top_k` allows. A lock around the write would let a paused trainer stop its successor.
Guarding the strategy's save missed `save_last="link"`, which Lightning does by itself, so there the trainer resigns first.
Going by the path alone dropped every save of a slower node to its own disk, as independent testing found. The note now has the file's inode and time too.

**Cost.** The lists are kept even with no `ModelCheckpoint`. A trainer that is killed as it saves can leave a hidden draft.

**What is left.** A pause between that last look and the rename, or during a write to a remote store or through another `CheckpointIO`. A file that the script writes by itself, as by `torch.save`, has no such guard.

**Test.** Both `test_a_main_trainer_that_was_replaced_unawares...`, and `test_accelerate_writes_over_no_later_version_than_its_own`, in `tests/system/test_frameworks_as_alone.py`.

**Ended** by a lease: see [the entry](../unchecked-steps.md).
