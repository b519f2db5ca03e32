"""A spell in which trainers are busy for up to minutes, as in a validation, while things happen around them.

It is drawn from a stream of its own, and comes after a seed's other faults have healed.
"""

from functools import partial
from random import Random

from tests.simulator.site import Post, Site

LONGEST_S = 150.0


class BusySpell:
    def __init__(self, site: Site, seed: int) -> None:
        self._site, self._world, self._random = site, site.world, Random(f"busy {seed}")
        self._busy: list[Post] = []

    def play(self) -> None:
        random, world = self._random, self._world
        trainers = [post for post in self._site.of("trainer") if post.alive]
        self._busy = random.sample(trainers, random.choice((1, len(trainers) - 1, len(trainers))) or 1)
        spell_s = random.choice((12.0, 40.0, LONGEST_S))
        for post in self._busy:
            post.program.busy = random.choice(("during", "after")), spell_s * random.uniform(0.7, 1)
        kinds = (self.join, self.restart_stagers, self.lose_the_rest, self.leave_together)
        for kind in random.sample((*kinds, self.wrong_step, self.restart_leader, self.stop), 3):
            world.after(random.uniform(0, 0.6) * min(spell_s, 20), partial(self._fire, kind.__name__))
        until = world.now + spell_s
        while world.now < until or any(post.alive and post.program.is_busy for post in self._busy):
            world.run(1.0)  # the world takes too many events in one call for a process that spins
        for post in self._busy:
            post.program.busy = None

    def _fire(self, name: str) -> None:
        self._world.say(f"MEANWHILE {name}")
        self._site.truth.counts[f"{name}_while_busy"] += 1
        getattr(self, name)()

    def _others(self) -> list[Post]:
        return [post for post in self._site.of("trainer") if post.alive and post not in self._busy]

    def join(self) -> None:
        if not self._site.stopping:
            self._site.add_trainer(f"node-{self._random.randrange(self._site.scenario.stagers)}", "newcomer")

    def restart_stagers(self) -> None:
        for post in self._site.of("stager"):
            if post.alive and not self._site.stopping:
                post.process.exit()

    def lose_the_rest(self) -> None:
        for post in self._others() if not self._site.stopping else ():
            post.process.exit()

    def leave_together(self) -> None:
        for post in self._others() if not self._site.stopping else ():
            post.program.leaving = True

    def wrong_step(self) -> None:
        for post in self._others()[:1]:
            post.program.replica.glitch = True

    def restart_leader(self) -> None:
        post = self._site.posts[f"keeper-{self._site.truth.pointer.keeper}"]
        if post.alive and not self._site.stopping:
            post.process.exit()

    def stop(self) -> None:
        if self._site.scenario.ending == "stop":
            self._site.stopping, self._site.resuming = True, False
