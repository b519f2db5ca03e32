"""Two replicas split evenly again and again, by accidents that then stop (I18).

In seed 413857 and seed 414176, five splits within 1.6 s were taken for a step that is not reproducible.
"""

from headrace.protocol.recovery.checkpoint_schedule import MOST_SPLITS
from tests.protocol.script import story


def test_nobody_is_turned_away_and_training_goes_on():
    with story(homes=(0, 1)) as run:
        for split in range(1, 2 * MOST_SPLITS):
            run.spoil_next_update("trainer-0")
            run.until("it is undone", lambda split=split: len(run.restores) == split)
            run.wait(0.05)
            assert run.errors == []
        run.train(5)
        run.close_and_audit()
