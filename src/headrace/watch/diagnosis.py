"""Diagnoses a run, and gives the verdict: one sentence on how it is doing.

A *failure* is the whole sentence. Otherwise the sentence names the bottleneck, and opens with the
*incidents*, if there are any: in a large run something is always amiss, and that must not hide the rest.
"""

from collections import Counter
from collections.abc import Iterator
from statistics import median
from typing import Any, Literal

from headrace.client.exits import Exits
from headrace.core.settings.run import Run
from headrace.core.stored.checkpoints import BEFORE_A_COMMIT, ROOM_FOR_A_COMMIT
from headrace.core.stored.eras import describe_forgotten
from headrace.core.stored.forgetting import describe_unsure
from headrace.core.stored.records import Reason
from headrace.core.stored.redundancy import describe_copies
from headrace.protocol.run.drain import LAST_SAMPLES
from headrace.ring.declaration import NOT_FOUND_AGAIN
from headrace.transport.keeper_addresses import keeper_addresses
from headrace.transport.keepers import Replies
from headrace.watch import diverging
from headrace.watch.bottleneck import NOTICEABLE, WASTEFUL, bottleneck
from headrace.watch.panels import BLOCK_LIMIT_MS, duration
from headrace.watch.situation import Finding, Situation, few, plural

Level = Literal["ok", "waiting", "warning", "critical"]
Verdict = dict[str, Any]

RECENT_S = 60.0  # how long a lost process is still mentioned
STALLED_S = 5.0
SETTLING_S = 5.0  # how long a new leader may take to hear from the feeders
HANDOVER_S = 15.0  # how long an election may take before it counts as a failure
KEEPER_TROUBLES = {  # by a keeper's state: what it means, and what to do
    "silent": (
        "is dead, frozen or cut off",
        "start it again, or mend its links; if its machine is gone for good, run "
        "`headrace keeper RUN_DIR --index {index} --replace-at HOST:PORT` on another",
    ),
    "disk_hung": ("has a disk that does not answer", "mend that disk"),
    "disk_full": ("has a disk that takes no more", "make room there, or see its log"),
    "etcd_down": ("has no working etcd, or one that lags", "see its log, and check its disk"),
    "catching_up": ("has replaced another, and is still copying the run", "wait, or see its log"),
    "behind": ("does not keep up with the commits or the ledger", "check its disk and its links"),
}


def judge(run: Situation) -> Verdict:
    incidents, limit = list(_incidents(run)), bottleneck(run)
    if failure := next(_failures(run), None):
        return _verdict("critical", failure, incidents, limit)
    if wait := _waiting(run):
        return _verdict("waiting", wait, incidents, limit)
    wasteful = limit is not None and limit.code in WASTEFUL
    health = "Finished" if run.finished else "Degraded" if incidents else "Healthy"
    if wasteful and health == "Healthy":
        health = "Wasting samples"
    if incidents:
        health += f" ({few([incident.what for incident in incidents])})"
    if limit is None and run.finished:
        found = Finding("short", health, "too short a run to name a bottleneck", "`headrace audit` has more")
    elif limit is None:
        found = Finding("measuring", health, "too early to name a bottleneck", "look again in a few steps")
    elif not limit.what:
        found = limit._replace(what=f"{health}, with no bottleneck")
    else:
        found = limit._replace(
            what=f"{health}; the bottleneck {'was' if run.finished else 'is'} {limit.what}"
        )
    return _verdict("warning" if wasteful or incidents else "ok", found, incidents, limit)


def succeeded(run: Situation) -> bool | None:
    """Whether the simulation ended normally or was stopped on request, a gradient was applied, and no trainer
    failed. None until that is known. The launchers' exit statuses and every view take the answer from here.
    """
    return not any(_bad_endings(run)) if run.is_decided else None


def out_of_touch(seen: dict[str, Any], replies: Replies, run: Run) -> Verdict:
    """The verdict on a run that has not closed, and has no leader."""
    keepers, answering = ", ".join(keeper_addresses(run).current), len(replies.alive)
    old = f"these figures are {duration(seen['age_s'])} old"
    if seen.get("superseded"):
        old += " and are behind, as reached-N.json shows that the run got further"
    elif seen.get("may_be_behind"):
        old += " and may be behind, as too few of the keepers' directories are here to tell"
    if seen["error"]:
        return _verdict("critical", _error(seen["error"]))
    if replies.waiting:
        return _verdict("critical", Finding("no_keeper", "Out of touch", "", replies.waiting.rstrip(".")))
    if replies.refusal and not answering:
        return unreadable(replies.refusal)
    if replies.silent and not seen["as_of"]:
        advice = "see that they are not frozen, and that this machine can reach them"
        return _verdict("critical", Finding("no_keeper", "Out of touch", f"no answer from {keepers}", advice))
    if not seen["as_of"]:
        evidence = f"no keeper is in charge at {keepers}, and {run.directory} holds no records"
        advice = "start the run or, if it has ended, look on a keeper's machine"
        return _verdict("waiting", Finding("not_started", "Not started", evidence, advice))
    if seen["phase"] == "closing":
        advice = "look on a keeper's machine, and restart the keepers if it has not"
        return _verdict("waiting", Finding("no_keeper", "Probably closed", old, advice))
    if 2 * answering > len(run.config.run.keepers) and seen["age_s"] < HANDOVER_S:
        evidence = f"the keepers are choosing one to take charge, and {old}"
        return _verdict("waiting", Finding("handover", "Changing keeper", evidence, "look again in a moment"))
    state = "is not closed here" if seen.get("may_be_behind") else "is unfinished"
    evidence = f"the run {state}, no keeper is in charge at {keepers}, and {old}"
    advice = "start the keepers again"
    if answering or replies.silent:
        advice = f"{answering} of {len(run.config.run.keepers)} answer, so restart any that is down or frozen"
    if answering == len(run.config.run.keepers):
        advice = "all answer, so look in their logs for what holds up etcd, such as a full disk"
    if seen["committed"] >= 0:
        advice += f", and training resumes from version {seen['committed']:,} or later"
    return _verdict("critical", Finding("no_keeper", "Out of touch", evidence, advice))


def unreadable(problem: str) -> Verdict:
    """The verdict on damaged records, made from a message of the form "what is wrong: what to do"."""
    evidence, _, advice = problem.rstrip(".").rpartition(": ")
    return _verdict("critical", Finding("unreadable", "Unreadable", evidence, advice))


def _verdict(
    level: Level, found: Finding, incidents: list[Finding] | None = None, limit: Finding | None = None
) -> Verdict:
    return {
        "level": level,
        "code": found.code,
        "bottleneck": limit.code if limit else None,
        "headline": found.what,
        "sentence": _sentence(found),
        "incidents": [{"code": each.code, "sentence": _sentence(each)} for each in incidents or []],
    }


def _sentence(found: Finding) -> str:
    return f"{found.what}: {'; '.join(filter(None, [found.evidence, found.advice]))}."


def _error(error: str) -> Finding:
    return Finding("error", "Stopped", "", error.rstrip("."))


def _failures(run: Situation) -> Iterator[Finding]:
    status, current = run.status, run.current
    if status.get("error"):
        yield _error(status["error"])
    if missing := status["samples"].get("unaccounted"):
        evidence = f"{plural(missing, 'sample')} neither used nor reported dropped"
        yield Finding("unaccounted", "Samples are unaccounted for", evidence, "run `headrace audit`")
    if run.is_decided:
        yield from _bad_endings(run)
    if run.overflowed:
        yield diverging.overflow_finding(run.overflowed)
    if current.lately.blocked[0] > BLOCK_LIMIT_MS:
        blocked_ms, step, rank = current.lately.blocked
        yield Finding(
            "blocked",
            "The simulation was blocked too long, or frozen",
            f"rank {rank} for {blocked_ms:,.0f} ms in step {step:,}, less its waits for a core",
            "see that it has memory to itself, or lower simulation.deadline_ms",
        )
    if run.diverging:
        yield diverging.finding(run.diverging)
    if not run.count("used") and (refused := _refused(run)):
        yield refused._replace(what="Not learning")
    if status["phase"] in ("running", "draining") and status["samples"]["offered"]:
        yield from _stoppages(run)


def _bad_endings(run: Situation) -> Iterator[Finding]:
    if run.status.get("superseded"):
        evidence = "the run got further than the keepers' directories here, as reached-N.json shows"
        yield Finding("unreadable", "Later records are missing", evidence, "put the later directories back")
    # Where a launcher saw the simulation exit, that decides: a rank may end well with its Producer open.
    exits = run.exits or Exits()
    if simulation := _unclosed_ranks(run) if exits.simulation is None else exits.simulation:
        yield Finding("simulation_failed", "The simulation failed", simulation, "see its log")
    if exits.training:
        yield Finding("trainer_failed", "A trainer failed", exits.training, "see its log")
    if exits.gave_up:
        yield Finding("launch_failed", "The launch failed", exits.gave_up, "see the logs")
    never = not run.is_trained
    if never and run.overflowed:
        yield diverging.overflow_finding(run.overflowed)
    if never and (refused := _refused(run)):
        yield refused._replace(what="Not learning")
    in_vain = run.since_opened.offered and not run.since_opened.updated
    if exits.resumed_at:  # a closed run's last surviving update is its checkpoint
        version, offered = exits.resumed_at
        in_vain |= run.status["samples"]["offered"] > offered and run.status["committed"] <= version
    elif not run.exits and run.attendance:  # a launcher that restarts everything has not resumed the run
        in_vain |= run.attendance.resumed_in_vain
    if never or in_vain:
        evidence = "no sample is in a version" if never else "no gradient was applied since the run resumed"
        yield Finding("no_trainers", "Nothing was trained on", evidence, "see the logs")
    if run.attendance and run.attendance.is_training_on_cut:
        evidence = "its trainers failed or were out of reach, or no reservoir had a sample left to replay"
        advice = "see the trainers' logs, and resume it, with more samples if none were saved"
        yield Finding("training_on_cut", "Training on was cut short", evidence, advice)


def _unclosed_ranks(run: Situation) -> str:
    ranks = [f"rank {rank}" for rank in run.since_opened.failed_ranks]
    doubt = _unordered_ranks(run)
    return f"{few(ranks)} ended without closing a Producer{doubt and f' ({doubt})'}" if ranks else ""


def _unordered_ranks(run: Situation) -> str:
    ranks = [f"rank {rank}" for rank in run.since_opened.unordered_ranks]
    return f"{few(ranks)} had two starts whose order is not known, so the worse one counts" if ranks else ""


def _stoppages(run: Situation) -> Iterator[Finding]:
    current = run.current
    if (awaited := run.status.get("waiting_for")) and not awaited.startswith(LAST_SAMPLES):
        evidence, _, advice = awaited.rpartition(": ")
        code, what = (
            ("disks", "Not saving")
            if evidence == ROOM_FOR_A_COMMIT
            else ("awaiting_replicas", "Not saving" if evidence.endswith(BEFORE_A_COMMIT) else "Not training")
        )
        yield Finding(code, what, f"waiting for {evidence}", advice)
    if not run.trainers and not run.status.get("trainers"):
        what = "trainer" if run.status.get("groups") else "stager"
        advice = "start the training program" + " and a stager beside it" * (what == "stager")
        yield Finding("no_trainers", "Not training", f"no {what} is running", advice)
    still = f"no new version for {duration(current.version_age_s)}"
    if current.congested:
        advice = "check that most keepers are up and have room on their disks"
        yield Finding("disks", "Stalled", f"{still}, as the ledger cannot be written", advice)
    patience_s = max(STALLED_S, 5e-3 * median([cell["compute_ms"] for cell in run.trainers] or [0]))
    fed = run.spare_share < 0.1 and current.overall.seconds > patience_s
    if current.version_age_s > patience_s and not run.in_state("waiting"):
        if late := run.in_state("late"):
            evidence = f"{still}, with {few([cell['name'] for cell in late])} late"
            yield Finding("stalled", "Stalled", evidence, "see what holds them up, or restart them")
        elif fed and run.trainers:
            advice = "look in the keeper's log for slices that do not arrive, and in the trainers' logs"
            yield Finding("stalled", "Stalled", f"{still}, though there are samples", advice)


def _killed_trainers(run: Situation) -> Finding | None:
    fatal, rest = (run.count(f"dropped/{reason}") for reason in (Reason.FATAL, Reason.FATAL_PUT))
    if not (fatal or rest):
        return None
    named = Counter(put for node in run.current.nodes.values() for put in node.metrics.fatal)
    puts = [f"rank {rank}'s of {kind!r} at step {step:,}" for (step, rank, kind), _ in named.most_common()]
    evidence = f"{plural(fatal + rest, 'sample')} dropped after trainers died with them"
    evidence += f" or with others of their put{f', such as {few(puts[:3])}' if puts else ''}"
    advice = "see the trainers' logs, and the reasons `fatal` and `fatal_put` in the ledger"
    return Finding("fatal", "samples killed trainers", evidence, advice)


def _puts_nan(run: Situation) -> Finding | None:
    """The ranks whose samples have failed a trial, from the one that was first."""
    named = sorted(put for node in run.current.nodes.values() for put in node.metrics.non_finite)
    if not (named and run.count(f"dropped/{Reason.NON_FINITE}")):
        return None
    (step, rank, kind), ranks = named[0], list(dict.fromkeys(f"rank {rank}" for _, rank, _ in named))
    count = max(len(ranks), *(node.metrics.non_finite_ranks for node in run.current.nodes.values()))
    who = few(ranks)
    if count > min(3, len(ranks)):  # each node names only its first few, and may know of others than the rest
        who = f"{', '.join(ranks[:2])} and at least {count - len(ranks[:2]):,} more"
    what = f"{who} put{'s' * (count == 1)} NaN or infinity"
    evidence = (
        f"gradients are refused for samples that hold it, such as rank {rank}'s of {kind!r} at step {step:,}"
        ", so those are dropped"
    )
    return Finding("non_finite", what, evidence, "see that rank's log, or mask such values in the script")


def _refused(run: Situation) -> Finding | None:
    if found := _puts_nan(run):
        return found
    if run.dropped(Reason.NON_FINITE) > NOTICEABLE / 10:
        evidence = f"{plural(run.count('dropped/non_finite'), 'sample')} in gradients too large or not finite"
        advice = "lower the learning rate, or look for NaN in what the ranks put"
        return Finding("non_finite", "gradients refused", evidence, advice)
    if run.dropped(Reason.SKIPPED) > NOTICEABLE:
        evidence = f"{plural(run.count('dropped/skipped'), 'sample')} in batches given to trainer.skip"
        return Finding(
            "skipped", "batches skipped", evidence, "skip fewer batches, or filter samples before put"
        )
    if run.dropped(Reason.NO_TARGET) > 0.5:  # the last few steps never have one
        evidence = f"{plural(run.count('dropped/no_target'), 'sample')} whose later step was never put"
        advice = "make target_after a multiple of the interval between puts, or ask for fewer targets"
        return Finding("no_target", "pairs incomplete", evidence, advice)
    return None


def _waiting(run: Situation) -> Finding | None:
    status = run.status
    if run.is_decided:
        return None
    if run.exits and run.exits.paused:
        evidence = f"job {run.exits.job} has closed the run, to go on when it has nodes again"
        return Finding("paused", "Paused", evidence, "wait, or end it with `headrace stop`")
    if run.exits:
        evidence = "the run is closed, but its launcher is opening it again, or waits for programs to exit"
        return Finding("finishing", "Waiting for the launcher", evidence, "wait")
    if status.get("training_on"):
        evidence = "the stream has ended, and batches come from the reservoirs"
        return Finding("finishing", "Training on", evidence, "wait, or end it with `headrace stop`")
    if status["phase"] != "running" and (awaited := status.get("waiting_for")):
        evidence, _, advice = awaited.rpartition(": ")
        return Finding("finishing", "Finishing", f"waiting for {evidence}", advice)
    if status["phase"] != "running":
        evidence = f"{plural(status['samples']['in_flight'], 'sample')} still in flight"
        return Finding("finishing", "Finishing", evidence, "wait for the last checkpoint")
    if 0 < status.get("ranks", 0) <= status.get("bridges_awaiting_exit", 0):
        evidence = "it has closed its stream, and a bridge waits for its exit status"
        advice = "wait, or end the run with `headrace stop`"
        return Finding("writer", "Waiting for the writer to exit", evidence, advice)
    if not status["samples"]["offered"]:
        there = ", ".join(plural(status.get(f"{what}s", 0), what) for what in ("trainer", "feeder", "rank"))
        advice = "the first put starts the stream" if status.get("ranks") else "start the simulation"
        if (foreign := status.get("foreign_ranks")) and not status.get("ranks"):
            advice += (
                f" anew, as the feeders see {plural(foreign, 'rank')} of another run or node name; or "
                "resume that run, or begin again with a copy of its run.toml and secret"
            )
        return Finding("starting", "Waiting for samples", there, advice)
    if not status.get("ranks") and run.current.lately.seconds > SETTLING_S:
        # A few may stay in flight for good: those too few to fill a batch, and those of a dead feeder.
        left, is_fed = status["samples"]["in_flight"], len(run.in_state("waiting")) < len(run.trainers)
        counted = run.current.overall.counts.get("offered", 0)
        have_just_come = run.count("offered") or status["samples"]["offered"] > counted
        has_computed = run.time_shares["computing"] or run.current.overall.spent_s.get("computing")
        if left and not has_computed and (is_fed or have_just_come or not run.trainers):
            return None  # the trainers' figures come a moment after the rank's, so it is too early to say
        if left and is_fed:
            evidence = f"no rank is running, and {plural(left, 'sample')} still to be trained on"
            return Finding("backlog", "Training on buffered samples", evidence, "wait")
        if waiting := status.get("members") and status["members"]["waiting"]["count"]:
            evidence = f"no member is running, and {waiting:,} have not begun"
            return Finding(
                "no_ranks", "Waiting for samples", evidence, "wait for the next to start, or start it"
            )
        advice = "start the simulation again, or end the run with `headrace stop`"
        return Finding("no_ranks", "Waiting for samples", "no rank is running", advice)
    return None


def _slowness(stager: dict[str, Any]) -> str:
    what = "is left out of rounds" if stager["sidelined"] else "owns no slices"
    return f"{stager['name']} {what} ({stager['slow']})"


def _incidents(run: Situation) -> Iterator[Finding]:
    current, status = run.current, run.status
    since = 0.0 if run.finished else current.time - RECENT_S
    for keeper in () if run.finished else status.get("keepers", ()):
        if keeper["state"] in KEEPER_TROUBLES:
            trouble, advice = KEEPER_TROUBLES[keeper["state"]]
            name, advice = f"keeper {keeper['index']}", advice.format(index=keeper["index"])
            evidence = f"it {trouble}, and {describe_copies(status)}"
            yield Finding("keepers", f"{name} {keeper['state'].replace('_', ' ')}", evidence, advice)
    if not run.finished and (late := run.in_state("late")):
        evidence = few([f"{cell['name']} ({cell['why']})" for cell in late])
        advice = "rounds wait only if most are, so look at the node only if it lasts"
        yield Finding("late", f"{plural(len(late), 'trainer')} late", evidence, advice)
    if slow := [each for group in status.get("groups", ()) for each in group if each.get("slow")]:
        evidence = few([_slowness(each) for each in slow])
        advice = "check the link and the load there"
        yield Finding("slow_nodes", f"{plural(len(slow), 'node')} slow", evidence, advice)
    cut = [(node.name, card) for node in current.nodes.values() for card in node.metrics.failed_cards]
    if cut and not run.finished:
        evidence = few([f"{name} does without the way to {card}" for name, card in cut])
        yield Finding("cards", "network card left out", evidence, "check the cards at both ends")
    if gone := [each.trainer.name for each in current.gone.values() if each.time > since]:
        advice = "see the logs" if run.finished else "a trainer that is started again rejoins by itself"
        yield Finding("gone", f"{plural(len(gone), 'trainer')} gone", few(gone), advice)
    for role in ("stager", "feeder"):
        if lost := [loss for loss in current.losses if loss.role == role and loss.time > since]:
            when = "" if run.finished else f", {duration(current.time - lost[-1].time)} ago"
            evidence = few([loss.name for loss in reversed(lost)]) + when
            advice = "the ledger lists the samples that went with it as lost"
            yield Finding("lost", f"{plural(len(lost), role)} lost", evidence, advice)
    if run.count(f"dropped/{Reason.ROLLED_BACK}"):
        evidence = f"{plural(run.count('dropped/rolled_back'), 'sample')} undone by a restore or a retrain"
        advice = "lower training.checkpoint_every_s to lose less"
        yield Finding("rolled_back", "rolled back", evidence, advice)
    if forgotten := describe_forgotten(status):
        advice = "the model may unlearn them, so have the simulation put those steps again if they matter"
        yield Finding("forgotten", "steps forgotten", ", and ".join(forgotten), advice)
    if unsure := describe_unsure(status):
        named = few([steps for steps, _ in unsure])
        evidence = f"some rank's `forget` of steps {named} has not come, or may have missed an earlier start"
        yield Finding("unsure_forget", "forgetting incomplete", evidence, f"run {unsure[0][1]}")
    if errors := status.get("carry_over_errors"):
        yield Finding("carry_over", "saved samples incomplete", " ".join(errors).rstrip("."), "")
    unmatched = [each for each in status.get("box_errors", ()) if NOT_FOUND_AGAIN in each]
    if unmatched:
        evidence, _, advice = unmatched[-1].rstrip(".").rpartition(": ")
        yield Finding("unmatched", "particles without targets", evidence, advice)
    if errors := [each for each in status.get("box_errors", ()) if each not in unmatched]:
        evidence, _, advice = errors[-1].rstrip(".").partition(": ")
        yield Finding("boxes", "boxes do not fit", evidence, advice)
    elif run.dropped(Reason.PIECE_MISSING) > NOTICEABLE:
        evidence = f"{plural(run.count('dropped/piece_missing'), 'sample')} with cells that never came"
        advice = "have every rank put the kind at each of its steps, and let feeders reach each other"
        yield Finding("boxes", "boxes missing", evidence, advice)
    if run.dropped(Reason.PIECE_DROPPED) > NOTICEABLE:
        evidence = f"{plural(run.count('dropped/piece_dropped'), 'sample')} that span a box which was dropped"
        advice = "give the ranks more memory or time, or put the kind less often"
        yield Finding("boxes", "boxes dropped", evidence, advice)
    if fatal := _killed_trainers(run):
        yield fatal
    if large := run.count(f"dropped/{Reason.TOO_LARGE}"):
        evidence = f"{plural(large, 'sample')} dropped, as a trainer node has no room for one of that size"
        advice = "raise staging.memory_mb, or put smaller samples; the feeders' logs have the sizes"
        yield Finding("too_large", "samples too large", evidence, advice)
    if refused := _refused(run):
        yield refused
    if skipped := status.get("skipped_steps"):
        evidence = "the stream's writer discarded them before a bridge could read them (each bridge counts)"
        advice = "raise its QueueLimit, or give the bridge more processes"
        yield Finding("skipped_steps", f"{plural(skipped, 'step')} skipped", evidence, advice)
    if run.since_opened.unread_start:
        evidence = "it closed before a feeder had read it, so whatever it put is lost, and in no count"
        advice = "find it among the ledger's open ranges, and start feeders before ranks; if it called "
        advice += "`forget`, run `headrace forget`"
        yield Finding("ranks", "a rank never read", evidence, advice)
    if run.finished:
        if run.exits and run.exits.simulation is not None and (evidence := _unclosed_ranks(run)):
            what = f"{plural(len(run.since_opened.failed_ranks), 'rank')} not closed"
            yield Finding("ranks", what, evidence, "see in their logs that they ran to the end")
        return
    if evidence := _unordered_ranks(run):
        what = f"{plural(len(run.since_opened.unordered_ranks), 'rank')} in doubt"
        yield Finding("ranks", what, evidence, "run it again, or end the run with `headrace stop`")
    if current.missing_ranks and status.get("ranks"):
        evidence = "they died or were cut off, so their regions are not being trained on"
        yield Finding("ranks", f"{plural(current.missing_ranks, 'rank')} missing", evidence, "see their logs")
    if current.commit_age_s > 3 * run.config.training.checkpoint_every_s + STALLED_S:
        evidence = f"the last was {duration(current.commit_age_s)} ago"
        yield Finding("checkpoint", "checkpoint overdue", evidence, "check the keepers' disks")
    if status["loss"] is not None and not abs(status["loss"]) < float("inf"):
        yield Finding("non_finite", "loss not finite", "", "look at the loss that trainer.step is given")
