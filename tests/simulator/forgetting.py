"""A user who runs `headrace forget`, and ranks that call `forget`, with the checks that they are obeyed."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass
from random import Random

from headrace.client.forget_orders import Life, plan_to_forget
from headrace.core.columns import Bytes
from headrace.core.host import Link, Receiver
from headrace.core.messages import Answer, Ask, Message
from headrace.core.samples import PutId
from headrace.core.stored.forgetting import Forgetting
from headrace.core.stored.records import Phase
from tests.simulator.site import Site

ASK_EVERY_S = 0.2


@dataclass(eq=False)
class Wish:
    steps: dict[tuple[int, int], range]  # by rank and incarnation
    orders: list[Forgetting]  # the user's; a rank's own go through its ring
    has_left_ring: Callable[[], bool] = lambda: True
    done_at: int | None = None  # the latest version when a leader said so


class Forgetter(Receiver):
    def __init__(self, site: Site, seed: int) -> None:
        self._site, self._truth, self._random = site, site.truth, Random(f"forgetting {seed}")
        self._wishes: list[Wish] = []
        self._asked: dict[Link, list[Wish]] = {}
        self._ask()

    def play(self, for_s: float) -> None:
        world, end = self._site.world, self._site.world.now + for_s

        def consider() -> None:
            if world.now > end or self._site.stopping:
                return
            if steps := [put.step for put in self._truth.puts]:
                last = self._random.choice(steps[-40:] if self._random.random() < 0.6 else steps)
                first = max(0, last - self._random.randrange(4))
                self._random.choice([self._command, self._call])(first, last)
            world.after(self._random.expovariate(1 / 1.5), consider)

        consider()

    def _command(self, first: int, last: int) -> None:
        attempts: dict[tuple[int, int], tuple[int, int]] = {}
        for put in self._truth.puts:
            began, _ = attempts.get((put.rank, put.incarnation), (put.step, 0))
            if began <= last:
                attempts[put.rank, put.incarnation] = began, put.step
        lives = [Life(*key, *steps, self._truth.attempts[key[1]]) for key, steps in attempts.items()]
        plan = plan_to_forget(lives, first, last, current=self._random.random() < 0.3)
        named = dict.fromkeys(attempts, range(first, last + 1))
        spared = [
            life for life in {life.rank: life for life in lives}.values() if life.rank in plan.spared_ranks
        ]
        reach = max(
            (life.reached for life in lives if life is not self._last_of(life.rank, lives)), default=-1
        )
        for life in spared:
            named[life[:2]] = range(reach + 1, 1 + min(last, max(each.reached for each in spared)))
        self._wishes.append(Wish(named, plan.orders))

    @staticmethod
    def _last_of(rank: int, lives: list[Life]) -> Life:
        return next(life for life in reversed(lives) if life.rank == rank)

    def _call(self, first: int, last: int) -> None:
        for post in self._site.of("rank"):
            if not post.alive:
                continue
            rank, named = post.program._rank, {}
            rank.forget(first, last)
            post.program._ring_bell()
            for put in self._truth.puts:
                if put.rank == rank.rank:
                    is_present = put.incarnation == rank.incarnation
                    named[put.rank, put.incarnation] = range(
                        first, 1 + (min(last, rank.step) if is_present else last)
                    )

            def has_left_ring(
                writer=rank.writer, serial=rank.writer.published, waits=bool(rank.writer._forgets)
            ) -> bool:
                return not waits and all(entry.serial != serial for entry in writer._live)

            self._wishes.append(Wish(named, [], has_left_ring))

    def _ask(self) -> None:
        site = self._site
        site.world.after(ASK_EVERY_S, self._ask)
        while len(self._asked) > 12:
            self.on_down(next(iter(self._asked)))
        due = [wish for wish in self._wishes if wish.done_at is None and wish.has_left_ring()]
        for address in site.scenario.config.run.keepers if due else ():
            link = site.client._process.dial(address, self)
            link.send(Ask(forget=tuple(order for wish in due for order in wish.orders)))
            self._asked[link] = due

    def on_message(self, link: Link, message: Message, payload: Bytes) -> None:
        is_open = isinstance(message, Answer) and message.pointer.phase is not Phase.CLOSED
        for wish in self._asked[link] if is_open and not message.status["is_forgetting"] else ():
            if wish.done_at is None:
                wish.done_at = decision.version if (decision := self._truth.pointer.decision) else 0
                self._truth.counts["commands" if wish.orders else "calls"] += 1
        self.on_down(link)

    def on_down(self, link: Link) -> None:
        link.close()
        self._asked.pop(link, None)

    def _names(self, wish: Wish, put: PutId) -> bool:
        scenario = self._site.scenario
        targets = (scenario.targets or 1) if self._truth.puts[put].paired else 0
        states = (put.step + later * (scenario.target_after or 0) for later in range(targets + 1))
        return any(step in wish.steps.get((put.rank, put.incarnation), ()) for step in states)

    def was_named(self, put: PutId) -> bool:
        return any(self._names(wish, put) for wish in self._wishes)

    def violations(self) -> Iterator[str]:
        truth = self._truth
        uses = [(each.version - 1, each.parts) for each in truth.evaluations + truth.repeated_evaluations]
        for number, version in truth.decided.items():
            for each in (each for partial in version.partials for each in partial.contributions):
                uses.append((number - 1, truth.gradients[each.trainer, each.number].parts))
        for wish in self._wishes:
            for base, parts in uses if wish.done_at is not None else ():
                for put in (part.span.put for part in parts if base >= wish.done_at):
                    if self._names(wish, put):
                        yield f"{put} was forgotten by version {wish.done_at}, and is used at {base}"
