# Bug 741: a refused move kept a keeper from starting

**How it showed.** `headrace move` was run on one machine, before the other keepers' directories had been gathered there. It was refused, and that machine's keeper then said that a move had been cut short.

**Who found it.** A tester from outside.

**Cause.** The marks of a move were written before anybody counted the logs in sight.

**Fix.** They are counted first, and the message says to gather the directories.

**Test.** `test_a_move_that_is_refused_leaves_the_keepers_able_to_start`, in `tests/etcd/test_move.py`.
