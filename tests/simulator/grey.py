"""Grey faults: a machine is slow, lossy or often stopped, but never gone. Each returns what ends it."""

from collections.abc import Callable

from tests.simulator.site import Site

Ending = Callable[[], object]


def thin_link(site: Site, machine: str, model_s: float, way: str | None = None) -> Ending:
    """Each of its links takes `model_s` for the whole model: both ways, or only "in" or "out"."""
    network = site.network
    network.bytes_per_s[machine] = site.truth.spec.nbytes / model_s
    if way:
        network.one_way[machine] = way
    return lambda: (network.bytes_per_s.pop(machine, None), network.one_way.pop(machine, None))


def queued_link(site: Site, machine: str, model_s: float, way: str | None = None) -> Ending:
    """As `thin_link`, and small messages stand in its queue for up to 20 ms."""
    end, site.network.slow[machine] = thin_link(site, machine, model_s, way), 0.02
    return lambda: (end(), site.network.slow.pop(machine, None))


def lossy_link(site: Site, machine: str, share: float) -> Ending:
    site.network.losses[machine] = share
    return lambda: site.network.losses.pop(machine, None)


def stop(site: Site, machine: str) -> Ending:
    processes = [post.process for post in site.posts.values() if post.machine == machine and post.alive]
    for process in processes:
        process.pause()
    return lambda: [process.resume() for process in processes]


def cut_off(site: Site, machine: str) -> Ending:
    inside, everybody = frozenset([machine]), frozenset(post.machine for post in site.posts.values())
    cuts = [(inside, everybody), (everybody, inside)]
    site.network.cuts += cuts
    return lambda: [site.network.mend(cut) for cut in cuts]


def on_and_off(site: Site, fault: Callable[[], Ending], on_s: float, off_s: float) -> Ending:
    endings: list[Ending] = []
    is_over = False

    def begin() -> None:
        if not is_over:
            endings.append(fault())
            site.world.after(on_s, relent)

    def relent() -> None:
        if endings:
            endings.pop()()
            site.world.after(off_s, begin)

    def end() -> None:
        nonlocal is_over
        is_over = True
        relent()

    begin()
    return end


def throttle(site: Site, machine: str, stopped_s: float, running_s: float) -> Ending:
    return on_and_off(site, lambda: stop(site, machine), stopped_s, running_s)


def flap(site: Site, machine: str, down_s: float, up_s: float) -> Ending:
    return on_and_off(site, lambda: cut_off(site, machine), down_s, up_s)
