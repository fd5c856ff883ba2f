"""Expected failures that a broken setup cannot satisfy."""

import pytest


def expect_failure(reason: str, raises: type[Exception] = AssertionError):
    """Mark the test of an open bug. `reason` starts with the bug's ID in `journal/bugs/`."""
    return pytest.mark.xfail(strict=True, raises=raises, reason=reason)


def expect_failure_if(parameter_name: str, reason: str):
    """Run a test with `parameter_name` False, which must pass, and True, which must fail."""
    mark = expect_failure(reason)
    cases = [pytest.param(False, id="control"), pytest.param(True, id="trigger", marks=mark)]
    return pytest.mark.parametrize(parameter_name, cases)


def check_setup(condition: object, expectation: str) -> None:
    """Unlike `assert`, this also fails a test that expects an `AssertionError`."""
    if not condition:
        raise RuntimeError(f"the test's setup expected {expectation}")
