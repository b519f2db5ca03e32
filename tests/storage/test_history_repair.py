"""A closed run's keeper calls its earlier checkpoints whole only if it has read a good copy of each."""

from types import SimpleNamespace

from headrace.core.stored.records import FileRef
from headrace.storage.history_repair import HistoryRepair


def test_damaged_checkpoints_are_fetched_as_soon_as_another_keeper_is_heard():
    files = [FileRef("checkpoint", version, version, 8) for version in range(6)]
    timers, in_reach, mended = [], {}, set()

    def keep(file, done):
        mended.update([file] * len(in_reach))
        done(bool(in_reach), False, bool(in_reach))

    history = [SimpleNamespace(commit=SimpleNamespace(file=file)) for file in files]
    repair = HistoryRepair(
        SimpleNamespace(now=lambda: 0.0, after=lambda delay_s, action: timers.append(action)),
        SimpleNamespace(checkpoints=lambda: files),
        SimpleNamespace(pointer=SimpleNamespace(history=history), fresh=lambda: in_reach),
        SimpleNamespace(
            disk_hangs=False, checkpoints=SimpleNamespace(keep=keep, is_collecting=lambda _: False)
        ),
    )
    repair.check_again()
    timers.pop()()
    assert not repair.caught_up
    in_reach[1] = "keeper-1"
    timers.pop()()
    assert repair.caught_up and mended == set(files[:-1])
