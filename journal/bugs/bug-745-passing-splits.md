# Bug 745: a passing fault shut every trainer out for a minute

**How it showed.** One of two replicas stepped wrongly for 20 s, and was then sound. Both were dismissed, and refused at each restart for a minute.

**Who found it.** The project's own developers.

**Cause.** Only time tells a burst of accidents from a step that is not reproducible. The refusal lasted a minute so that any launcher would give up.

**Fix.** Only the trainers that are there at the split are dismissed. New ones may try at once, on probation: until two of them agree on a version, or for a minute, their first split dismisses them. A lasting fault therefore still fails every start.
In a first try, the faulty trainer sometimes came back first, trained alone, and had its steps committed. So on probation nothing is committed that only one replica has computed.

**Cost.** A single trainer that is started after such a dismissal trains at once, but has no commit for up to a minute. The trainers that were there for 15 s of splits still raise, and a launcher that sees the error in `status` still ends the run: nothing tells their fault from a lasting one at that time.

**Test.** `tests/simulator/test_splits.py`. Its first two tests had asserted that no split follows the dismissal, which held only because of the refusal. They now assert when the dismissal comes, that each restart gets one split at most, that nothing is committed meanwhile, and that mended trainers commit within 5 s.

**Tried by a second tester.** With one trainer on probation, a stop with a deadline of 2 s took 57 s, which a job at its time limit does not have. A stop's deadline now ends that wait, and what the trainer has is committed, as it would have been after the minute.
The test is `test_probation_does_not_hold_a_stop_past_its_deadline`. A plain stop, and a trainer that leaves, still wait.
