"""A user who runs `headrace retrain`, and the launcher that follows that."""

from random import Random

from headrace.core.stored.records import RetrainRequest
from tests.simulator.site import Post, Site


def retrain(site: Site, source: int | str) -> list[Post]:
    """Starts a new trainer beside each old one. Any that an earlier command started in vain is ended."""
    for post in site.of("trainer"):
        if post.request.number > site.truth.pointer.retrains:
            post.retired = True
            if post.alive:
                post.process.exit()
    request = RetrainRequest(site.truth.pointer.retrains + 1, source)
    site.client.keep_checkpoint = source if isinstance(source, int) else None
    return [site.add_trainer(f"node-{home}", "retrainer", request) for home in site.scenario.homes]


def retrain_now_and_then(site: Site, seed: int, for_s: float) -> None:
    """From any source, and so also from checkpoints that an earlier retrain has abandoned."""
    random, world, end = Random(f"retrains {seed}"), site.world, site.world.now + for_s

    def consider() -> None:
        pointer = site.truth.pointer
        if world.now > end or site.stopping:
            return
        if pointer.history and all(post.request.number <= pointer.retrains for post in site.of("trainer")):
            version = random.choice(pointer.history).version
            retrain(site, random.choice(["latest", "scratch", version, version, version]))
        world.after(random.expovariate(1 / 2.0), consider)

    consider()
