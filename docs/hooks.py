"""A MkDocs hook that brings the repository's other documents into the site.

Pages link to the README, the journal and the examples by their paths in the repository, so that the links
work in a checkout. MkDocs sees only docs/. This hook adds every file outside it that a link reaches, and
rewrites the links to match. The README becomes the home page.
"""

import os
import posixpath
import re
from pathlib import Path

from mkdocs.structure.files import File

DOCS = Path(__file__).resolve().parent
ROOT = DOCS.parent
LINK = re.compile(r"(?<=\]\()(?![a-z]+:)[^)\s#]+(?=(?:#[^)\s]*)?\))")  # the path in a relative link

_outside: dict[str, Path] = {}  # the files that were added, by their place in the site


def on_files(files, config):
    _outside.clear()
    waiting = [ROOT / "README.md", ROOT / "CONTRIBUTING.md", *(ROOT / "journal").rglob("*.md")]
    waiting += [target for page in DOCS.rglob("*.md") for target in _targets(page)]
    while waiting:
        path = waiting.pop()
        if not path.exists() or path.is_relative_to(DOCS) or _place(path) in _outside:
            continue
        _outside[_place(path)] = path
        if path.is_dir():
            listed = [child for child in sorted(path.iterdir()) if child.is_file()]
            links = "".join(f"- [{child.name}]({child.name})\n" for child in listed)
            files.append(File.generated(config, _place(path), content=f"# {path.name}/\n\n{links}"))
            waiting += listed
        else:
            files.append(File.generated(config, _place(path), abs_src_path=str(path)))
            waiting += _targets(path) if path.suffix == ".md" else []
    return files


def on_page_markdown(markdown, page, config, files):
    place = page.file.src_uri
    source = _outside.get(place, DOCS / place)
    if place.startswith("journal/"):  # history would crowd the guides out of the search results
        page.meta["search"] = {"exclude": True}

    def relink(link):
        target = _resolve(source, link[0])
        return posixpath.relpath(_place(target), posixpath.dirname(place) or ".")

    return LINK.sub(relink, markdown)


def _targets(page: Path) -> list[Path]:
    return [_resolve(page, link) for link in LINK.findall(page.read_text())]


def _resolve(page: Path, link: str) -> Path:
    target = Path(os.path.normpath((page if page.is_dir() else page.parent) / link))
    return target / "README.md" if (target / "README.md").exists() else target


def _place(path: Path) -> str:
    """Where a file or directory of the repository lies in the site."""
    if path == ROOT / "README.md":
        return "index.md"
    place = os.path.relpath(path, DOCS if path.is_relative_to(DOCS) else ROOT)
    if path.is_dir():
        return f"{place}/index.md"
    return place if path.suffix else f"{place}.txt"
