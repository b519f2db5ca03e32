# Bugs 8006 and N42: a node's only card was never left out, and `status` missed a failed usual one

**How it showed.** With `cards = ["hsn0"]`, one node's card lost all large packets. That node had gradients in 0 of 94 versions, and `status` blamed its trainer. At 20 Mbit/s the card stayed too.

**Who found it.** Independent review and testing; N42 was in the project's own list.

**Cause.** Only stripes on different cards were compared. A stuck link was broken if a handshake passed elsewhere, but its card did not rest, and a handshake passes such a card too.
Only the dialer looked, though the sender is the one that waits. And only striped links reported to `status`.

**Fix.** Either end that is kept waiting tries all other paths, with bytes (`transport/detours.py`). If one does far better, the card rests, and resting paths are dialled last.
A dialer tells the listener its cards, and a listener tells a dialer that comes by a resting one. A usual card that links go round is reported until a trial gets through it.

**What failed.** A listener's close stood behind the bytes that could not get through, so the dialer heard of it after 20 s, when the rest was over. It now resets the connection.
By reasoning, one link's rate is the wrong measure, as a sound card that 46 peers share would lose to an idle usual one. The rate is that of all waiting links together.

**Cost.** Three messages. A stager whose gradients wait for 0.75 s sends 4 MB over its usual card, in the long run once in 16 s. Each new try of a bad card costs a round of 0.6 to 1 s.
A trial's time includes its handshake, so by estimate a lone card is found slow only below a few hundred Mbit/s.

**What is left.** Only stagers report cards, so a run of one stager shows none, and a card that nothing uses is not looked at. A card with no address at the start is not used until its stager restarts, as that stager's log says.
By reading, it sets nobody's pace, as links use the rest.
`status` names a way, and so both its ends. Of two nodes, the leader may leave out the healthy one while a card is found: with both cards of the other bad, it had gradients in 21 of 43 versions in the first 10 s, and then in all.

**Test.** `tests/transport/test_failing_cards.py`, from both ends. Its caller now listens too, as a stager does.
