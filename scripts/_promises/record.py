"""What a run records. Every time is a wall time in seconds, like those in the engines' logs."""

import json
from typing import Any

import msgspec

CHAT_PATH, RESPONSES_PATH = "/v1/chat/completions", "/v1/responses"
CLOSED_BY_CLIENT = "closed by the client"
FINAL_CODES = frozenset(
    [
        "invalid_request",
        "context_length_exceeded",
        "engine_crashed",
        "output_too_large",
        "invalid_output",
        "request_cancelled",
        "attempts_exhausted",
        "no_capacity",
        "request_not_acknowledged",
        "request_timeout",
    ]
)


class Call(msgspec.Struct, omit_defaults=True):
    """One HTTP exchange. `status` is 0 if no response arrived."""

    operation: str
    router: str
    start: float
    is_foreign: bool = False
    """Whether another tenant than the request's made the call."""
    replied_at: float = 0
    first_token_at: float = 0
    end: float = 0
    status: int = 0
    request_id: str = ""
    deadline_s: float = 0
    error_code: str = ""
    transport_error: str = ""
    next_attempt: int = 0
    outcome: str = ""
    text: str = ""
    """For a resumed stream, this starts with the text up to the cursor."""
    cursor: int = -1
    attempts: set[int] = set()
    chunk_ids: set[str] = set()
    sequences: list[int] = []
    usage: tuple[int, int, int] | None = None
    """Prompt, completion and cached tokens."""
    sdk_exchanges: list["Call"] = []
    """Each HTTP exchange of an SDK's call, with only its times and its status."""


class Request(msgspec.Struct, omit_defaults=True):
    """One request body. Its unique `prompt_tokens` identifies it in engine logs and usage."""

    prompt_tokens: int
    output_tokens: int
    tenant: str
    path: str = CHAT_PATH
    key: str = ""
    fields: dict = {}
    deadline_ms: int = 0
    prompt_seed: int = 0
    """Prompts with one nonzero seed are prefixes of one incompressible text."""
    sdk_retries: int | None = None
    """The SDK's `max_retries`, or None for the plain HTTP client."""
    crash_count: int = 0
    """How many engines were killed because they started this request."""
    calls: list[Call] = []

    def list_calls(self, *operations):
        """Return the tenant's own calls, limited to `operations` if any are given."""
        calls = [call for call in self.calls if not call.is_foreign]
        return [call for call in calls if not operations or call.operation in operations]

    def get_id(self):
        return next((call.request_id for call in self.list_calls("submit") if call.request_id), "")

    def get_outcome(self):
        return next((call.outcome for call in self.list_calls() if call.outcome), "")

    def list_completions(self):
        calls = self.list_calls("submit", "resume", "fetch")
        return [call for call in calls if call.outcome == "completed"]


class Exchange(msgspec.Struct, omit_defaults=True):
    """One HTTP call that is not about a request. `status` is 0 if no whole reply arrived."""

    operation: str
    router: str
    start: float
    end: float = 0
    status: int = 0
    body: Any = None
    """The decoded JSON, or else the text."""


class Addition(msgspec.Struct, omit_defaults=True):
    """One input of a conversation: a turn, or a call of `items.create`."""

    text: str
    turn: Request | None = None
    """Its `prompt_tokens` is not a size, but the `fake_label` that the engines log."""
    creations: list[Exchange] = []
    deletions: list[Exchange] = []
    """Of its first item, or of its response."""


class Conversation(msgspec.Struct):
    id: str
    additions: list[Addition] = []
    reads: list[Exchange] = []
    foreign_reads: list[Exchange] = []
    deletions: list[Exchange] = []


class Line(msgspec.Struct):
    label: int
    """Its `custom_id` and `fake_label`."""
    text: str
    output_tokens: int
    is_invalid: bool


class Batch(msgspec.Struct):
    lines: list[Line]
    input_text: str
    exchanges: list[Exchange] = []

    def list_exchanges(self, *operations, status=None):
        exchanges = [each for each in self.exchanges if each.operation in operations]
        return [each for each in exchanges if status in (None, each.status)]


class Accounts(msgspec.Struct):
    """The record of the scenarios with prices, limits, batches and conversations."""

    conversations: list[Conversation] = []
    batches: list[Batch] = []
    batch_list: list[dict] = []
    usage_queries: list[Exchange] = []
    """Each `operation` is `TENANT completions` or `TENANT costs`. The last ones are final."""
    key_histories: list[list[Exchange]] = []
    """For each API key: its creation, its uses and its revocation."""
    totals_csv: str = ""
    payouts_csv: str = ""


class Fault(msgspec.Struct):
    kind: str
    targets: list[str]
    start: float
    end: float = 0
    label: str = ""


class Record(msgspec.Struct):
    homes: list[str] = []
    old_homes: list[str] = []
    is_forwarding: bool = False
    ignores_cancels: bool = False
    retention_s: float = 86_400
    requests: list[Request] = []
    faults: list[Fault] = []
    failures: list[str] = []
    """Unexpected exits, and recoveries that timed out."""
    expectations: list[tuple[str, bool, str]] = []
    """What a directed sequence must cause: the rule, whether it held, and details."""
    run_queue_delays: list[tuple[float, str, float]] = []
    """Sample time, process, and the seconds that it waited for a core since the last sample."""
    store_failure_times: list[float] = []
    """Of the calls to the S3 store that its proxies have failed."""
    stored_runs: set[str] | None = None
    """The generations of which the S3 store holds text at the end. None without that store."""
    accounts: Accounts | None = None


def read_json_lines(path):
    lines = path.read_text().splitlines() if path.exists() else []
    return [json.loads(line) for line in lines if line.startswith("{") and line.endswith("}")]
