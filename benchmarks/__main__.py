"""`python -m benchmarks NAME [ARGS]` runs `main(argv)` of benchmarks/NAME.py and prints the result."""

import importlib
import json
import pkgutil
import sys

import benchmarks


def names() -> list[str]:
    """Each one-word module here is a benchmark. Packages and the other modules are their parts."""
    modules = pkgutil.iter_modules(benchmarks.__path__)
    return sorted(m.name for m in modules if not m.ispkg and "_" not in m.name)


def main(argv: list[str]) -> None:
    if not argv or argv[0] not in names():
        sys.exit(f"Name a benchmark: python -m benchmarks {{{','.join(names())}}} [--help]")
    result = importlib.import_module(f"benchmarks.{argv[0]}").main(argv[1:])
    print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
