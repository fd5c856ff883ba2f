"""Sampling options that only one of Ollama's runners applies."""

import pytest

from hearthline.protocol.messages import StopReason
from tests.support.scripted_ollama import build_end, build_line, serve_ollama

NEUTRAL_FIELDS = {
    "frequency_penalty": 0,
    "presence_penalty": 0.0,
    "repetition_penalty": 1,
    "typical_p": 1,
}


@pytest.mark.parametrize("applies_penalties", [False, True])
async def test_option_is_refused_only_if_the_runner_would_ignore_it(applies_penalties):
    probes = []

    def generate_lines(request):
        probes.extend([request] if request.get("raw") else [])
        return [*map(build_line, "000" if applies_penalties else "abc"), build_end()]

    async with serve_ollama(generate_lines) as run_request:
        for name in NEUTRAL_FIELDS:
            refusal = (
                StopReason.INVALID_REQUEST,
                f"Ollama does not support `{name}` with this model",
            )
            recorder = await run_request(**{name: 0.5})
            assert recorder.failure == (None if applies_penalties else refusal)
        assert (await run_request(**NEUTRAL_FIELDS)).finish
    assert len(probes) == 1
