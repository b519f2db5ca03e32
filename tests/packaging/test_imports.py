"""The package's imports and class names, held against the rules in CONTRIBUTING.md."""

import ast
import re
from collections import defaultdict
from graphlib import TopologicalSorter
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCE = ROOT / "src"
MAY_IMPORT_TORCH = ("trainer.", "examples.", "storage.snapshot", "cli.demo", "cli.weights")


def name_of(path):
    return ".".join(path.relative_to(SOURCE).with_suffix("").parts).removesuffix(".__init__")


MODULES = {name_of(path): path for path in SOURCE.glob("headrace/**/*.py")}


def imports(module):
    """All that it names, inside functions and for the type checker too."""
    for node in ast.walk(ast.parse(MODULES[module].read_text())):
        if isinstance(node, ast.Import):
            yield from (alias.name for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            assert not node.level, f"{module} has a relative import"
            for alias in node.names:
                inner = f"{node.module}.{alias.name}"
                yield inner if inner in MODULES else node.module


def package_of(module):
    return module.split(".")[1] if "." in module else module


def test_imports_point_down_the_list():
    rule = re.search(r"Imports point down[^:]*:(.*?)\.\s", (ROOT / "CONTRIBUTING.md").read_text(), re.DOTALL)
    rows = [re.findall(r"`(\w+)`", row) for row in rule[1].split(";")]
    depth = {"__main__": -1} | {package: index for index, row in enumerate(rows) for package in row}
    assert set(depth) == set(map(package_of, MODULES))
    assert not [
        f"{module} imports {other}"
        for module in MODULES
        for other in MODULES.keys() & imports(module)
        if package_of(other) != package_of(module) and depth[package_of(other)] <= depth[package_of(module)]
    ]


def test_no_modules_import_each_other_in_a_circle():
    graph = {module: MODULES.keys() & imports(module) for module in MODULES}
    assert len(list(TopologicalSorter(graph).static_order())) == len(MODULES)  # a circle raises


def test_only_what_handles_a_model_imports_pytorch():
    users = {module for module in MODULES if any(name.split(".")[0] == "torch" for name in imports(module))}
    assert "headrace.trainer.state.replica" in users
    assert not {
        module for module in users if not module.removeprefix("headrace.").startswith(MAY_IMPORT_TORCH)
    }


def test_no_two_classes_have_the_same_name():
    """One word has one meaning, so a name in a log, a traceback or a document leads to one place."""
    homes = defaultdict(list)
    for module, path in MODULES.items():
        for node in ast.walk(ast.parse(path.read_text())):
            if isinstance(node, ast.ClassDef):
                homes[node.name].append(module)
    assert homes["Producer"] == ["headrace.producer.producer"]
    assert not {name: modules for name, modules in homes.items() if len(modules) > 1}
