"""A program that behaves like llama-server, vLLM or Ollama, as far as a node can tell.

Usage: mock_engine.py KIND [the real program's arguments]. The last message selects the behaviour.
It needs only the standard library, so that any user can run it.
"""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

KIND, ARGUMENTS = sys.argv[1], sys.argv[2:]
MODEL = f"mock-{KIND}"
CONTEXT_TOKENS = 4096
PAGES = {
    "llama-server": {
        "/health": {},
        "/v1/models": {"data": [{"id": MODEL, "owned_by": "llamacpp"}]},
        "/props": {"total_slots": 2, "default_generation_settings": {"n_ctx": CONTEXT_TOKENS}},
        "/metrics": "llamacpp:requests_processing 0\n",
    },
    "vllm": {
        "/health": {},
        "/v1/models": {
            "data": [{"id": MODEL, "owned_by": "vllm", "max_model_len": CONTEXT_TOKENS}]
        },
        "/metrics": "vllm:num_requests_running 0\n"
        'vllm:cache_config_info{block_size="16",num_cpu_blocks="None",num_gpu_blocks="600"} 1.0\n',
    },
    "ollama": {
        "/api/version": {"version": "0.24.0"},
        "/api/ps": {"models": [{"name": f"{MODEL}:latest"}]},
        "/api/show": {
            "details": {"family": "qwen35"},
            "capabilities": ["completion", "tools"],
            "model_info": {"general.architecture": "q", "q.context_length": CONTEXT_TOKENS},
        },
    },
}[KIND]


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_reply(200 if self.path in PAGES else 404, PAGES.get(self.path))

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if self.path in PAGES:
            return self.do_GET()
        if self.path == "/apply-template":  # Its call syntax is none that the agent knows.
            return self.send_reply(200, {"prompt": json.dumps(request)})
        if self.path.endswith("tokenize"):
            return self.send_reply(404, None)
        prompt = request.get("prompt") or request["messages"][-1]["content"]
        details = {"prompt_tokens_details": {"cached_tokens": prompt.count("cached")}}
        self.usage = {"prompt_tokens": len(prompt.split()), "completion_tokens": 1} | details
        if prompt == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if prompt == "template error":
            return self.send_reply(500, {"error": {"code": 500, "message": "roles must alternate"}})
        self.send_reply(200, "")
        with contextlib.suppress(ConnectionError):
            if prompt == "prefill":  # It closes at once after a cancel, and its gauge stays 0.
                return self.rfile.read()
            if prompt == "buffer":
                time.sleep(4)
            self.send_text(json.dumps(request))
            if prompt == "stream":  # It ignores a cancel.
                PAGES["/metrics"] = PAGES["/metrics"].replace(" 0", " 1")
                time.sleep(60)
            self.send_text("", "stop")
        return None

    def send_reply(self, status, body):
        self.send_response(status)
        self.end_headers()
        self.wfile.write((body if isinstance(body, str) else json.dumps(body)).encode())

    def send_text(self, text, finish_reason=None):
        if KIND == "ollama":
            end = {"done": True, "done_reason": finish_reason, "prompt_eval_count": 10}
            line = json.dumps({"message": {"content": text}} | (end if finish_reason else {}))
        else:
            choice = {"index": 0, "delta": {"content": text}, "finish_reason": finish_reason}
            line = f"data: {json.dumps({'choices': [choice], 'usage': self.usage})}\n"
        self.wfile.write(f"{line}\n".encode())

    def log_message(self, *arguments):
        pass


if KIND != "ollama" or ARGUMENTS[0] == "serve":
    port = os.environ.get("OLLAMA_HOST") or ARGUMENTS[ARGUMENTS.index("--port") + 1]
    server = ThreadingHTTPServer(("127.0.0.1", int(port.rpartition(":")[2])), Handler)
    worker = subprocess.Popen(["sleep", "600"])
    server.serve_forever()
