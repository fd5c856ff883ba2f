"""An inspected `HttpEngine` on a scripted Ollama, whose model has tools and reasoning."""

import contextlib
import json

from tests.support.engine_calls import (
    build_request,
    create_engine_of_kind,
    encode_response,
    serve_script,
    start_call,
)


def build_line(token, **message):
    return {"message": {"content": token} | message, "logprobs": [{"token": token, "logprob": -1}]}


def build_end(prompt_tokens=10, completion_tokens=1):
    counts = {"prompt_eval_count": prompt_tokens, "eval_count": completion_tokens}
    return {"done": True, "done_reason": "stop"} | counts


def list_deltas(recorder):
    return [
        {"content": chunk} if isinstance(chunk, str) else chunk["choices"][0]["delta"]
        for chunk in (*recorder.output, recorder.finish[0])
    ]


def join_content(recorder):
    return "".join(delta.get("content") or "" for delta in list_deltas(recorder))


@contextlib.asynccontextmanager
async def serve_ollama(generate_lines, parser=None, template=None, **settings):
    """Yield a function that runs a request. `generate_lines` answers all but cache resets."""
    description = {"version": "0.24.0", "capabilities": ["tools", "thinking"], "model_info": {}}
    description["modelfile"] = f"FROM x\nPARSER {parser}\n" if parser else "FROM x\n"
    description["template"] = template

    async def respond(body, writer):
        request = json.loads(body or "{}")
        if "options" not in request:
            lines = [description]
        else:
            lines = [build_end()] if request.get("prompt") == "0" else generate_lines(request)
        text = "".join(f"{json.dumps(line)}\n" for line in lines)
        writer.write(encode_response(200, text.encode()))

    async def run_request(**fields):
        recorder = start_call(engine, json.dumps(build_request(**fields)).encode())
        await recorder.closed.wait()
        return recorder

    async with serve_script(respond) as url:
        engine = create_engine_of_kind("ollama", url, **settings)
        await engine.health.adapter.fetch_limits()
        yield run_request
