"""A run that has never trained is started again, by trainers that each draw their own first weights."""

import pytest

from headrace.core.messages import Attach
from tests.protocol.script import KEEPERS, story


@pytest.mark.parametrize("fault", ["it_hangs", "leader_restarts"])
def test_they_train_whatever_befalls_the_first_to_attach(fault):
    trainers = "trainer-0", "trainer-1", "trainer-2"
    with story(homes=(0, 0, 0), has_trained=False, lost_after_s=1.0) as run:
        run.until("the feeder is up", lambda: run.site.posts["feeder-0"].process)
        run.pause("feeder-0")
        run.until("there are first weights", lambda: run.site.truth.pointer and run.committed == 0)
        run.kill(*trainers, "stager-0")
        run.restart(*KEEPERS)
        run.start("stager-0")
        run.wait(8)
        run.start(*trainers)
        first = run.next(Attach).sender
        if fault == "it_hangs":
            run.pause(first)
        else:
            run.restart(run.leader)
        run.resume("feeder-0")
        run.train(6, within_s=20)
        assert run.committed == 1
        run.resume(first)
        run.until("it takes part", lambda: first in run.contributors(run.version))
