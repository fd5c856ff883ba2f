"""The client of an engine: it checks each request, and finds out whom to blame for a failure."""

import asyncio
import contextlib
import math
from collections.abc import Awaitable, Callable

from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.chunks import EngineError, Suspect
from hearthline.node.engines.connection import EngineConnection
from hearthline.node.engines.generic import (
    OpenAiStreamDecoder,
    StreamDecoder,
    create_refusal,
)
from hearthline.node.engines.health import HealthMonitor
from hearthline.node.engines.structured.adapter import list_media_parts
from hearthline.node.interfaces import EngineCall, EngineListener, HealthHandler, JsonObject
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, STOP_TIMEOUT_S
from hearthline.protocol.capabilities import Capability, list_required_capabilities
from hearthline.protocol.engine_request import compute_logprob_token_limit, decode_granted_request
from hearthline.protocol.errors import RequestError
from hearthline.protocol.history import PromptError
from hearthline.protocol.image_sizes import check_image_sizes
from hearthline.protocol.messages import MAX_TOOL_SILENCE_S, StopReason
from hearthline.runtime import Runtime

_SILENCE_CHECK_INTERVAL_S = 1.0
_STEP_QUERY_TIMEOUT_S = 30.0
"""llama-server answers between two batches."""
_MAX_HIDDEN_OUTPUT_S = 100.0
"""The limit on output that the engine hides. It is below a router's `STALL_TIMEOUT_S`."""
_REFUSAL_REASONS = (StopReason.CONTEXT_OVERFLOW, StopReason.INVALID_REQUEST)
_PROBE_FIELDS = {"messages": [{"role": "user", "content": "Hi"}]}
_PROMPT_KEYS = (
    *("messages", "tools", "continue_final_message", "add_generation_prompt"),
    *("reasoning_effort", "chat_template_kwargs", "cache_salt"),
)


class _Probe:
    """The `EngineListener` of a generation of one token, whose text nobody needs."""

    def __init__(self) -> None:
        self.has_finished = False
        self.error: EngineError | None = None
        self.usage: JsonObject = {}
        self.is_closed = asyncio.Event()
        self.connection: EngineConnection

    def mark_provisional(self) -> None:
        """Do nothing, because a probe's output is discarded."""

    def handle_text(self, text: str, token_count: int) -> None:
        """Discard the probe's text."""

    def handle_chunk(self, chunk: JsonObject) -> None:
        """Discard the probe's chunk."""

    def handle_progress(self) -> None:
        """Do nothing, so that the stall timeout of the call that sent the probe continues."""

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        self.has_finished, self.usage = True, usage or {}

    def handle_failure(self, reason: StopReason, message: str) -> None:
        self.error = EngineError(message, reason, self.connection.suspect)
        self.connection.cancel()

    def handle_close(self) -> None:
        self.is_closed.set()


class _Call:
    """One engine call, between its connection and its listener.

    It keeps the slot while it diagnoses an error.
    """

    def __init__(
        self, engine: "HttpEngine", body: bytes, listener: EngineListener, runtime: Runtime
    ) -> None:
        self.connection: EngineConnection
        self.has_tools = False
        """Whether the engine parses tool calls, which it may buffer."""
        self.has_output = False
        self.has_ended = False
        """Whether the engine itself has finished or failed the call."""
        self.is_cancelled = False
        self.silent_check_count = 0
        self.is_provisional = False
        self.validate_answer: Callable[[], Awaitable[None]] | None = None
        self._task: asyncio.Task[None] | None = None
        """Prepares the request or validates the answer. The call closes after it."""
        self._has_closed = False
        self.has_default_limit = False
        """Whether the request is sent again without `max_tokens` if the engine refuses it."""
        self._omits_limit = self._has_repeated_media = False
        self._hidden_output_since = math.inf
        self._is_retrying = False
        self._body = body
        self._token_count = 0
        self._engine = engine
        self._listener = listener
        self._runtime = runtime
        self._is_connection_closed: asyncio.Event | None = None
        """Exists from the start of a diagnosis."""

    def cancel(self) -> None:
        self.is_cancelled = True
        if self._task:
            self._task.cancel()
        if self.has_ended_prefill() or not self._engine.health.adapter.defers_cancel:
            self.connection.cancel()

    def prepare_request(self, send_request: Callable[[], Awaitable[None]]) -> None:
        """Run `send_request` in a task.

        As its last step, it must replace `connection`, unless it fails.
        """
        connection = self.connection = EngineConnection(b"", OpenAiStreamDecoder(), self)

        def handle_end(error: EngineError | None) -> None:
            if error:
                self.has_ended = True
                connection.abort(error)

        self._start_task(send_request, handle_end)

    def has_ended_prefill(self) -> bool:
        return self.has_output or self.has_ended or self.connection.has_hidden_output()

    def is_silent(self) -> bool:
        """Return whether the call has awaited output for a whole check interval."""
        return self.silent_check_count > 1 and not (self.has_ended or self.is_cancelled)

    def may_buffer_call(self) -> bool:
        silence_s = self.silent_check_count * _SILENCE_CHECK_INTERVAL_S
        return self.has_tools and not self.has_ended and silence_s < MAX_TOOL_SILENCE_S

    def handle_hidden_step(self) -> None:
        """Handle an engine step that sent no output, as happens with invalid UTF-8."""
        if not (prompt_tokens := self.connection.get_prompt_tokens()):
            return
        now = self._runtime.get_time()
        self._hidden_output_since = min(self._hidden_output_since, now)
        if now - self._hidden_output_since < _MAX_HIDDEN_OUTPUT_S:
            self.handle_progress()
        else:
            self.connection.cancel()
            self._finish_truncated_answer(prompt_tokens)

    def pause_output(self) -> None:
        self.connection.pause_output()

    def resume_output(self) -> None:
        self.connection.resume_output()

    def mark_provisional(self) -> None:
        self._listener.mark_provisional()

    def handle_text(self, text: str, token_count: int) -> None:
        if self._record_output():
            self._token_count += token_count
            self._listener.handle_text(text, token_count)

    def handle_chunk(self, chunk: JsonObject) -> None:
        if self._record_output():
            self._token_count += 1
            self._listener.handle_chunk(chunk)

    def handle_progress(self) -> None:
        self._listener.handle_progress()

    def handle_finish(self, chunk: JsonObject, usage: JsonObject | None) -> None:
        self.has_ended = True
        if not self._record_output():
            return
        if not self.validate_answer or chunk["choices"][0]["finish_reason"] == "length":
            self._listener.handle_finish(chunk, usage)
            return

        def deliver_result(error: EngineError | None) -> None:
            if error:
                self._report_failure(error.reason, str(error), has_other_cause=False)
            elif not self.is_cancelled:
                self._listener.handle_finish(chunk, usage)
            if self._has_closed:
                self._release_slot()

        self._start_task(self.validate_answer, deliver_result)

    def handle_failure(self, reason: StopReason, message: str) -> None:
        if self._plan_retry(reason, message):
            self._is_retrying = True
            self.connection.cancel()
            return
        self.has_ended = True
        suspect = self.connection.suspect
        # A request usually crashes an engine before its first token.
        has_other_cause = self.has_output and self._engine.has_prefill()
        if suspect is Suspect.NOTHING:
            self._report_failure(reason, message, has_other_cause)
        else:
            self.connection.cancel()
            self._is_connection_closed = asyncio.Event()
            self._runtime.spawn_task(self._diagnose_failure(suspect, message, has_other_cause))

    def handle_close(self) -> None:
        if self._is_connection_closed:
            self._is_connection_closed.set()
        elif self._task:
            self._has_closed = True
        elif self._is_retrying and not self.is_cancelled:
            request, self._is_retrying = decode_granted_request(self._body), False
            if self._omits_limit:
                del request["max_tokens"]
            self._engine.send_request(request, self)
        else:
            self._release_slot()

    def _plan_retry(self, reason: StopReason, message: str) -> bool:
        """Return whether the request is sent again after this failure, once for each cause."""
        if self.has_output or self.is_cancelled:
            return False
        if reason in _REFUSAL_REASONS and self.has_default_limit and not self._omits_limit:
            self._omits_limit = True
            return True
        if self._has_repeated_media or message != self._engine.health.adapter.media_miss_message:
            return False
        self._has_repeated_media = bool(list_media_parts(decode_granted_request(self._body)))
        return self._has_repeated_media

    def _start_task(
        self, run: Callable[[], Awaitable[None]], handle_end: Callable[[EngineError | None], None]
    ) -> None:
        """Start `run` in a task that `cancel` ends at once. `handle_end` follows in every case."""
        errors: list[EngineError | None] = [EngineError("the agent has interrupted the call")]

        async def record_error() -> None:
            try:
                await run()
                errors.append(None)
            except EngineError as error:
                errors.append(error)

        def end_task(_: object) -> None:
            self._task = None
            handle_end(errors.pop())

        self._task = self._runtime.spawn_task(record_error())
        self._task.add_done_callback(end_task)

    def _record_output(self) -> bool:
        """Return whether the listener takes the output."""
        self.silent_check_count, self._hidden_output_since = 0, math.inf
        if not self.has_output:
            self.has_output = True
            self._engine.publish_hidden_work()
            if self.is_provisional:
                self.mark_provisional()
            if self.is_cancelled:
                self.connection.cancel()
        return not self.is_cancelled

    def _finish_truncated_answer(self, prompt_tokens: int) -> None:
        choice = {"index": 0, "delta": {}, "finish_reason": "length"}
        usage = {"prompt_tokens": prompt_tokens, "completion_tokens": self._token_count}
        self.handle_finish({"choices": [choice]}, usage)

    def _report_failure(self, reason: StopReason, message: str, has_other_cause: bool) -> None:
        if self.is_cancelled:
            self.connection.cancel()
        elif reason is StopReason.ENGINE_CRASHED and has_other_cause:
            self._listener.handle_failure(StopReason.SHARED_CRASH, message)
        else:
            self._listener.handle_failure(reason, message)

    def _release_slot(self) -> None:
        self._engine.remove_call(self)
        self._listener.handle_close()

    async def _diagnose_failure(
        self, suspect: Suspect, message: str, has_other_cause: bool
    ) -> None:
        """Decide whether the request or the engine is at fault.

        A request is at fault if the engine fails it, and then serves another in its slot.
        """
        is_closed, reason = self._is_connection_closed, StopReason.ENGINE_FAILED
        assert is_closed is not None
        prompt_probe = None
        if await self._engine.health.has_crashed():
            reason, message = StopReason.ENGINE_CRASHED, f"the engine crashed: {message}"
        elif suspect is not Suspect.CRASH:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(is_closed.wait(), STOP_TIMEOUT_S)
            if is_closed.is_set():
                if suspect is Suspect.CRASH_OR_TRUNCATION and self.has_output:
                    # A truncated answer has no usage. Its prompt is cached, so this is quick.
                    prompt_probe = await self._run_probe(decode_granted_request(self._body))
                if not prompt_probe and await self._run_probe(_PROBE_FIELDS):
                    reason = StopReason.INVALID_REQUEST
        if prompt_probe:
            self._finish_truncated_answer(prompt_probe.usage.get("prompt_tokens", 0))
        else:
            self._report_failure(reason, message, has_other_cause)
        await is_closed.wait()
        self._release_slot()

    async def _run_probe(self, fields: JsonObject) -> _Probe | None:
        """Return the probe if it has finished."""
        if self.is_cancelled:
            return None
        probe = self._engine.start_probe(fields)
        self.connection = probe.connection
        await probe.is_closed.wait()
        return probe if probe.has_finished else None


class HttpEngine:
    """An `Engine` that is reached over HTTP, through the adapter of its kind."""

    def __init__(self, config: EngineConfig, record: EngineRecord, runtime: Runtime) -> None:
        self.health = HealthMonitor(config, record, runtime)
        self._config = config
        self._record = record
        self._runtime = runtime
        self._calls: dict[_Call, None] = {}
        self._cache_salt: str | None = None
        """The salt of every request since the last cache reset.

        None if the cache may be anyone's.
        """
        self._silence_timer: asyncio.TimerHandle | None = None
        self._step_task: asyncio.Task[None] | None = None
        self._hidden_work_until = min(
            record.hidden_work_until, runtime.get_time() + HIDDEN_WORK_TIMEOUT_S
        )
        self.publish_hidden_work()

    def start_call(self, body: bytes, listener: EngineListener) -> EngineCall:
        call = _Call(self, body, listener, self._runtime)
        self._calls[call] = None
        self.publish_hidden_work()
        try:
            request = decode_granted_request(body)
        except RequestError as error:
            self._refuse_call(call, error.failure.message)
        except RecursionError as error:
            self._refuse_call(call, str(error))
        else:
            call.has_tools = "tools" in request and self.health.adapter.buffers_calls
            # vLLM refuses the router's default limit if the context ends the answer earlier.
            default_limit = compute_logprob_token_limit(request.get("top_logprobs", 0))
            if request.get("logprobs") and request.get("max_tokens") == default_limit:
                call.has_default_limit = True
            self.send_request(request, call)
        self._schedule_silence_check()
        return call

    def send_request(self, request: JsonObject, call: _Call) -> None:
        adapter, cache_salt = self.health.adapter, request.get("cache_salt")
        try:
            self._check_request(request)
            if adapter.needs_preparation(request):
                call.prepare_request(lambda: self._prepare_call(request, call))
                return
            body, decoder = adapter.adapt_request(request)
        except (EngineError, PromptError, RecursionError) as error:
            self._refuse_call(call, str(error))
            return
        owns_cache = cache_salt and cache_salt == self._cache_salt
        if owns_cache or not (cache_reset := adapter.build_cache_reset()):
            call.connection = self._open_connection(body, decoder, call)
            return
        self._cache_salt, probe = None, _Probe()
        call.connection = probe.connection = self._open_connection(*cache_reset, probe)

        async def wait_for_reset() -> None:
            await probe.is_closed.wait()
            if probe.has_finished and not call.is_cancelled:
                self._cache_salt = cache_salt
                call.connection = self._open_connection(body, decoder, call)
            else:
                self._abort_call(call, EngineError("the engine did not reset its prompt cache"))

        self._runtime.spawn_task(wait_for_reset())

    def _check_request(self, request: JsonObject) -> None:
        """Refuse a request that the engine cannot serve.

        A router's view of the capabilities may be outdated. Only it knows the model's defaults.
        """
        for capability, param in list_required_capabilities(request, defaults=request):
            if capability not in self.health.adapter.capabilities:
                raise create_refusal(f"`{param}` needs `{capability}`, which the engine lacks")
        try:
            check_image_sizes(request)
        except RequestError as error:
            raise create_refusal(error.failure.message) from None

    async def _prepare_call(self, request: JsonObject, call: _Call) -> None:
        try:
            prepared = await self.health.adapter.prepare_call(request)
        except (PromptError, RecursionError) as error:
            raise create_refusal(str(error)) from error
        except OSError as error:
            self.health.report_error(error)
            raise EngineError(f"the engine did not render the prompt: {error!r}") from error
        call.is_provisional, call.validate_answer = (
            prepared.is_provisional,
            prepared.validate_answer,
        )
        call.connection = self._open_connection(prepared.body, prepared.decoder, call)

    def get_capabilities(self) -> frozenset[Capability] | None:
        return self.health.capabilities

    def defer_until_checked(self, callback: Callable[[], None]) -> bool:
        return self.health.defer_until_checked(callback)

    async def watch_health(self, handle_health: HealthHandler) -> None:
        await self.health.watch_health(handle_health)

    def start_probe(self, fields: JsonObject) -> _Probe:
        """Generate one token for the prompt of the request `fields`."""
        probe, request = _Probe(), {key: fields[key] for key in _PROMPT_KEYS if key in fields}
        request |= {"model": self._config.model, "max_tokens": 1}
        if "tools" in request:
            request["tool_choice"] = "none"
        probe.connection = self._open_connection(*self.health.adapter.adapt_request(request), probe)
        return probe

    def has_prefill(self) -> bool:
        return any(not call.has_output for call in self._calls)

    def remove_call(self, call: _Call) -> None:
        del self._calls[call]
        if self.health.hides_prefills and not call.has_ended_prefill():
            self._hidden_work_until = self._runtime.get_time() + HIDDEN_WORK_TIMEOUT_S
        self.publish_hidden_work()

    def publish_hidden_work(self) -> None:
        is_open = self.health.hides_prefills and self.has_prefill()
        self._record.hidden_work_until = math.inf if is_open else self._hidden_work_until

    def _refuse_call(self, call: _Call, message: str) -> None:
        self._abort_call(call, create_refusal(message))

    def _abort_call(self, call: _Call, error: EngineError) -> None:
        call.connection = EngineConnection(b"", OpenAiStreamDecoder(), call)
        asyncio.get_running_loop().call_soon(call.connection.abort, error)

    def _open_connection(
        self, body: JsonObject, decoder: StreamDecoder, listener: EngineListener
    ) -> EngineConnection:
        endpoint = self.health.adapter.chat_endpoint
        connection = EngineConnection(self.health.adapter.encode_request(body), decoder, listener)

        async def send_request() -> None:
            try:
                await connection.send_request(endpoint)
            except OSError as error:
                self.health.report_error(error)
                connection.abort(EngineError(f"cannot connect to the engine: {error!r}"))

        self._runtime.spawn_task(send_request())
        return connection

    def _schedule_silence_check(self) -> None:
        if self._calls and self._silence_timer is None:
            loop = asyncio.get_running_loop()
            self._silence_timer = loop.call_later(_SILENCE_CHECK_INTERVAL_S, self._check_silence)

    def _check_silence(self) -> None:
        """Report progress for a call that is buffering a tool call."""
        self._silence_timer = None
        has_step_counter = self.health.has_step_counter
        for call in list(self._calls):
            call.silent_check_count += 1
            if call.may_buffer_call() and not self._record.unhealthy_since:
                call.handle_progress()
            is_watched = self._step_task and not self._step_task.done()
            if has_step_counter and call.is_silent() and not is_watched:
                self._step_task = self._runtime.spawn_task(self._watch_steps())
        self._schedule_silence_check()

    async def _watch_steps(self) -> None:
        """Report the engine's steps to its silent calls, for as long as there are any."""
        previous_count = None
        while any(call.is_silent() for call in self._calls):
            with contextlib.suppress(OSError, ValueError):
                step_count = await self.health.adapter.fetch_step_count(_STEP_QUERY_TIMEOUT_S)
                if previous_count is not None and step_count > previous_count:
                    for call in list(filter(_Call.is_silent, self._calls)):
                        call.handle_hidden_step()
                previous_count = step_count
            await asyncio.sleep(_SILENCE_CHECK_INTERVAL_S)
