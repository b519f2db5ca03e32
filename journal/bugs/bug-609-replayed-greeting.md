# Bug 609: a replayed greeting shut the run's ports

**How it showed.** A stranger overheard one greeting at a stopped keeper's port, and replayed it on 600 connections. No checkpoint was saved, and `status` reached no keeper.

**Who found it.** Independent review and testing.

**Cause.** A greeting earns its caller one of a listener's few places for a second, and was good any number of times.

**Fix.** A process remembers the nonces of greetings that no proof has followed, and refuses them at once if they come again. No true dialer sends one twice.

**Cost.** Up to 10 MB under attack, and nothing otherwise. Each different greeting that was overheard still holds one place of 20 to 64 for one second, once.

**Test.** `test_a_crowd_that_replays_a_greeting_holds_one_place` in `tests/transport/test_hostile.py`.
