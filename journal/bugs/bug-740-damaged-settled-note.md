# Bug 740: a flipped bit in `settled.json` stopped every keeper

**How it showed.** One bit flipped in one keeper's note of the seed. The run could be neither resumed, exported nor audited, and the message advised a wrong seed.

**Who found it.** A tester from outside.

**Cause.** Every role believed any one note in sight, and the note had no checksum.

**Fix.** It has one, and is synced. A damaged note counts as none, and its keeper writes it again. An older run's note is still read.

**Test.** `test_no_flipped_bit_in_a_keepers_note_of_the_settings_stops_anybody`, in `tests/system/test_identity.py`.
