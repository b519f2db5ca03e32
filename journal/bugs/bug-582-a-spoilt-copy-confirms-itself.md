# Bug 582: a bit that flipped while a lone trainer waited for its round went into the version

**How it showed.** A thread flipped one bit of a weight or a moment at eight random times. A lone trainer raised at six and a lone team at seven. Their exports were 2e-6 and 5e-7 off plain PyTorch's, in float64. Five nodes came out right.

**Who found it.** A tester who did not write the code.

**Cause.** A replica is checked as it submits, and copied only when the update comes. Damage in between is in the copy too, so both computations agreed. The model assumed that a copy is of the state on record.

**Fix.** A repeat takes the digest of the copy that it has put back, and raises unless that is the update's base. The replica is then blank, and the run restores its latest commit.
That costs one more digest for each repeat, and nothing where peers confirm a step. A check just before the copy is taken was rejected: it narrows the gap, and does not close it.

**Test.** `tests/trainer/test_agreed_copy.py`.
