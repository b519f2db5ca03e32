from headrace.protocol.round.stalls import REMEMBERED_VERSIONS, Stalls
from tests.protocol.rig import status

PATIENCE_S, STAGERS = 0.12, range(1, 9)


class Grid:
    def __init__(self) -> None:
        self.stalls, self.now, self.pieces = Stalls(), 0.0, 0

    def stand_still(self, for_s: float, gap: tuple[int, int], arriving: dict[int, int] | None = None) -> bool:
        """A slice arrives, and then none for so long. Returns whether the attempt was given up."""
        self.pieces += 1
        statuses = [
            status(
                n,
                attempt=1,
                pieces=self.pieces,
                waiting=(0, [peer for peer, to in (arriving or dict([gap])).items() if to == n]),
                arriving=[peer for peer, to in (arriving or {}).items() if to == n],
            )
            for n in STAGERS
        ]
        for _ in range(round(for_s / 0.02)):
            if self.stalls.is_stuck(1, statuses, PATIENCE_S, self.now):
                return True
            self.now += 0.02
        return False


def test_short_standstills_on_unrelated_links_raise_the_limit_for_a_while():
    grid = Grid()
    assert not grid.stand_still(0.3, (1, 2)) and not grid.stand_still(0.3, (3, 4))
    assert not grid.stand_still(1.0, (5, 6))
    grid.stand_still(0.02, (5, 6))
    for _ in range(REMEMBERED_VERSIONS + 1):
        grid.stalls.note_decision()
    assert grid.stand_still(0.6, (5, 6))


def test_standstills_that_one_stager_explains_do_not():
    grid = Grid()
    assert not grid.stand_still(0.4, (1, 2)) and not grid.stand_still(0.4, (3, 1))
    assert grid.stand_still(0.6, (1, 4))


def test_bytes_that_trickle_are_progress_unless_only_a_few_stagers_are_slow_or_it_never_ends():
    everywhere = {1: 2, 3: 4, 5: 6, 7: 8}
    assert not Grid().stand_still(10, (1, 2), everywhere)
    assert Grid().stand_still(40, (1, 2), everywhere)
    assert Grid().stand_still(0.6, (1, 2), {1: 2, 3: 1, 4: 1})
