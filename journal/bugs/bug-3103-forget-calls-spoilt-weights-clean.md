# Bug 3103: `forget` said that spoilt weights were not trained on those steps

**How it showed.** While the keeper was down, 145 versions had them. In a run of format 7 with pairs, 185 had them as targets.

**Who found it.** Independent review and testing.

**Cause.** A run that is down is read as crashed, so uses since the last commit count as undone. And format 7 does not say how far pairs reach, which was taken for 0.

**Fix.** The report has `is_known`. The command says "unknown", names the first version that may have the steps, and a retrain from before it. In a run that is down, that is the first after the commit; in an old one, the first that used any earlier step.

**Test.** `test_it_says_unknown_where_the_ledger_cannot_tell`.

**Cost.** In a run that began in format 7 or earlier, the retrain may go back much further than it must.
