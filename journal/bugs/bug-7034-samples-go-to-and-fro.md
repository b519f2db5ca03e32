# Bug 7034: a drain passed its last samples to and fro

**How it showed.** Two loops each spent 8 s between steps, out of phase. In the drain every gradient was of replays alone, for minutes.

**Who found it.** Independent testing.

**Cause.** An absent trainer's stager hands all its samples over. As the trainer came back it was at once given replays, and was away again when the samples returned.

**Fix.** In a drain, a trainer that has been absent twice within eight gradients gets no batch of replays until it would count as absent again. By then another absent trainer's stock has come.

**Options and wrong guesses.** To let its stager keep the stock would, with absences of over 30 s, have the drain give that up as out of reach. A wait of 1.5 s would miss the handover at some phases.
The first try served whatever came first, which was one sample a batch.

**Cost.** Such a loop waits up to `lost_after_s` and a second for a batch of replays after each absence, also while it trains on. Absences more than eight gradients apart are not helped.

**Test.** `test_they_go_to_and_fro_between_trainers_that_are_away_after_each_step` in `tests/protocol/test_last_samples.py`.
