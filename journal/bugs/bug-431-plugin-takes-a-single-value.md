# Bug 431: the plugin passed over a single value in `take`, in silence

**How it showed.** A kind took a `LocalValue`. No sample of it arrived, nothing was printed, and the rank was `finished`. Named beside an array, a value was left out of the samples.

**Who found it.** Independent review and testing.

**Cause.** `Engine::put` kept only the values that are `scalars`, while the check of names accepted any that is defined.

**Fix.** At its first `Put`, a single value is a mistake if a kind's `take` covers it and it is neither among that kind's `scalars` nor the `step`. A `take` of nothing but such values is a mistake at `Open`. A kind with no `take` still has every array, and no more.

**Cost.** `take = E` is now refused if there is a `LocalValue` `E/count`. Name the arrays, or make it a scalar.

**Test.** `test_a_single_value_that_is_taken_as_an_array_is_refused` in `tests/plugin/test_calls.py`.

**Tried by a second tester.** `take = ions` was refused for a global value `ions/count` beside the group's arrays, and so a program that had worked handed over nothing. Such a value is now passed over, as with no `take`.
It is still refused if `take` names it, or if a kind that is not `optional` has no array in that group. `test_a_group_gives_its_arrays_though_it_has_a_global_value_too` shows it.
