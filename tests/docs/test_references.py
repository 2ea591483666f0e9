"""The documents refer to files, headings and packages that exist."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[2]
PACKAGE_ROOT = ROOT / "src" / "spotmesh"
ROLES = ("router", "agent", "controller")
DOCUMENTS = [*ROOT.glob("*.md"), *(ROOT / "docs").rglob("*.md"), ROOT / "journal" / "README.md"]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.+)$", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_broken_links(document):
    broken_links = []
    for target, anchor in re.findall(r"\]\((?!https?:)([^)#\s]*)#?([^)\s]*)\)", read_prose(document)):
        path = document.parent / target if target else document
        if not path.exists() or (anchor and anchor not in list_anchors(path)):
            broken_links.append(f"{document.name}: {target}#{anchor}")
    return broken_links


def test_missing_files_and_headings_are_found(tmp_path):
    document = tmp_path / "page.md"
    document.write_text("# A `title`\n[a](#a-title) [b](page.md#other) [c](missing.md) [d](page.md)")
    assert list_broken_links(document) == ["page.md: page.md#other", "page.md: missing.md#"]


def test_links_resolve():
    assert [link for document in DOCUMENTS for link in list_broken_links(document)] == []


def test_journal_entries_that_the_source_names_exist():
    sources = "".join(path.read_text() for path in PACKAGE_ROOT.rglob("*.py"))
    names = set(re.findall(r"journal/[\w./-]+\.md", sources))
    assert names
    assert {name for name in names if not (ROOT / name).exists()} == set()


def test_code_map_lists_every_package():
    code_map = (ROOT / "docs" / "architecture.md").read_text().split("## Code map")[1].split("\n## ")[0]
    patterns = ["*/__init__.py", *(f"{role}/*/__init__.py" for role in ROLES)]
    directories = [path.parent for pattern in patterns for path in PACKAGE_ROOT.glob(pattern)]
    packages = {str(directory.relative_to(PACKAGE_ROOT)) for directory in directories} - set(ROLES)
    assert set(re.findall(r"^\| `([\w/]+)` \|", code_map, flags=re.MULTILINE)) == packages


def test_index_links_to_every_page():
    index = ROOT / "docs" / "README.md"
    linked_paths = {index.parent / target for target in re.findall(r"\]\(([^)#]+)", index.read_text())}
    assert set(index.parent.rglob("*.md")) - linked_paths == {index}


def test_each_table_row_has_as_many_cells_as_its_header():
    uneven_rows = []
    for document in DOCUMENTS:
        for table in re.findall(r"(?:^\|.*\n)+", read_prose(document), flags=re.MULTILINE):
            header, *rows = table.replace("\\|", "").splitlines()
            uneven_rows += [f"{document.name}: {row}" for row in rows if row.count("|") != header.count("|")]
    assert uneven_rows == []
