# Bug 232: a new leader undid what a trainer far behind still held

**How it showed.** In simulator seeds 1250101 and 1250105, the only trainer with any state was some versions behind. The leader and that trainer's stager were both new. The run went back to the last commit, and not to that trainer's version.

**Who found it.** The project's own developers, on fresh seeds of the simulator.

**Cause.** A state is committed only if its digest is the one on record. Leaders and stagers knew only the digests that they had seen themselves. So the save was thrown away, and after one try the leader gave up. docs/protocol.md admitted this.

**Fix.** The leader reads the digest from the ledger, as it does an old verdict (`keeper/old_versions.py`), and restores nothing meanwhile. `status` names the wait, which ends as that for a trainer does.

Seed 3250666 was the same bug. Seed 2250615 was [another](bug-235-new-leader-takes-two-votes-for-one.md).

**Cost.** Such a recovery takes longer by one read of each segment since that version.

**Test.** `test_what_a_laggard_holds_is_saved_though_the_leader_is_as_new_as_its_stager` in `tests/protocol/test_busy_trainer.py`, and seed 1250105 in `tests/simulator/test_seeds.py`. `tests/model/Salvage.tla` has the rule.

**Tried by a second tester.** It held in 15 further stories: a laggard 0.3 to 7 s behind, with the leader restarted, gone for good, or restarted with all the keepers.
