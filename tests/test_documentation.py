"""The documentation's links, test names, paths and commands refer to things that exist."""

import re
import shlex
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import Any

import pytest
import typer
from markdown_it import MarkdownIt
from markdown_it.token import Token

from lomara.cli.main import app

ROOT = Path(__file__).parents[1]
PAGES = [ROOT / name for name in ("README.md", "CHANGELOG.md", "tests/README.md")]
PAGES += sorted((ROOT / "docs").glob("*.md"))
TEST_REFERENCE = re.compile(r"(?:tests/)?((?:\w+/)*test_\w+\.py)(?:::(\w+))?")
REPOSITORY_PATH = re.compile(
    r"(?<![\w./])(?:benchmarks|examples|experiments|journal|tests)/[\w./-]*"
)
COMMAND = re.compile(r"(?:^| |bin/)lomara ((?:[^|;#&\n])+)", re.MULTILINE)

pytestmark = pytest.mark.parametrize("page", PAGES, ids=lambda page: str(page.relative_to(ROOT)))


@cache
def parse_page(page: Path) -> list[Token]:
    return MarkdownIt().enable("table").parse(page.read_text())


def list_tokens(page: Path, *types: str) -> list[Token]:
    tokens = [token for block in parse_page(page) for token in block.children or [block]]
    return [token for token in tokens if token.type in types]


def list_anchors(page: Path) -> Iterator[str]:
    """Yield each heading's anchor, as GitHub derives it."""
    blocks = parse_page(page)
    for index, block in enumerate(blocks):
        if block.type == "heading_open":
            yield re.sub(r"[^\w -]", "", blocks[index + 1].content.lower()).replace(" ", "-")


def list_code(page: Path) -> list[str]:
    """Return the inline code and the shell blocks, with continued lines joined."""
    tokens = list_tokens(page, "code_inline", "fence")
    return [token.content.replace("\\\n", " ") for token in tokens if token.info in ("", "sh")]


def find_unknown_word(words: list[str]) -> str | None:
    """Return the first subcommand or long option of a command line that the CLI lacks."""
    command: Any = typer.main.get_command(app)
    for word in words:
        if word.startswith("--"):
            options = [name for item in command.params for name in item.opts + item.secondary_opts]
            if word.partition("=")[0] not in [*options, "--help"]:
                return word
        elif hasattr(command, "commands") and not word.isupper():
            if word not in command.commands:
                return word
            command = command.commands[word]
    return None


def test_links_and_anchors_resolve(page: Path) -> None:
    broken_links = []
    for token in list_tokens(page, "link_open", "image"):
        link = str(token.attrs.get("href") or token.attrs["src"])
        path, _, anchor = link.partition("#")
        target = page.parent / path if path else page
        is_valid = target.exists() and (not anchor or anchor in list_anchors(target))
        if not is_valid and "://" not in link:
            broken_links.append(link)

    assert broken_links == []


def test_named_tests_and_paths_exist(page: Path) -> None:
    code = "\n".join(list_code(page))

    missing = [path for path in REPOSITORY_PATH.findall(code) if not (ROOT / path).exists()]
    for path, function in TEST_REFERENCE.findall(code):
        file = ROOT / "tests" / path
        if not file.exists() or (function and f"def {function}(" not in file.read_text()):
            missing.append(f"{path}::{function}")

    assert missing == []


def test_commands_and_options_exist(page: Path) -> None:
    lines = [line for code in list_code(page) for line in COMMAND.findall(code)]

    unknown_words = {line: find_unknown_word(shlex.split(line)) for line in lines}

    assert {line: word for line, word in unknown_words.items() if word} == {}
