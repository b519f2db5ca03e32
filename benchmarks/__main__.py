"""`python -m benchmarks NAME [ARGS]` runs `main(argv)` of NAME.py or NAME/main.py, and prints the result."""

import importlib
import json
import sys
from pathlib import Path


def modules() -> dict[str, str]:
    """By benchmark. Files with an underscore in their name, and the other folders, are shared parts."""
    here = Path(__file__).parent
    files = {path.stem: path.stem for path in here.glob("*.py") if "_" not in path.stem}
    return files | {path.parent.name: f"{path.parent.name}.main" for path in here.glob("*/main.py")}


def main(argv: list[str]) -> None:
    known = modules()
    if not argv or argv[0] not in known:
        sys.exit(f"Name a benchmark: python -m benchmarks {{{','.join(sorted(known))}}} [--help]")
    result = importlib.import_module(f"benchmarks.{known[argv[0]]}").main(argv[1:])
    print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
