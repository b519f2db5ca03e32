"""8037. If one node's trainers give over 256 names of metrics, a mean can lack that node.

Promise: a version's metric is the mean over all of its gradients that gave it.

What happens: 20 trainers on one node give 15 names each, and one of them also `shared`. So does a trainer on another
node, with a larger batch. In the control the first node has 10 trainers.

Cause: each node's pool keeps only the names with most samples, before the leader pools them (core/monitoring/measures.py).
"""

from _rig import CONTROL, main


def check(top):
    from headrace.core.monitoring.measures import Measures, pool

    names = [tuple((f"{n}.{k}", 1.0, 8) for k in range(15)) for n in range(10 if CONTROL else 20)]
    names[0] += (("shared", 100.0, 4),)
    version = pool([pool(map(Measures, names)), pool([Measures((("shared", 0.0, 16),))])])
    (mean,) = (mean for name, mean, _ in version.metrics if name == "shared")
    return mean != 20, f"the mean of 4 samples of 100 and 16 of 0 is given as {mean:g}"


main(check)
