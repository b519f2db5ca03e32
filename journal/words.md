# Old words and new

The older files of this journal use names that the code no longer has. This table translates them.

| Then | Now |
|---|---|
| The flat files of `core/`, such as `core/records.py`, `core/run.py`, `core/fetch.py`, `core/metrics.py` and `core/_sums.c` | the same names under `core/stored/`, `settings/`, `transfer/`, `monitoring/` and `native/` |
| `wire/`; `wire/run.py`; `wire/snapshot.py` | `transport/`; `core/run.py`; `storage/snapshot.py` |
| `keeper/etcd/`, `keeper/disk.py`, `keeper/interfaces.py` | the same under `storage/` |
| `producer/ring.py`, `writer.py`, `handover.py`; `feeder/reader.py` | `ring/layout.py`, `writer.py`, `handover.py`; `ring/reader.py` |
| `cli/slurm/`; `cli/move.py` | `launch/slurm/`; `launch/move.py` |
| lot, `Lot`, `LotEntry`, `HeldLot` | put, `PutId`, `PutEntry`, `HeldPut`. `Ledger.lots()`, `used_by_lot()` and the export's `lot_samples` are public, and stay. |
| ticket; `Lottery`; `core/tickets.py` | priority; `Permutation`; `core/samples.py` |
| `Stock`; `Shelf` | `StoredBlock`; `BlockPool`. "Stock" now means only how much is unseen, as in the setting. |
| custody, `feeder/custody.py`; `Parcel` | holding, `feeder/held_put.py`; `OutgoingBlock` |
| `Vigil`, `ledger/vigil.py` | `CloseDetector`, `client/close_detector.py` |
| `launch/aftermath.py`, `see_out`; `Deputy` | `launch/reaper.py`, `reap`; `JobWatchdog` |
| tether, warden | the parent-death guard, `launch/parent_death.py` |
| active keeper; `Term` | leader; `Leader` in `keeper/leader.py` |
| scribe; books | commit log; log state (its keys in etcd still begin with `books/`) |
| vault | blob store |
| head | commit pointer (the key `head` in etcd, and the file `head.json`) |
| group head | group relay (`head` in `status`) |
| diary; page | event buffer; event batch (tagged `Page` in segments) |
| chronicle; `Remembered` | metrics history; `SavedMetrics` (tagged `Remembered` in segments) |
| vitals; gauge | a stager's metrics; metrics sampler |
| order, bulletin; `Orders` | assignment (`Assignment`, `FeederAssignment`); `Broadcaster` |
| beat, pulse | heartbeat |
| knock; adopt | join (`StagerJoin`; `FeederJoin`) |
| roster; quiet; lost | membership; suspected (`quiet` in `status`); dead (`Lost` in the ledger, `lost` in settings and reasons) |
| outcast, shunned | quarantined |
| seat (`Seat`, `stager/seat.py`) | trainer session (`TrainerSession`) |
| follower (`Follower`, `trainer/follower.py`) | the replica's state machine (`ReplicaMachine`) |
| bundle (`Bundle`) | partial sum (`PartialSum`) |
| an offer (`Offer`); to offer a gradient; `stager/offers.py` | a gradient (`Gradient`); to submit it; `protocol/round/submissions.py`. Samples are still *offered*. |
| dealer; to deal a block; to deal a batch; `Deal`, `Dealt` | shuffler (`stager/samples/shuffle.py`); to shuffle; to serve; `BatchRef`, `ServedBatch` |
| appetite; plea | demand weight; deadline extension |
| exam; examiner; exam pool; the message `Score` | evaluation (`EvalBatch`); evaluator; evaluation buffer; `EvalLoss` |
| ebb; `stager/buffer.py` | idle memory, in `stager/stager.py`; `stager/samples/replay_buffer.py` |
| `producer/receipt.py` | part of `producer/rank.py` |
| `producer/stopwatch.py` | part of `producer/budget.py` |
| `producer/footprint.py` | part of `producer/room.py` |
| `feeder/shares.py` | part of `feeder/backlog.py` |
| `trainer/digest.py` | part of `trainer/device.py` |
| `trainer/recycler.py` | part of `trainer/batch.py` |
| `trainer/forecast.py` | part of `trainer/gradients/streaming.py` |
| `trainer/cuda/gradients.py` | part of `trainer/cuda/writer.py` |
| `trainer/cuda/upload.py`, `trainer/cuda/digest.py` | part of `trainer/cuda/gpu.py` |
| `launch/ports.py` | part of `launch/rundir.py` |
| `launch/slurm/ends.py` | part of `launch/slurm/steps.py` |
| `launch/slurm/watchdog.py` | part of `launch/slurm/node.py` |
| `launch/slurm/closing.py`, `launch/slurm/join.py` | `launch/closing.py`, `launch/slurm/joining_job.py` |
| `launch/slurm/script.py` | part of `launch/slurm/verbs.py` |
| `bridge/blocks.py` | part of `bridge/step.py` |
| `bridge/reservation.py` | part of `bridge/bridge.py` |
| `bridge/contact.py` | part of `bridge/stream.py` |
| `bridge/share.py` | part of `bridge/settings.py` |
| `transport/names.py` | part of `transport/host.py` |
| `transport/settled.py`, `transport/locks.py` | part of `core/run.py` |
| `core/holdout.py` | part of `core/samples.py` |
| `core/ragged.py`, `core/runs.py` | part of `core/columns.py` |
| `core/racks.py` | part of `core/layout.py` |
| `core/tree.py` | part of `storage/snapshot.py` |
| `bridge/plain.py` | part of `bridge/bridge.py` |
| `transport/disuse.py`, `transport/pool.py` | part of `transport/memory.py` |
| `watch/verdict.py`; `watch/metrics.py` | `watch/diagnosis.py`; `watch/prometheus.py` |
| `Block` in `ledger/survey.py` | `BlockedStep` |
| `Block` in `bridge/step.py` | `WriterBlock` |
| `Budget` in `producer/budget.py` | `TimeBudget` |
| `Children` in `launch/children.py` | `ChildFactory` |
| `Chunk` in `feeder/held_put.py` | `HeldChunk` |
| `Copy` in `feeder/pairs.py` | `WholeCopy` |
| `Described` in `core/columns.py` | `DescribedFields` |
| `Job` in `launch/slurm/job.py` | `SlurmJob` |
| `Load` in `bridge/intake.py` | `PutArguments` |
| `Network` in `transport/link.py` | `LinkContext` |
| `Placement` in `launch/slurm/allocation.py` | `NodeRoles` |
| `Pool` in `transport/memory.py` | `BufferPool` |
| `Published` in `ring/writer.py` | `PublishedEntry` |
| `Settings` in `bridge/settings.py` | `BridgeSettings` |
| `Settings` in `trainer/shadow.py` | `StepSettings` |
| `Share` in `bridge/settings.py` | `RowShare` |
| `Source` in `feeder/source.py` | `RingSource` |
| `Step` in `launch/slurm/steps.py` | `JobStep` |
| `Stream` in `bridge/stream.py` | `SstStream` |
| `Uplink` in `feeder/uplink.py` | `FeederUplink` |
| `Upload` in `trainer/cuda/gpu.py` | `BatchUpload` |
| `Writer` in `trainer/writer.py` | `GradientWriter` |
| `Part` in `core/archive.py` | `ArchivePart` |
| `Commit` in `ledger/history.py` | `CommitInfo` |
| `Version` in `ledger/history.py` | `VersionInfo` |
| `Contribution` in `ledger/history.py` | `ContributionInfo` |
| `stager/ebb.py`; `stager/dealer.py`; `keeper/outcasts.py` | in `stager/stager.py`; `stager/samples/shuffle.py`; `Quarantine` in `protocol/run/membership.py` |
| the 15 files of `storage/etcd/` | `client.py`, `process.py`, `recovery.py`, `settings.py` and `move.py` there |
| etcd's `Seat`; `Member`; `Child`; `Gateway`; `Peer` | `EtcdMember`; `EtcdSupervisor`; `EtcdProcess`; `EtcdClient`; `AdminClient` |
| standing; guise; detour | startup state; relocation; redirecting proxy |
| `keeper/vault.py`, `checkpoint_files.py` | `storage/blobs.py` |
| `keeper/repair.py`, `ledger_copy.py`, `scrubber.py` | `storage/repair.py` (`CheckpointRepair`, `LedgerRepair`, `Scrubber`) |
| `Tidying` | `GarbageCollector`, in `keeper/service.py` |
| `core/_claims.c`; `ClaimsBuilder` in `ledger/claims.py` | `core/_decoder.c`, which `make setup` builds; `ledger/decoding.py` |
| `trainer/follower.py`, `examiner.py`, `draft.py` | `protocol/replica/replica.py` decides, and `trainer/loop/driver.py` is its shell |
| `ledger/unheard.py`, `ledger/pieces.py` | part of `ledger/fates.py` |
| `ledger/bias.py` | part of `ledger/survey.py` |
| `ledger/export/selection.py` | part of `ledger/export/exporter.py` |
| `bridge/chatter.py` | `bridge/verbose_log.py` |
| `Chatter` in `bridge/verbose_log.py` | `VerboseLog` |
| `Brief` in `launch/slurm/node.py` | `NodeSpec` |
| `Disuse` in `transport/memory.py` | `IdleGrains` |
| `Complaints` in `transport/logs.py` | `ThrottledLog` |
| `Past` in `producer/budget.py` | `BudgetHistory` |
| `Chunk` in `ring/writer.py` | `WrittenChunk` |
| `stager/seat.py`, `offers.py` and the decisions in `trainers.py`; `stager/cost.py` | `protocol/replica/session.py`, `submissions.py`; `protocol/replica/speed.py` |
| `stager/reuse.py`, `Reuse`; `stager/exams.py` | `ReplayAllowance` in `stager/samples/batching.py`; in `stager/samples/eval_buffer.py` |
| `ledger/shrinking.py` | part of `ledger/compaction.py` |
| `Judged` in `ledger/fates.py` | `JudgedSpans` |
| `Settled` in `core/run.py` | `FixedSettings` |
| `_Attempt` in `trainer/ahead.py` | `_ArrivingMean` |
| `StepAhead` in `trainer/ahead.py` | `AheadStepper` |
| `Held` in `stager/donor.py` | `_HeldShare` |
| `Held` in `protocol/attempt.py` | `HeldSlice` |
| `Phase` in `protocol/partial_sums.py` | `SumPhase` |
| `feeder/pairs.py`, `Pairs`; `Awaited`; `Cut.window` | `feeder/windows.py`, `Windows`; `Chains` in `producer/chains.py`; `Cut.padded_tile` |
| `stager/updates.py`, `joiner.py`, `keeper/donors.py`; `stager/donor.py` | `protocol/recovery/catch_up.py`; `protocol/recovery/donor.py`. `stager/training/catch_up.py` is the shell of both. |
| `keeper/scribe.py`, `keeper/swap_timing.py` | `protocol/log/commit_log.py` and `protocol/log/swap.py`, under `keeper/log_writer.py` |
| `keeper/roster.py`, `keeper/quarantine.py`, `keeper/pace.py` | `protocol/run/membership.py` |
| `keeper/rounds.py` (`Rounds`) | `protocol/round/coordinator.py` (`Coordinator`) |
| `keeper/checkpoints.py`, `keeper/splits.py` | `protocol/recovery/checkpoint_schedule.py` |
| `keeper/election.py`; the decisions in `keeper/peers.py` | `protocol/log/election.py`; `protocol/log/peers.py` |
| `keeper/ending.py` | `protocol/run/shutdown.py` |
| `Violation` in `protocol/invariants.py` | `InvariantViolation` |
| `stager/strata.py`, `thinning.py`; `uplink.py`, `group_head.py`; `gradient_links.py` | in `stager/samples/sampling.py`; `control.py`; `peers.py` |
| `stager/arrivals.py`; `intake.py`; `idle_memory.py` | in `stager/view.py`; `metrics.py`; `stager.py` |
| `keeper/feeders.py` (`Feeders`), `keeper/throttle.py` | `keeper/flow/admission.py` (`Admission`) |
| `keeper/monitor.py`, `keeper/lately.py`, `keeper/report.py`, `keeper/tracing.py` | `keeper/metrics.py` |
| `core/chronicle.py`, `core/vitals.py`; scene | `core/metrics.py`; current state |
| `core/cycle.py`; `core/attendance.py` | part of `core/messages/relay.py`; part of `protocol/log/log_state.py` |
| `protocol/quorums.py`; `protocol/majority.py` | `protocol/round/vote.py` and `copies.py`; part of `protocol/round/pacing.py` |
| flat files in `protocol/`, `stager/`, `trainer/`; `keeper/admission.py`, `horizon.py`, `balance.py` | the same names, in folders by subject: see [the tree](tree.md) |
| `ledger/client.py`, `close_detector.py`, `exits.py`; `ledger/keepers.py` | the same under `client/`; `transport/keepers.py` |
| `producer/declaration.py`; `storage/checked_store.py` | `ring/declaration.py`; `storage/etcd/checked_store.py` |
| parts of `producer/rank.py`; `as_raw` in `producer/gather.py` | `producer/kinds.py`, `copier.py`, `turns.py`; `core/columns.py` |
| the observer, `observer/`; `tests/outside/`; its `promise-list.md` | the check, `check/`; `check/promises.md`: see [one check](one-check.md) |
| `benchmarks/chaos/faults.py`; `benchmarks/harness/checks.py` | `check/faults/`; `check/judge/measured.py` |
| `launch/policy.py`, and the decisions in `local.py` and `slurm/job.py` | `launch/lifecycle.py` decides, `launcher.py` is its shell, and `record.py` keeps its record |
| the files `pausing`; `simulation-starts`; `exits.lock` | part of `exits.json`; `starts.json`; `launcher.lock` |
| `Status` and `Assignment` in `core/messages/rounds.py`, with flat fields | `core/messages/status.py` and `assignment.py`, with a part for each subject, as in `status.node.absent` |
| the waiting in `protocol/round.py` | `protocol/round/waiting.py` and `deadline.py` |
| parts of `ReplicaMachine`, `TrainerSession` and `CheckpointSchedule` | [classes of their own](tree.md#the-three-largest-machines), in `protocol/replica/` and `protocol/recovery/` |
| parts of `trainer/trainer.py`; of `trainer/replica.py` | [files by subject](splitting-the-trainer.md) in `trainer/loop/`; in `trainer/state/` and `trainer/optimizer/` |
| `Held` and `Gradients` in `protocol/replica/` | `HeldVersion` and `OwnGradients` |
| `Leaving` in `trainer/loop/leaving.py` | `Closer` |
| `Tracer` in `keeper/metrics.py` | `TraceCollector` |

These mechanisms are gone. The entry says what took their place, and why.

| Then | Now |
|---|---|
| the majority's vote; late votes (`protocol/late_votes.py`); overruling; probation; an unchecked checkpoint | [two computations that agree](two-computations.md) |
| dry runs of a schedule (`trainer/dry_run.py`, `side_effects.py`, `loads.py`) | [`load_state_dict`, and `restart_schedule`](resuming.md) |
| watching passes, writes and hooks (`trainer/passes.py`, `writes.py`, `hook_check.py`) | [`averaged_buffers`, `before_step` and `after_step`](told-not-guessed.md) |
| exact live losses (`protocol/losses.py`) | [counts from the ledger, or unknown](unknown-in-reports.md) |
| the leader's clock (`core/leader_clock.py`) | [numbered starts](start-numbers.md) |
| finding a stream's writer (`bridge/writer_process.py`); `exit_s` | [`--writer`](bridge-ending.md) |
| Fortran's `headrace_field` and `headrace_scalar` | [arrays as arguments of `put`](ways-in-without-guesses.md) |
| `BatchServer` and `ReplayAllowance` in `stager/samples/batching.py` | `stager/samples/serving.py` |
| `recorded_exits`, `stream_ending` | [`client/outcome.py`](one-outcome.md) |
| judging a teammate by its exit (`core/native/_exits.c`); digests of a validation's batches | [`close(ok=True)`, and `validation=`](frameworks-told.md) |
| the holder (`ring/holder.py`); the witness (`producer/witness.py`); notes in `.left`; `open_s` | [a note that counts, and "not shown"](no-holder-no-witness.md) |
| searching queued jobs' scripts (`launch/slurm/chain.py`) | [`--simulation-job`](jobs-are-told.md) |
| `launch/process_tree.py` | `transport/process_tree.py`, since a bridge ends its writer by it too |
| `Reservoir.blocks`; `fair_draw`; `Giver.bequeath` | [`walk`, in a chore; `FairDraw`](reservoir-sweeps.md); [`Testator`](bequests-with-receipts.md) |
| `AsProducer` and `AsBridge` (`replay/putting.py`); `replay/streams.py`; `Holes` | [`bridge/pipeline.py`; `replay/bp.py` and `iterations.py`; `CheckedDataset`](replay-only-reads.md) |
| `Routes.root`, `Routes.root_group` | [`Routes.parts`](slices-in-parts.md) |
