"""A run whose path has a backslash and a `[`, `*` or `?` cannot read its ledger, once that is compacted.

Promise (docs/reference/guarantees.md, P1): "every drop follows the declared policy and is reported"; and a
launcher's exit status is 0 for a run that ended well. `check_path` refuses only a path that is not UTF-8.

What happens: a run named `scan\\[1\\]`, as a script leaves it that escapes brackets inside quotes, trains and
closes. Then `headrace run` and `headrace audit` exit with 2: "Cannot read the ledger's archive (... No files
found that match the pattern ...): try again". `control`: the run is named `scan[1]`.

Cause: ledger/parquet.py, `Engine`, passes paths to DuckDB through `glob.escape`. That makes each a pattern, and
in a pattern DuckDB does not take a backslash for itself.
"""

from pathlib import Path

from _rig import CONTROL, cli, configure, launch, main, until


def judge():
    name = "scan[1]" if CONTROL else "scan\\[1\\]"
    if (made := cli("init", name).done()).returncode and not CONTROL:
        return False, f"the name was refused: {made.last_line}"
    configure(name, "ledger", compact_after_mb=0.05)
    launcher = launch(name)
    until(lambda: len(list(Path(name, "keeper-0").glob("archive/*"))) >= 3, 120)
    Path("enough").touch()
    code, audit = launcher.done().returncode, cli("audit", name).done()
    return bool(
        code or audit.returncode
    ), f"`run` exited with {code}, and `audit` with {audit.returncode}: {audit.last_line}"


main(judge)
