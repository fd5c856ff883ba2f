"""Parts of a router, without a cluster."""

import json

import msgspec
import pytest

from hearthline.protocol.events import TokenCounts
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import PROTOCOL_VERSION, GpuInfo, Hello
from hearthline.router.admission.control import check_context
from hearthline.router.audit.evidence import Answer
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.requests.token_estimates import estimate_billed_tokens
from hearthline.runtime import Runtime
from tests.support.mock_node import IDLE_STATES

REQUEST = {"model": "m", "messages": [{"role": "user", "content": "word " * 1000}]}
ANSWER = Answer(REQUEST, "word " * 100, TokenCounts(1030, 101), duration_s=1.0)
RECOUNT = TokenCounts(1000, 100)


def estimate_request(content="Hi", role="user", **fields):
    request = {"model": "model", "messages": [{"role": role, "content": content}]} | fields
    return estimate_billed_tokens(build_prompt("tenant", request, msgspec.json.encode(request)))


class Cycle:
    def __init__(self):
        self.itself = self


MODEL = "model"


class RecordingLink:
    def __init__(self, node_id):
        self.peer = Identity(Role.NODE, node_id, "denver")

    def send(self, message):
        self.last_message = message


@pytest.fixture
def fleet():
    return Fleet("denver", Runtime(), prefix_affinity=True)


def connect_node(fleet, gpu_count=1, node_id="home", **fields):
    node = fleet.accept_link(RecordingLink(node_id))
    gpus = [GpuInfo(MODEL, 32_768, 8)] * gpu_count
    states = IDLE_STATES * gpu_count
    node.handle_message(Hello(PROTOCOL_VERSION, PROTOCOL_VERSION, gpus, states, **fields))
    return node


CONTEXT_TOKENS = 16_384


def check_messages(*messages):
    request = {"model": "model", "messages": list(messages)}
    prompt = build_prompt("tenant", request, json.dumps(request).encode())
    assert prompt.token_count > 2 * CONTEXT_TOKENS
    return check_context(prompt, CONTEXT_TOKENS)
