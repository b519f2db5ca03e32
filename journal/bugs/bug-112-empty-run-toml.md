# Bug 112: a power cut emptied `run.toml`

**How it showed.** After a power cut within 30 s of a run's making, `run.toml` had no bytes, and the keepers refused to start.

**Who found it.** Independent review and testing.

**Cause.** The file was renamed into place without a sync.

**Fix.** `create_run` syncs the file, then its directory and that directory's parent.

**Test.** `test_run_toml_is_synced_before_it_has_its_name_and_its_directory_after`, in `tests/system/test_identity.py`.
