"""The links of the manual and the journal lead to files and headings that exist."""

import re

from harness.commands import SOURCE_DIRECTORY

MANUAL_PATHS = sorted((SOURCE_DIRECTORY / "docs").rglob("*.md"))
README_PATH = SOURCE_DIRECTORY / "README.md"


def list_links(path):
    """Returns the target file and the anchor, which may be empty, of each relative link."""
    text = re.sub(r"```.*?```", "", path.read_text(), flags=re.S)
    return [((path.parent / target).resolve() if target else path, anchor)
            for target, anchor in re.findall(r"\]\(([\w./-]*)#?([\w-]*)\)", text)]


def list_anchors(path):
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-")
            for heading in re.findall(r"^#+ (.*)$", path.read_text(), re.M)]


def test_links_of_the_manual_lead_to_headings():
    assert [f"{path.name}: {target.name}#{anchor}"
            for path in [README_PATH, SOURCE_DIRECTORY / "CHANGELOG.md", *MANUAL_PATHS]
            for target, anchor in list_links(path)
            if not target.exists() or anchor and anchor not in list_anchors(target)] == []


def test_links_of_the_journal_lead_to_files():
    assert [f"{path.name}: {target.name}" for path in (SOURCE_DIRECTORY / "journal").rglob("*.md")
            for target, _ in list_links(path) if not target.exists()] == []


def test_readme_links_every_page():
    assert set(MANUAL_PATHS) - {target for target, _ in list_links(README_PATH)} == set()
