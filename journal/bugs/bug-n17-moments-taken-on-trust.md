# Bug N17: a change to the moments through .data could enter the model

**How it showed.** With over four nodes, a script that changed several trainers' moments alike through `.data` was refused only at every 32nd version.

**Who found it.** The project's own documents.

**Cause.** [For speed](../calm-version.md), a replica with no copy did not read moments that PyTorch took to be unchanged.

**Fix.** Every check reads them again. The quick check, and the rules for when it would not do, are gone. The model in `Agreement.tla` still lets moments be damaged between two checks, and is unchanged.

**Cost.** When the quick check came in, it took 8 to 10 ms in place of 21 to 23, at 25 M parameters. That gain is lost. It was not measured again.

**Test.** `test_a_check_sees` in `tests/trainer/test_moment_hashes.py`. The tests that required a check to miss such a change now require it to be seen.
