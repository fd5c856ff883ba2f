"""Canaries are recorded on Ollama with the options with which a home answers them."""

import asyncio
import json

from hearthline.router.audit.evidence import CANARY_TOKENS
from tests.support.api import OPENAI_SAMPLING
from tests.support.engine_calls import adapt_request, encode_response, serve_script
from tests.support.operations import invoke_command


async def test_canary_is_recorded_with_the_agents_options(tmp_path):
    async def respond(body, writer):
        reply = {"system_fingerprint": "fp_ollama", "usage": {"prompt_tokens": 10}}
        reply["choices"] = [{"message": {"content": "penalized"}}]
        if options := json.loads(body).get("options"):
            received_options.append(options)
            reply = {"done": True, "done_reason": "length", "prompt_eval_count": 10}
            reply["message"] = {"thinking": "a", "content": "b"}
        writer.write(encode_response(200, json.dumps(reply).encode()))

    received_options, prompts_path = [], tmp_path / "prompts.txt"
    prompts_path.write_text("Hello")
    async with serve_script(respond) as url:
        arguments = "model", "record", "m", prompts_path, "--engine-url", url
        result = await asyncio.to_thread(invoke_command, *arguments)
    assert json.loads(result.output) == [
        {"prompt": "Hello", "answers": ["ab"], "prompt_tokens": 10}
    ]
    options = {"max_tokens": CANARY_TOKENS, "temperature": 0, "seed": 0}
    body, _ = adapt_request("ollama", **OPENAI_SAMPLING | options)
    del body["options"]["num_ctx"]
    assert received_options[0] == body["options"]
