"""Values for the SDK's `http_client` argument, with which a router's crash is only a pause."""

import asyncio
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence
from typing import Any

import httpx2
import openai

from hearthline.client.calls import Call, Routers, StreamInterruptedError, render_error_frame
from hearthline.client.resource_calls import ResourceCall, create_resource_call

DEFAULT_RECOVERY_TIMEOUT_S = 60.0

_CONNECTION_ERRORS = (
    httpx2.NetworkError,
    httpx2.RemoteProtocolError,
    httpx2.ProxyError,
    httpx2.TimeoutException,
    ssl.SSLError,
)


class _WithRouters:
    def __init__(
        self,
        base_urls: Sequence[str] = (),
        *,
        recovery_timeout_s: float = DEFAULT_RECOVERY_TIMEOUT_S,
        **options: Any,
    ) -> None:
        self._routers = Routers(base_urls, recovery_timeout_s)
        super().__init__(**options)


class ResumingHttpClient(_WithRouters, openai.DefaultHttpxClient):
    """Repeats or resumes each call, for up to `recovery_timeout_s` without progress.

    If the SDK's `base_url` is among `base_urls`, a failure changes to the next of them. Further
    `options` are those of `httpx2.Client`.
    """

    def send(
        self, request: httpx2.Request, *, stream: bool = False, **options: Any
    ) -> httpx2.Response:
        if resource_call := create_resource_call(self._routers, request):
            return self._send_resource_call(resource_call, {**options, "stream": stream})
        if not (call := self._routers.create_call(request)):
            return super().send(request, stream=stream, **options)
        response, is_stream = self._send_with_retries(call, options)
        if is_stream:
            body = _Stream(call, response, lambda: self._send_with_retries(call, options))
            response = call.build_stream_response(response, body)
            if not stream:
                response.read()
        return response

    def _send_resource_call(self, call: ResourceCall, options: Any) -> httpx2.Response:
        while True:
            try:
                response = super().send(call.build_request(), **options)
            except _CONNECTION_ERRORS as error:
                delay_s = call.check_exception(error)
            else:
                if not (delay_s := call.check_response(response)):
                    return response
                response.close()
            time.sleep(delay_s)

    def _send_with_retries(self, call: Call, options: Any) -> tuple[httpx2.Response, bool]:
        """Return an open stream and True, or a complete response and False."""
        while True:
            try:
                response = super().send(call.build_request(), stream=True, **options)
                if call.accept_stream(response):
                    return response, True
                response.read()
                delay_s = call.check_response(response)
            except _CONNECTION_ERRORS as error:
                delay_s = call.check_exception(error)
            if delay_s is None:
                return call.build_final_response(response), False
            time.sleep(delay_s)


class _Stream(httpx2.SyncByteStream):
    def __init__(
        self,
        call: Call,
        response: httpx2.Response,
        reconnect: Callable[[], tuple[httpx2.Response, bool]],
    ) -> None:
        self._call, self._response, self._reconnect = call, response, reconnect

    def __iter__(self) -> Iterator[bytes]:
        call, is_stream = self._call, True
        while is_stream:
            try:
                for data in self._response.iter_bytes():
                    yield from map(call.filter_frame, call.split_frames(data))
                call.check_end()
                return
            except StreamInterruptedError as interruption:
                delay_s = interruption.delay_s
            except _CONNECTION_ERRORS as error:
                if call.is_finished:
                    return
                delay_s = call.check_exception(error)
            self._response.close()
            time.sleep(delay_s)
            self._response, is_stream = self._reconnect()
        yield render_error_frame(self._response)

    def close(self) -> None:
        self._call.is_closed = True
        self._response.close()


class AsyncResumingHttpClient(_WithRouters, openai.DefaultAsyncHttpxClient):
    """`ResumingHttpClient` for `openai.AsyncOpenAI`, on asyncio."""

    async def send(
        self, request: httpx2.Request, *, stream: bool = False, **options: Any
    ) -> httpx2.Response:
        if resource_call := create_resource_call(self._routers, request):
            return await self._send_resource_call(resource_call, {**options, "stream": stream})
        if not (call := self._routers.create_call(request)):
            return await super().send(request, stream=stream, **options)
        response, is_stream = await self._send_with_retries(call, options)
        if is_stream:
            body = _AsyncStream(call, response, lambda: self._send_with_retries(call, options))
            response = call.build_stream_response(response, body)
            if not stream:
                await response.aread()
        return response

    async def _send_resource_call(self, call: ResourceCall, options: Any) -> httpx2.Response:
        while True:
            try:
                response = await super().send(call.build_request(), **options)
            except _CONNECTION_ERRORS as error:
                delay_s = call.check_exception(error)
            else:
                if not (delay_s := call.check_response(response)):
                    return response
                await response.aclose()
            await asyncio.sleep(delay_s)

    async def _send_with_retries(self, call: Call, options: Any) -> tuple[httpx2.Response, bool]:
        while True:
            try:
                response = await super().send(call.build_request(), stream=True, **options)
                if call.accept_stream(response):
                    return response, True
                await response.aread()
                delay_s = call.check_response(response)
            except _CONNECTION_ERRORS as error:
                delay_s = call.check_exception(error)
            if delay_s is None:
                return call.build_final_response(response), False
            await asyncio.sleep(delay_s)


class _AsyncStream(httpx2.AsyncByteStream):
    def __init__(
        self,
        call: Call,
        response: httpx2.Response,
        reconnect: Callable[[], Awaitable[tuple[httpx2.Response, bool]]],
    ) -> None:
        self._call, self._response, self._reconnect = call, response, reconnect

    async def __aiter__(self) -> AsyncIterator[bytes]:
        call, is_stream = self._call, True
        while is_stream:
            try:
                async for data in self._response.aiter_bytes():
                    for frame in call.split_frames(data):
                        yield call.filter_frame(frame)
                call.check_end()
                return
            except StreamInterruptedError as interruption:
                delay_s = interruption.delay_s
            except _CONNECTION_ERRORS as error:
                if call.is_finished:
                    return
                delay_s = call.check_exception(error)
            await self._response.aclose()
            await asyncio.sleep(delay_s)
            self._response, is_stream = await self._reconnect()
        yield render_error_frame(self._response)

    async def aclose(self) -> None:
        self._call.is_closed = True
        await self._response.aclose()
