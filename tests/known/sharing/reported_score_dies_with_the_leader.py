"""A score for which `report` has returned True is lost if the leading keeper dies just afterwards.

The promise (docs/guides/following.md): "Scores from followers ... appear beside the loss in `status` ... and in
`Ledger.scores()`", and decide which checkpoint is the best. `report` returns "Whether the leader took them".

What happens: three times, the keeper is killed as `report` returns True, and its launcher starts it again. The
checkpoints survive, but their scores are in no record, and the follower is not given those checkpoints again.
The `control` kills nothing.

The cause: `Guide.answer` (keeper/guide.py) answers when it has appended the `Scored` entry in memory, before a
swap has made that durable.
"""

from pathlib import Path

from _rig import CONTROL, init, launch, main, status, until, version


def keepers_of(run):
    import psutil

    children = psutil.Process(run.pid).children(recursive=True)
    return [each for each in children if any(word.split(".")[-1] == "keeper" for word in each.cmdline()[:6])]


def judge():
    import headrace

    init("run", checkpoint_every_s=1, best_by="error", evaluate_every=2, max_replays=2.0)
    run, taken = launch("run"), []
    with headrace.follow("run", checkpoints=True) as follower:
        for given, _ in follower:
            (keeper,) = keepers_of(run)
            if given and follower.report({"error": 1 / given}):
                if not CONTROL:
                    keeper.kill()
                taken.append(given)
                until(lambda: status("run").get("live") and version("run") > taken[-1] + 40)
            if len(taken) == 3:
                break
    Path("enough").touch()
    run.done()
    lost = set(taken) - {score[0] for score in headrace.Ledger.open("run").scores()}
    return bool(
        lost
    ), f"report() returned True for versions {taken}, and the ledger lacks {len(lost)} of them"


main(judge)
