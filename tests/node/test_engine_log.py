"""What the watchdog logs of a managed engine's output."""

import contextlib
import logging
import os
import pwd

import pytest

from hearthline.node.watchdog.managed_engine import _Child


@pytest.mark.parametrize("has_served", [False, True])
async def test_output_is_logged_only_until_the_engine_can_have_a_request(caplog, has_served):
    line = "error: Failed to parse tool call arguments as JSON: last read: 12 Elm Street"
    with caplog.at_level(logging.INFO):
        child = _Child(["/bin/echo", line], {}, pwd.getpwuid(os.geteuid()), lambda: has_served)
        with contextlib.closing(child):
            child.process.wait(10)
            cause = child.describe_exit()
    for text in (cause, repr(list(map(vars, caplog.records)))):
        assert ("Elm Street" in text) != has_served


@pytest.mark.parametrize(
    "lines",
    [
        ["WARNING Failed to import from vllm._C", "ERROR EngineCore failed", "ValueError: cause"],
        ["ValidationError: 1 validation error for ModelConfig", "  Value error, cause", "more"],
        ["llama_model_load: error loading model: cause", "main: exiting due to an error"],
        ["UserWarning: an error may follow", "cause"],
    ],
)
async def test_failed_start_quotes_the_line_with_its_cause(lines):
    child = _Child(["/bin/echo", "\n".join(lines)], {}, pwd.getpwuid(os.geteuid()), lambda: False)
    with contextlib.closing(child):
        child.process.wait(10)
        assert child.describe_exit().endswith("cause")


async def test_output_has_none_of_the_homeowners_values(caplog):
    line = f"key: hunter2, url=x?t=secret-token-1&n=2, {'x' * 345} secret-token-1 port 18620"
    user, secrets = pwd.getpwuid(os.geteuid()), ["hunter2", "secret-token-1", "2", ""]
    with caplog.at_level(logging.INFO):
        child = _Child(["/bin/echo", line], {}, user, lambda: False, secrets)
        with contextlib.closing(child):
            child.process.wait(10)
            cause = child.describe_exit()
    for text in (cause, repr(list(map(vars, caplog.records)))):
        assert (
            "key: [redacted], url=x?t=[redacted]&n=[redacted], x" in text
            and "secr" not in text.replace("secrets", "")
        )
