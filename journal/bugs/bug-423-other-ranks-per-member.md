# Bug 423: a rank with another `ranks_per_member` was accepted

**How it showed.** `run.toml` was edited after the roles had started. Member 1's samples passed for member 0's, and were trained on although member 1 was held out.

**Who found it.** A tester from outside.

**Cause.** A rank works out its number in the run from its own `run.toml`, and the token of its offer covered only the seed.

**Fix.** The token covers `ranks_per_member` too, in Python and in C. The rank is refused, and told: see [bug 332](bug-332-refused-ring.md).

**Cost.** An ensemble's C or Fortran program needs the new library. With the old one it is refused.

**Test.** `test_a_rank_with_other_settings_is_refused_told_so_and_given_a_range` in `tests/producer/test_faults.py`.
