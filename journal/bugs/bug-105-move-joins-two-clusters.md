# Bug 105: `move` accepted two clusters as one

**How it showed.** After [bug 104](bug-104-more-keepers.md), `headrace move` said that it had moved three keepers. Losing keeper 0 then ended the run for good.

**Who found it.** Independent review and testing.

**Cause.** `move` took the number of keepers from the edited `run.toml`.

**Fix.** It checks that number, and the run's id, against every keeper's record.

**Test.** `test_the_number_of_keepers_is_fixed_for_every_keeper_and_for_a_move`, in `tests/system/test_identity.py`.
