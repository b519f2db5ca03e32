"""P4: a commit that anyone saw is never lost, and a restore brings back exactly what was saved.

No clocks are needed: to resume from before a commit is to leave that commit out of the surviving history.
"""

from collections.abc import Iterator
from itertools import pairwise

from observer import records
from observer.claims import Claims
from observer.history import History
from observer.truth import Truth


def check(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    seen = {saw.version: process for process, saw in history.of(records.SawCommit) if saw.version >= 0}
    for version, process in sorted(seen.items()):
        if version > claims.committed or version not in claims.commits:
            yield f"{process} saw commit {version}, which is gone; the latest is {claims.committed}"
        elif len(history.states.get(version, ())) > 1:  # a run that forgot it can reach its number again
            yield f"{process} saw commit {version}, which is gone: another state has its number"
    for version in sorted({*seen, *claims.commits} - truth.surviving):
        yield f"commit {version} is not in the surviving history"
    for process in history.in_role("trainer"):
        for earlier, later in pairwise(process.of(records.SawCommit)):
            if later.version < earlier.version:
                yield f"{process} saw the commit go back from {earlier.version} to {later.version}"
    if claims.commits != sorted(claims.commits) or claims.committed != max(claims.commits, default=-1):
        yield f"the commits {claims.commits} do not move forward to {claims.committed}"
    yield from _restores(history, claims, truth)
    yield from _checkpoint(history, claims, truth)
    for _, calm in history.of(records.Calm):
        if calm.commits < calm.seconds // (3 * history.setup.checkpoint_every_s):
            yield f"only {calm.commits} commits came in {calm.seconds:.0f} s without a fault"


def _restores(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    for v in claims.versions:
        if v.survives != (v.version in truth.surviving):
            yield f"the ledger is wrong about whether version {v.version} survives"
        if v.restores is None:
            continue
        if v.restores not in claims.commits:
            yield f"version {v.version} restores {v.restores}, which was never committed"
        if v.version in history.updates:
            yield f"version {v.version} is a restore, but a trainer applied it as an update"
        saved, restored = history.states.get(v.restores), history.states.get(v.version)
        if saved and restored and saved.keys() != restored.keys():
            yield f"version {v.version} should restore {list(saved)}, but is {list(restored)}"


def _checkpoint(history: History, claims: Claims, truth: Truth) -> Iterator[str]:
    if claims.unreadable:
        yield f"commit {claims.committed} cannot be read: {claims.unreadable}"
    held = {state.weights for state in history.states.get(claims.committed, ())}
    if claims.saved_weights and held and claims.saved_weights not in held:
        yield f"the checkpoint's weights are not those of version {claims.committed}"
    unsaved = [v for v in truth.surviving if v > claims.committed and truth.members.get(v)]
    if claims.closed and unsaved:
        yield f"the run closed at commit {claims.committed}, with version {max(unsaved)} not saved"
