# Bug 7110: a deadly step cost three deaths for each rank

**Who found it.** Independent review and testing.

**How it showed.** With six ranks a trainer had died 16 times, with half of the step still to try.

**Cause.** Each put was a case of its own, and a verdict said nothing of the step's other puts.

**Fix.** A suspect put makes its step a suspect, by member, kind and attempt. Trials go to the ranks in turn, and one that passes clears the step. Three failures convict the puts that failed, and five ranks convict the step. In the test, 1,000 ranks cost seven deaths, as six do.

**Cost.** If five ranks in a row fail their trials, the step's sound ranks that are still waiting lose it too. A step in which only some ranks are deadly still costs up to five deaths for each of those: 17 to 26 for six ranks of twelve, in 12 seeds, with no sound sample lost.

**Test.** `test_a_deadly_step_costs_a_few_deaths_however_many_ranks_put_it` and the two after it, in `tests/stager/test_blame.py`.
