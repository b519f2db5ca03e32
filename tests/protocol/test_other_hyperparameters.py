"""A run that is started again may take trainers with another fingerprint, and then no longer the old (I3)."""

from msgspec.structs import replace

from headrace.core.messages import Gradient, Reached, Update
from headrace.core.stored.records import Decision
from headrace.protocol.replica import replica_events as ev
from headrace.protocol.replica.first_weights import WRONG_MODEL
from tests.protocol.machines import MODEL, Trainer
from tests.protocol.script import story

OLD, NEW = 1, 2


def start(run, trainer, fingerprint):
    run.site.truth.spec = replace(run.site.truth.spec, fingerprint=fingerprint)
    run.start(trainer)
    run.until(f"{trainer} is running", lambda: run.site.posts[trainer].process.alive)


def fingerprints_since(run, version):
    decisions = (entry.decision for entry in run.site.truth.decided.values())
    return {each.fingerprint for each in decisions if each.version > version and each.restores is None}


def test_a_stray_is_refused_while_the_stagers_remember_the_runs_own_trainers():
    with story(homes=(0, 1)) as run:
        run.kill("trainer-0", "trainer-1")
        run.wait(2.0)
        start(run, "trainer-0", NEW)
        run.until("it is refused", lambda: run.errors)
        assert run.errors.pop() == WRONG_MODEL and run.restores == []


def test_an_old_trainer_that_joins_during_the_change_does_not_lock_the_new_one_out():
    with story(homes=(0, 1)) as run:
        run.kill("trainer-0", "trainer-1")
        run.restart("stager-0", "stager-1")
        run.wait(2.0)
        log_state = run.site.posts[run.leader].program.leader.commit_log.log_state
        start(run, "trainer-0", NEW)
        swap = run.catch_swap(lambda _: log_state.layout.model.fingerprint == NEW)
        assert run.restores == [0]
        start(run, "trainer-1", OLD)
        run.next(Gradient, sender="trainer-1")
        run.wait(0.1)
        swap.release()
        run.until("the new one trains", lambda: run.loop("trainer-0").contributed_at > 0, within_s=10)
        before = run.version
        run.train(3)
        assert fingerprints_since(run, before) == {NEW}
        assert run.errors.pop() == WRONG_MODEL
        run.close_and_audit()


def test_a_replica_that_was_away_reloads_rather_than_apply_an_update_made_under_other_settings():
    trainer = Trainer(version=1)
    trainer.step(ev.Attached(replace(MODEL, fingerprint=OLD), False, 0))
    trainer.step(Update(Decision(2, trainer.state, fingerprint=OLD), 0, newest=3))
    trainer.step(Update(Decision(3, trainer.state, fingerprint=NEW), 0, newest=3))
    assert [message.version for message in trainer.sent if isinstance(message, Reached)] == [1, 2, -1]
