"""The documents, held against the tree and the command line. tests/cli/test_settings.py does run.toml."""

import re
import tomllib
from pathlib import Path

import typer

import headrace
from headrace.cli.main import app

ROOT = Path(__file__).parents[2]
PATTERNS = ("*.md", "docs/**/*.md", "journal/**/*.md", "examples/*/*.md")
PAGES = {page: page.read_text() for pattern in PATTERNS for page in ROOT.glob(pattern)}
# The journal is history, so it may name modules and options that have gone.
MANUAL = {page: text for page, text in PAGES.items() if not page.is_relative_to(ROOT / "journal")}


def prose(text):
    return re.sub(r"(?ms)^```.*?^```", "", text)


def anchors(text):
    headings = re.findall(r"(?m)^#+ (.*)", prose(text))
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def options_by_verb(group, prefix=""):
    for name, command in group.commands.items():
        if hasattr(command, "commands"):
            yield from options_by_verb(command, f"{name} ")
        elif not command.hidden:
            yield prefix + name, [p.opts + p.secondary_opts for p in command.params if p.opts[0][0] == "-"]


VERBS = dict(options_by_verb(typer.main.get_command(app)))


def test_every_relative_link_leads_somewhere():
    links = [
        (page, link)
        for page, text in PAGES.items()
        for link in re.findall(r"\]\((?!https?:)([^)\s]+)\)", prose(text))
    ]
    broken = []
    for page, link in links:
        path, _, anchor = link.partition("#")
        target = (page.parent / path).resolve() if path else page
        if not target.exists() or (anchor and anchor not in anchors(target.read_text())):
            broken.append(f"{page.name}: {link}")
    assert links and not broken


def test_every_module_that_is_named_exists():
    packages = "|".join(path.name for path in (ROOT / "src/headrace").iterdir() if path.is_dir())
    pattern = re.compile(rf"`((?:{packages})/[\w/]+\.py)`")
    named = {(page.name, name) for page, text in MANUAL.items() for name in pattern.findall(text)}
    homes = ROOT / "src/headrace", ROOT / "tests", ROOT
    assert named and not [
        f"{page}: {name}" for page, name in named if not any((home / name).exists() for home in homes)
    ]


def test_every_option_that_is_shown_exists():
    shown = [
        (verb, option)
        for text in MANUAL.values()
        for verb, rest in re.findall(rf"headrace ({'|'.join(VERBS)}) ([^`#&|\n]*)", text)
        for option in re.findall(r"(?<![\w-])--[a-z][\w-]*", re.sub(r'"[^"]*"|^torchrun .*', "", rest))
        if option != "--help"
    ]
    assert shown and not [(verb, o) for verb, o in shown if not any(o in names for names in VERBS[verb])]


def test_every_verb_and_option_is_documented():
    docs = "\n".join(text for page, text in PAGES.items() if page.is_relative_to(ROOT / "docs"))
    mentioned = set(re.findall(r"(?<![\w-])--?[a-z][\w-]*", docs))
    commands = PAGES[ROOT / "docs/reference/commands.md"]
    assert not [verb for verb in VERBS if f"headrace {verb} " not in commands]
    assert not [(verb, names) for verb in VERBS for names in VERBS[verb] if mentioned.isdisjoint(names)]


def test_the_reference_has_every_public_name():
    assert not [
        name for name in headrace.__all__ if f"::: headrace.{name}\n" not in PAGES[ROOT / "docs/api.md"]
    ]


def test_the_known_issues_are_the_bugs_that_have_scripts():
    scripts = tomllib.loads(((known := ROOT / "tests/known") / "bugs.toml").read_text())
    text = PAGES[ROOT / "README.md"].partition("\n## Known issues\n")[2]
    assert sorted(re.findall(r"(?m)^\| ([NK]?\d+) \| .*[^†‡] \|$", text)) == sorted(scripts)
    assert {known / script for each in scripts.values() for script in each} == set(known.glob("*/[a-z]*.py"))
