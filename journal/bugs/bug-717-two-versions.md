# Bug 717: roles of two commits were accepted together, and an older archive crashed the keeper

**How it showed.** A message had changed while the protocol's number had not, so a run trained until a stager restarted. And a resume with an old archive ended in a traceback, again and again.

**Who found it.** Independent review and testing.

**Cause.** Nothing tied the numbers to the forms of messages and records. The keeper decoded a manifest with no handler.

**Fix.** A test pins a digest of every message's form to `PROTOCOL`, and of every stored record's to `FORMAT`. A keeper whose sound manifest it cannot read refuses to start, in a sentence.

**Cost.** Each change of a form now needs a new number. A change of meaning that keeps the form is not caught.

**Test.** `tests/packaging/test_versions.py`, and `test_an_archive_of_another_version_is_refused_and_a_damaged_one_is_not` in `tests/system/test_identity.py`.
The case that first showed the mixing cannot be repeated: that older stager no longer starts on today's `run.toml`.
