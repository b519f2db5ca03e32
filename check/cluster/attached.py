"""A run that is attached to another's simulation: its own keepers, stagers, trainers, nodes and records.

`headrace run --attach` would put them all on one node. So the check starts them itself, as it does the first
run's, and borrows only the launcher's `Attachment`.
"""

import json

from check.cluster.cluster import Cluster
from check.mix import attached_mix
from check.records import read
from headrace.core.settings.run import Run
from headrace.launch.attachment import Attachment, open_first


class AttachedCluster(Cluster):
    def __init__(self, first: Cluster, place: str) -> None:
        """`place` is the letter in its nodes' names. A later run may have them, once this one has ended."""
        self.first, root = first, first.root / f"attached-{len(first.attached)}"
        mix = attached_mix(first.mix, len(first.attached), place)
        (root / "records").mkdir(parents=True)
        (root / "records/mix.json").write_text(json.dumps(mix))
        super().__init__(root, mix | {"feeders": 0, "ranks": 0})
        self.mix, self.lock = mix, first.lock  # which also guards the forker
        self._attachment = Attachment(Run.open(self.run), open_first(first.run))
        first.attached.append(self)

    def _build_site(self) -> None:
        self.site, self._forker = self.first.site, self.first._forker

    def start(self) -> None:
        self._watch()
        self._keep_up()

    def has_asked_for_samples(self) -> bool:
        """Call it again and again, as a launcher does: it must first read the other run's ledger."""
        self._attachment.ask_for_samples(Run.open(self.run))
        return self._attachment.has_asked

    def stop(self) -> None:
        self._attachment.close()
        self._stop_roles()

    def read_claims(self, name: str) -> None:
        """The reader is also asked about some puts of each life of a rank, which it may never have had."""
        puts = [
            [e for e in read(life) if e["e"] == "put" and e["n"]]
            for life in self.first.records.glob("rank-*")
        ]
        asked = [[e["rank"], e["inc"], e["step"], e["kind"], e["first"]] for own in puts for e in own[::37]]
        (self.root / "asked.json").write_text(json.dumps(asked))
        super().read_claims(name)
