# A reported score died with the leader

**How it showed.** The keeper was killed as `report` returned True, and the score was in no record.

**Who found it.** Independent review and testing.

**Cause.** The leader answered as soon as the entry was in its memory.

**Fix.** It answers once the entry's segment is published. `report` asks again for 30 s, where it tried once for 3, and warns if it returns False. Scores are averaged, so a repeat would skew the mean:
each report has an id, and the log state remembers the last 256.

**Cost.** A report waits for a segment. Its record has one more field.

**Test.** `test_a_confirmed_score_outlives_its_leader_and_one_that_is_sent_again_counts_once` in `tests/protocol/test_reported_scores.py`.
