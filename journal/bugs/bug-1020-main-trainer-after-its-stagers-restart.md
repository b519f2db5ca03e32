# Bug 1020: after its stager restarted, the main trainer saved nothing

**How it showed.** The only trainer left its loop, and its stager was killed and started again. `is_main` was false from then on, so a save under `if trainer.is_main` was skipped.

**Who found it.** Independent testing.

**Cause.** The lease ends with the link, and a trainer dials again only within its loop's calls.

**Fix.** With its link dead, `is_main` asks the leader whom the latest version names. The leader confirms its term before it answers, so that is as good as a lease at that instant. Only the trainer that its own last version named ever asks.

**Options.** Dialling from `is_main` would keep the role for the trainer, and not merely report it. But a team dials together, and only its first trainer asks. And the stager's first message may move the model, under a script that is about to save it.

**Cost.** Such a call takes a round trip and a swap in etcd, and a second if no keeper leads.

**Tests.** `tests/system/test_main_lease.py`. The old test wanted `is_main` false once the stager had died, even with no other trainer, which was this bug. It now has a second trainer take over first.
