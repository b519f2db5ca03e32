"""A follower of a team gets whole tensors, with the bits that the team's shards had at that version."""

import headrace
from tests.system.model import digest
from tests.team import loop
from tests.team.mixes import HIDDEN, Mix
from tests.team.rig import Rig


def notes_its_versions(script):
    def whole(entries):
        return digest({k: v.full_tensor() if hasattr(v, "full_tensor") else v for k, v in entries.items()})

    def on_version(version, how):
        bits = [whole(script.model.state_dict()), whole(script.trainer.ema_state_dict())]
        loop.note(script.folder, at=version, bits=bits)

    script.join(on_version=on_version)
    for batch in script.batches():
        script.step(batch)


def test_shards_and_their_average_arrive_whole(tmp_path):
    rig, got = Rig(tmp_path, Mix(hidden=200 * HIDDEN, ema_decay=0.9)), [{}, {}]
    with (
        rig.running(),
        headrace.follow(rig.directory) as plain,
        headrace.follow(rig.directory, ema=True) as ema,
    ):

        def have_some():
            for follower, own in zip((plain, ema), got, strict=True):
                if news := follower.poll():
                    own[news[0]] = digest(news[1])
            return min(map(len, got)) > 3

        team = rig.start("fsdp2", notes_its_versions)
        team.trains(1)
        rig.until(have_some)
        rig.finish(team)
    seen = {row["at"]: row["bits"] for row in rig.notes() if "bits" in row}
    for kind, own in enumerate(got):
        assert own == {version: seen[version][kind] for version in own}
