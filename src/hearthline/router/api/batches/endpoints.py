"""The handlers of `/v1/files` and `/v1/batches`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Annotated, Any, Literal

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import report_damage
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.validation import create_invalid_request_error, validate_fields
from hearthline.registry.key_proofs import create_proof, derive_public_key
from hearthline.router import failures
from hearthline.router.api import inputs
from hearthline.router.api.batches.codec import ApiLineCodec
from hearthline.router.api.batches.multipart import UploadForm
from hearthline.router.api.batches.rendering import render_batch, render_file
from hearthline.router.api.connection import Request
from hearthline.router.api.errors import BODY_TIMED_OUT, is_transient
from hearthline.router.api.handlers import Routes, authenticate, prove_key
from hearthline.router.api.parsing import Metadata
from hearthline.router.api.response import Response
from hearthline.router.api.server import ApiServer
from hearthline.router.api.upload import MAX_READ_BYTES
from hearthline.router.batches.ids import BATCH_IDS, FILE_IDS, IdFormat, Location
from hearthline.router.batches.operations import (
    BATCH_NOT_FOUND,
    FILE_NOT_FOUND,
    BatchRequest,
    KeyQuery,
    PartQuery,
)
from hearthline.router.batches.records import (
    MAX_FILE_BYTES,
    MAX_RETENTION_S,
    PART_BYTES,
    Endpoint,
    FileRecord,
    PartId,
    RetentionSeconds,
)
from hearthline.router.batches.service import BatchService, Caller, RoutedCall
from hearthline.router.batches.store import read_ahead
from hearthline.router.batches.uploads import FILE_TOO_LARGE, UPLOAD_TIMEOUT_S, FileWriter
from hearthline.router.core import Router
from hearthline.router.requests.interfaces import RequestService
from hearthline.router.subsystems import Loop

_SLICE_BYTES = 64 << 10
"""The size of one step of the form's parser, and of one write of a download."""
_DOWNLOAD_HELD_BYTES = 2 * PART_BYTES
_PART_TIMEOUT_S = 30.0
"""A download that has begun waits this long for the end of an outage."""
_MAX_PAGE_SIZE = 1000
_MAX_FORM_BYTES = 64 << 10
"""What an upload's body can have besides the file."""
_ENCODED_UPLOAD = Failure(
    415, "unsupported_encoding", "An upload of over 1 MiB cannot have a `Content-Encoding`."
)


class _UploadFields(
    msgspec.Struct,
    forbid_unknown_fields=True,
    rename={"anchor": "expires_after[anchor]", "retention_s": "expires_after[seconds]"},
):
    file: str
    purpose: Literal["batch"]
    anchor: Literal["created_at"] = "created_at"
    retention_s: RetentionSeconds = MAX_RETENTION_S


class _Expiry(msgspec.Struct, forbid_unknown_fields=True):
    anchor: Literal["created_at"]
    seconds: RetentionSeconds


class _BatchFields(msgspec.Struct, forbid_unknown_fields=True):
    input_file_id: str
    endpoint: Endpoint
    completion_window: Literal["24h"]
    metadata: Metadata | None = None
    output_expires_after: _Expiry | None = None


class _FileListQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 10_000
    order: Literal["asc", "desc"] = "desc"
    purpose: str | None = None


class _BatchListQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=100)] = 20


class BatchEndpoints:
    """Uploads, lists, downloads and deletes files, and creates, lists and cancels batches."""

    def __init__(self, batches: BatchService, requests: RequestService) -> None:
        self._batches = batches
        self._requests = requests

    def get_routes(self) -> Routes:
        return {
            "/v1/files": {b"POST": self._create_file, b"GET": self._list_files},
            "/v1/files/([^/]+)": {b"GET": self._retrieve_file, b"DELETE": self._delete_file},
            "/v1/files/([^/]+)/content": {b"GET": self._download_file},
            "/v1/batches": {b"POST": self._create_batch, b"GET": self._list_batches},
            "/v1/batches/([^/]+)": {b"GET": self._retrieve_batch},
            "/v1/batches/([^/]+)/cancel": {b"POST": self._cancel_batch},
        }

    async def _create_file(self, request: Request) -> Response:
        if (request.call.head.body_bytes or 0) > MAX_READ_BYTES:
            raise RequestError(FILE_TOO_LARGE)
        try:
            async with asyncio.timeout(UPLOAD_TIMEOUT_S):
                file = await self._read_upload(request)
        except TimeoutError:
            raise RequestError(BODY_TIMED_OUT) from None
        return _encode_response(render_file(file, self._batches.metro))

    async def _read_upload(self, request: Request) -> FileRecord:
        try:
            return await self._store_upload(request)
        except RequestError:
            with contextlib.suppress(RequestError):  # The SDKs read no reply until they have sent.
                while request.connection.upload and await request.connection.upload.read_data():
                    await self._batches.bulk_pacer.wait_for_slice()
            raise

    async def _store_upload(self, request: Request) -> FileRecord:
        batches, headers = self._batches, request.call.head.headers
        tenant = authenticate(self._requests, request)
        if request.call.is_upload and headers.get(b"content-encoding", b"identity") != b"identity":
            raise RequestError(_ENCODED_UPLOAD)
        if (request.call.head.body_bytes or 0) > MAX_FILE_BYTES + PART_BYTES:
            raise RequestError(FILE_TOO_LARGE)
        min_bytes = min((request.call.head.body_bytes or 0) - _MAX_FORM_BYTES, MAX_FILE_BYTES)
        form = UploadForm(headers.get(b"content-type", b""))
        writer = FileWriter(tenant, batches.store, batches.operations, batches.runtime, min_bytes)
        with contextlib.closing(form), batches.guard_local_call(), contextlib.closing(writer):
            async for data in _iterate_body(request):
                for offset in range(0, len(data), _SLICE_BYTES):
                    await batches.bulk_pacer.wait_for_slice()
                    await writer.write_data(form.feed_data(data[offset : offset + _SLICE_BYTES]))
            fields = validate_fields(form.finish_fields(), _UploadFields, strict=False)
            authenticate(self._requests, request)
            return await writer.commit_file(fields.file, fields.retention_s)

    async def _retrieve_file(self, request: Request) -> Response:
        caller, location = self._identify_caller(request), _locate_file(request.path_parameter)
        return _encode_response(await self._describe_file(caller, location))

    async def _delete_file(self, request: Request) -> Response:
        caller, (key, metro) = self._identify_caller(request), _locate_file(request.path_parameter)
        await self._batches.delete_file(caller, metro, key)
        return _encode_response({"id": request.path_parameter, "object": "file", "deleted": True})

    async def _download_file(self, request: Request) -> None:
        """Stream a file's content.

        An error after the head resets the connection, so a cut file never looks complete.
        """
        caller, (key, metro) = self._identify_caller(request), _locate_file(request.path_parameter)
        if (file := await self._batches.read_file(caller, metro, key)).is_damaged:
            raise RequestError(failures.ARCHIVE_DAMAGED)
        parts = file.parts
        if failure := request.call.hold_bytes(min(parts.size_bytes, _DOWNLOAD_HELD_BYTES)):
            raise RequestError(failure)

        async def read_part(part_id: PartId) -> bytes:
            timeout_at = self._batches.runtime.get_time() + _PART_TIMEOUT_S
            while True:
                try:
                    data = await self._batches.read_part(caller, metro, PartQuery(key, part_id))
                    break
                except RequestError as error:
                    is_late = self._batches.runtime.get_time() > timeout_at
                    if is_late or not is_transient(error.failure):
                        raise
                await asyncio.sleep(1)
            if not parts.is_intact(part_id, data):
                report_damage(f"{key}/{part_id.epoch}-{part_id.number}", "a wrong checksum")
                raise RequestError(failures.ARCHIVE_DAMAGED)
            return data

        headers = {
            "Content-Type": "application/octet-stream",
            "Content-Length": str(parts.size_bytes),
        }
        async with contextlib.aclosing(read_ahead(read_part, parts.iterate_ids())) as contents:
            data = await anext(contents, b"")  # Its failure can still be a status.
            request.writer.start_download(headers)
            while data:
                for offset in range(0, len(data), _SLICE_BYTES):
                    await self._batches.bulk_pacer.wait_for_slice()
                    await request.writer.send_data(data[offset : offset + _SLICE_BYTES])
                data = await anext(contents, b"")
        request.writer.watch_delivery(None)

    async def _list_files(self, request: Request) -> Response:
        fields = inputs.parse_query(request.query, _FileListQuery)
        after, limit = _parse_cursor(FILE_IDS, fields.after), min(fields.limit, _MAX_PAGE_SIZE)
        query = KeyQuery(after, limit + 1, fields.order == "desc", fields.purpose)
        list_keys = self._batches.list_file_keys
        return await self._list_objects(request, list_keys, query, self._describe_file)

    async def _create_batch(self, request: Request) -> Response:
        caller = self._identify_caller(request)
        fields = validate_fields(request.call.parse_body(inputs.decode_body), _BatchFields)
        key, metro = _locate_file(fields.input_file_id)
        api_key = inputs.get_api_key(request.call.head.headers)
        public_key = derive_public_key(api_key) if caller.key.signature else b""
        idempotency_key = inputs.parse_create_headers(request.call.head.headers).idempotency_key
        expiry = fields.output_expires_after
        batch_request = BatchRequest(
            key,
            fields.endpoint,
            fields.metadata,
            expiry.seconds if expiry else MAX_RETENTION_S,
            create_proof(api_key, public_key, metro),
            hash_secret(idempotency_key) if idempotency_key else None,
        )
        batch = await self._batches.create_batch(caller, metro, batch_request)
        # If the reply is cut, the Python SDK would otherwise create the batch again.
        return _encode_response(render_batch(batch, metro), {"x-should-retry": "false"})

    async def _retrieve_batch(self, request: Request) -> Response:
        caller, location = self._identify_caller(request), _locate_batch(request.path_parameter)
        return _encode_response(await self._describe_batch(caller, location))

    async def _cancel_batch(self, request: Request) -> Response:
        caller, (key, metro) = self._identify_caller(request), _locate_batch(request.path_parameter)
        batch = await self._batches.cancel_batch(caller, metro, key)
        return _encode_response(render_batch(batch, metro))

    async def _list_batches(self, request: Request) -> Response:
        fields = inputs.parse_query(request.query, _BatchListQuery)
        after = _parse_cursor(BATCH_IDS, fields.after)
        query = KeyQuery(after, fields.limit + 1, is_descending=True)
        list_keys = self._batches.list_batch_keys
        return await self._list_objects(request, list_keys, query, self._describe_batch)

    async def _list_objects(
        self,
        request: Request,
        list_keys: RoutedCall[KeyQuery, list[str]],
        query: KeyQuery,
        describe: Callable[[Caller, Location], Awaitable[dict[str, Any]]],
    ) -> Response:
        """Return a page of files or batches.

        `query.limit` includes the one that shows `has_more`.
        """
        caller = self._identify_caller(request)

        async def describe_if_present(location: Location) -> dict[str, Any] | None:
            try:
                return await describe(caller, location)
            except RequestError as error:
                # A damaged batch has nothing to list, and its own calls report the damage.
                if not (failures.is_absence(error) or failures.is_damage(error)):
                    raise
                return None

        while True:
            locations = await self._batches.list_locations(list_keys, caller, query)
            has_more, locations = len(locations) == query.limit, locations[: query.limit - 1]
            data = list(filter(None, await map_concurrently(describe_if_present, locations)))
            if data or not has_more:  # The SDKs stop at an empty page.
                break
            query = msgspec.structs.replace(query, after=locations[-1].key)
        first_id, last_id = (data[0]["id"], data[-1]["id"]) if data else (None, None)
        page = {"data": data, "first_id": first_id, "last_id": last_id, "has_more": has_more}
        return _encode_response({"object": "list", **page})

    async def _describe_file(self, caller: Caller, location: Location) -> dict[str, Any]:
        key, metro = location
        return render_file(await self._batches.read_file(caller, metro, key), metro)

    async def _describe_batch(self, caller: Caller, location: Location) -> dict[str, Any]:
        key, metro = location
        return render_batch(await self._batches.read_batch(caller, metro, key), metro)

    def _identify_caller(self, request: Request) -> Caller:
        return Caller(authenticate(self._requests, request), prove_key(self._requests, request))


async def _iterate_body(request: Request) -> AsyncIterator[bytes]:
    if not (upload := request.connection.upload):
        yield bytes(request.call.body)
    while upload and (data := await upload.read_data()):
        yield data


def _locate_file(file_id: str) -> Location:
    if not (location := FILE_IDS.parse_id(file_id)):
        raise RequestError(FILE_NOT_FOUND)
    return location


def _locate_batch(batch_id: str) -> Location:
    if not (location := BATCH_IDS.parse_id(batch_id)):
        raise RequestError(BATCH_NOT_FOUND)
    return location


def _parse_cursor(id_format: IdFormat, after: str | None) -> str | None:
    if not after:
        return None
    if not (location := id_format.parse_id(after)):
        message = f"`after` must be an ID that starts with {id_format.prefix!r}."
        raise create_invalid_request_error(message, "after")
    return location.key


def _encode_response(value: object, headers: dict[str, str] | None = None) -> Response:
    return Response(msgspec.json.encode(value), headers=headers or {})


def serve_batches(server: ApiServer, router: Router) -> list[Loop]:
    """Add Files and Batches to the public port. Return the loops that the caller must start."""
    codec = ApiLineCodec(
        server.application.endpoints, server.gate, server.create_connection(), router.memory
    )
    service = BatchService(router, codec)
    server.application.add_routes(BatchEndpoints(service, router.service).get_routes())
    return service.list_loops()
