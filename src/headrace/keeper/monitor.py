"""Keeps the run's chronicle up to date, and files it now and then.

All of it happens on the keeper's tick, from what the scribe has entered since the last, so a round does
nothing for it. A watcher's question costs one encoding of the chronicle.
"""

import statistics
from collections import Counter
from collections.abc import Callable

import msgspec

from headrace.core.chronicle import NOT_BLOCKED, Chronicle, Gone, Loss, Node, Scene
from headrace.core.columns import Bytes
from headrace.core.host import Host
from headrace.core.records import Entry, FileRef, Lost, Page, Phase, PhaseChange, Remembered, Segment
from headrace.core.vitals import Vitals
from headrace.keeper.feeders import Feeders
from headrace.keeper.lately import Lately, Look
from headrace.keeper.roster import Roster
from headrace.keeper.rounds import Rounds
from headrace.keeper.scribe import Scribe
from headrace.keeper.vault import Vault

LOOK_EVERY_S = 0.5
REMEMBER_EVERY_S, REMEMBER_EVERY_SEGMENTS = 10.0, 20
LONGEST_RECALL_SEGMENTS, LONGEST_RECALL_S = 1000, 30.0
FIND_KEEPER_S = 5.0
MOST_GONE, MOST_LOSSES = 1024, 64


class Monitor:
    def __init__(
        self,
        host: Host,
        scribe: Scribe,
        vault: Vault,
        roster: Roster,
        rounds: Rounds,
        feeders: Feeders,
        clock: Callable[[], float],
    ) -> None:
        self._host, self._scribe, self._vault, self._clock = host, scribe, vault, clock
        self._roster, self._rounds, self._feeders = roster, rounds, feeders
        self._chronicle: Chronicle | None = None  # until it has been recalled
        self._vitals: dict[int, Vitals] = {}  # heard since the last look
        self._feeder_names: dict[int, str] = {}
        self._lately = Lately()
        self._blocked = NOT_BLOCKED  # the worst since the last look
        self._began_at = self._saved_at = self._remembered_at = clock()
        self._remembered_in, self._remembered_phase = scribe.books.segments, scribe.books.phase
        self._recall(scribe.head.segment, [])

    def hear(self, stager: int, vitals: Vitals) -> None:
        if earlier := self._vitals.get(stager):
            vitals.spent_s = dict(Counter(earlier.spent_s) + Counter(vitals.spent_s))
        self._vitals[stager] = vitals

    @property
    def worst_block_ms(self) -> float:
        return self._chronicle.blocks.worst[0] if self._chronicle else 0.0

    def pack(self) -> bytes:
        """Empty in the first moments of a term."""
        return self._chronicle.pack() if self._chronicle and self._lately.last else b""

    def tick(self) -> None:
        chronicle, scribe, now = self._chronicle, self._scribe, self._clock()
        if chronicle is None:
            return
        news, scribe.news = scribe.news, []
        for entry in news:
            chronicle.enter(entry)
            if isinstance(entry, Lost):
                self._note_loss(chronicle.scene, entry.process)
            elif isinstance(entry, PhaseChange) and entry.phase is Phase.RUNNING:
                chronicle.scene.nodes, chronicle.scene.gone = {}, {}  # resumed, with trainers of its own
            elif isinstance(entry, Page) and entry.puts:
                self._blocked = max(self._blocked, *((ms, step, rank) for rank, step, _, _, ms in entry.puts))
        last = self._lately.last
        if last is None or now >= last.at + max(LOOK_EVERY_S, self._feeders.every_s):
            self._look(chronicle, now)
        self._remember(chronicle, now)

    def _remember(self, chronicle: Chronicle, now: float) -> None:
        books = self._scribe.books
        due = now > self._remembered_at + REMEMBER_EVERY_S
        due &= books.segments >= self._remembered_in + REMEMBER_EVERY_SEGMENTS
        if (due or books.phase is not self._remembered_phase) and not books.closed:
            self._remembered_at, self._remembered_in = now, books.segments
            self._remembered_phase = books.phase
            self._scribe.enter(chronicle.remember(books.pack()))

    def _recall(self, file: FileRef | None, segments: list[Segment]) -> None:
        """Walks back to the last segment that has the chronicle. Training does not wait for this."""

        def read(data: Bytes | None, denied: bool) -> None:
            if data is None and not denied and self._clock() < self._began_at + LONGEST_RECALL_S:
                return self._host.after(LOOK_EVERY_S, lambda: self._recall(file, segments))
            if data is None or self._scribe.stopped:
                return self._recall(None, segments)
            try:
                segment = msgspec.msgpack.decode(data.data, type=Segment)
            except msgspec.DecodeError:  # of another release; a chart is no reason to stop a keeper
                return self._recall(None, segments)
            found = any(isinstance(entry, Remembered) for entry in segment.entries)
            self._recall(None if found else segment.previous, [segment, *segments])

        if file and len(segments) < LONGEST_RECALL_SEGMENTS:
            return self._vault.get(file, read)
        entries: list[Entry] = [entry for segment in segments for entry in segment.entries]
        self._chronicle = Chronicle.recall(entries)
        if len(segments) > REMEMBER_EVERY_SEGMENTS:  # or short terms would each walk further back
            self._remembered_at, self._remembered_in = float("-inf"), -REMEMBER_EVERY_SEGMENTS

    def _note_loss(self, scene: Scene, process: int) -> None:
        if node := scene.nodes.get(process):
            scene.losses.append(Loss("stager", node.name, self._host.wall()))
        elif name := self._feeder_names.get(process):
            scene.losses.append(Loss("feeder", name, self._host.wall()))
        del scene.losses[:-MOST_LOSSES]

    def _look(self, chronicle: Chronicle, now: float) -> None:
        scene, books, reports = chronicle.scene, self._scribe.books, self._feeders.reports
        heard, self._vitals = self._vitals, {}
        scene.time = self._host.wall()
        # As a run closes its trainers leave, and the scene stays as they were at the end.
        if books.phase in (Phase.RUNNING, Phase.DRAINING):
            self._place(scene, heard)
        self._feeder_names = {feeder: report.name for feeder, report in reports.items()}
        scene.step_s = statistics.median([r.step_s for r in reports.values() if r.step_s] or [scene.step_s])
        self._measure(scene, list(heard.values()), now)

        opened, finished = books.count_ranks()
        missing = opened - finished - self._feeders.open_ranks
        scene.missing_ranks = max(0, missing) if now > self._began_at + FIND_KEEPER_S else 0
        scene.unaccounted = books.unaccounted
        commit = self._scribe.head.commit
        if commit is None or commit.file.number == self._rounds.version:
            self._saved_at = now
        scene.commit_age_s = min(now - self._saved_at, scene.time - commit.time) if commit else 0.0
        scene.version_age_s, scene.congested = now - self._rounds.decided_at, self._scribe.congested
        scene.swap_s, scene.sync_s = self._scribe.timing.swap_s, self._scribe.sync_s
        scene.model_bytes = books.layout.model.nbytes if books.layout.model else 0
        for role, count in {
            "keeper": self._host.sockets(),
            "stager": max((node.vitals.sockets for node in scene.nodes.values()), default=0),
            "feeder": max((report.sockets for report in reports.values()), default=0),
        }.items():
            scene.sockets[role] = count, max(count, scene.sockets.get(role, (0, 0))[1])

    def _place(self, scene: Scene, heard: dict[int, Vitals]) -> None:
        """Puts each stager in its group, and works out which trainers have gone."""
        before, scene.nodes = scene.nodes, {}
        silent = self._roster.silent()
        for group, members in enumerate(self._scribe.books.layout.groups):
            for member in members:
                known = before.get(member.id)
                if vitals := heard.get(member.id) or (known and known.vitals):
                    scene.nodes[member.id] = Node(member.name, group, vitals, member.id in silent)
        were = {t.id: (t, node) for node in before.values() for t in node.vitals.trainers}
        are = {t.id: (t, node) for node in scene.nodes.values() for t in node.vitals.trainers}
        for trainer, node in (were[trainer] for trainer in were if trainer not in are):
            scene.gone[trainer.id] = Gone(trainer, node.name, node.group, scene.time)
        for trainer, node in (are[trainer] for trainer in are if trainer not in were):
            # It is back, or it stands in for one of its name, or else for any that its node had.
            gone = scene.gone.values()
            namesakes = [g for g in gone if g.trainer.id == trainer.id or g.trainer.name == trainer.name]
            for replaced in (namesakes or [g for g in gone if g.node == node.name])[:1]:
                del scene.gone[replaced.trainer.id]
        scene.gone = {t: gone for t, gone in list(scene.gone.items())[-MOST_GONE:] if t not in are}

    def _measure(self, scene: Scene, heard: list[Vitals], now: float) -> None:
        """Sums up the last few steps or seconds, and the run so far."""
        books, last, overall = self._scribe.books, self._lately.last, scene.overall
        transit_s = statistics.median([v.transit_s for v in heard if v.transit_s] or [0.0])
        if last and last.counts.get("offered") and self._feeders.open_ranks:
            elapsed_s = now - last.at
            overall.seconds += elapsed_s
            for vitals in heard:
                for activity, seconds in vitals.spent_s.items():
                    overall.spent_s[activity] = overall.spent_s.get(activity, 0.0) + seconds
            if transit_s:  # a running mean, in which the first looks do not count for too much
                weight = min(1.0, max(0.01, elapsed_s / overall.seconds))
                overall.transit_s += (
                    weight * (transit_s - overall.transit_s) if overall.transit_s else transit_s
                )
        counts = books.counts | {"versions": self._rounds.version}
        overall.counts = counts
        look = Look(now, counts, dict(overall.spent_s), transit_s, self._blocked)
        scene.lately, self._blocked = self._lately.add(look, scene.step_s), NOT_BLOCKED
