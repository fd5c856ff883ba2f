"""The manual's links and commands exist."""

import codeop
import re
import subprocess
import sys
from pathlib import Path

import click
import pytest

from hearthline.cli import main

REPOSITORY = Path(__file__).parents[1]
MANUAL_PATHS = [REPOSITORY / "README.md", *sorted(REPOSITORY.glob("docs/*.md"))]


def read_prose(path):
    return re.sub(r"```.*?```", "", path.read_text(), flags=re.DOTALL)


def list_anchors(path):
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def test_every_relative_link_has_a_target():
    broken_links = []
    for path in (*MANUAL_PATHS, REPOSITORY / "CHANGELOG.md", *REPOSITORY.glob("journal/**/*.md")):
        for name, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(path)):
            target = path.parent / name if name else path
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{path.relative_to(REPOSITORY)}: {name}#{anchor}")
    assert broken_links == []


def test_known_issues_page_is_current():
    command = [sys.executable, REPOSITORY / "scripts/generate-known-issues", "--check"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_configuration_page_is_current_and_describes_every_setting():
    command = [sys.executable, REPOSITORY / "scripts/generate-configuration", "--check"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_admin_schemas_are_current():
    command = [sys.executable, REPOSITORY / "scripts/generate-admin-schemas", "--check"]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr


def test_known_issues_page_lists_every_bug_that_has_an_expected_failure():
    source = "".join(path.read_text() for path in REPOSITORY.glob("tests/*/**/test_*.py"))
    reasons = re.findall(r'expect_failure(?:_if)?\(\s*(?:"\w+",\s*)?"([^:"]*)', source)
    tested_ids = {bug_id for reason in reasons for bug_id in reason.split(", ")}
    listed_ids = set(re.findall(r"\bK\d+", (REPOSITORY / "docs/known-issues.md").read_text()))
    assert tested_ids
    assert tested_ids - listed_ids == set()


def test_tests_import_shared_code_only_from_the_support_package():
    pattern = re.compile(r"^ *(?:from|import) tests\.(?!support\b)", re.MULTILINE)
    assert [p for p in REPOSITORY.glob("tests/**/*.py") if pattern.search(p.read_text())] == []


def test_quick_tier_names_existing_paths():
    lines = (REPOSITORY / "tests/quick_tier.txt").read_text().splitlines()
    assert [x for x in lines if not (REPOSITORY / x.removeprefix("--ignore=")).exists()] == []


@pytest.mark.parametrize("path", MANUAL_PATHS, ids=lambda path: path.name)
def test_every_command_and_flag_exists(path):
    text = path.read_text().replace("\\\n", " ")
    for line in re.findall(r"(?:^|`|bin/)hearthline ([^`#\n)]+)", text, re.MULTILINE):
        command, flags, previous_word = main, {"--help"}, ""
        for word in line.split():
            if word.startswith("--"):
                assert word in flags, line
            elif isinstance(command, click.Group) and not previous_word.startswith("--"):
                command = command.get_command(click.Context(command), word)
                assert command, line
                flags |= {flag for parameter in command.params for flag in parameter.opts}
            previous_word = word


def test_tutorial_can_be_pasted_into_the_interactive_interpreter():
    """K1403. There, only a blank line ends a compound statement."""
    text = (Path(__file__).parents[1] / "docs/tutorial.md").read_text()
    for block in re.findall(r"```python\n(.*?)```", text, re.DOTALL):
        lines = []
        for line in [*block.splitlines(), ""]:
            lines.append(line)
            lines = [] if codeop.compile_command("\n".join(lines)) else lines
