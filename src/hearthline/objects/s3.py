"""The object store on an S3 service."""

import asyncio
import configparser
import contextlib
import logging
import math
import os
import random
import re
import secrets
import ssl
from collections.abc import Awaitable, Callable, Iterable, Iterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from obstore import exceptions
from obstore.store import S3Store

from hearthline.config import ConfigError
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    MAX_OBJECT_BYTES,
    ObjectInfo,
    ObjectStore,
    ObjectStoreUnavailableError,
    StoredObject,
)
from hearthline.objects.limits import MIN_TRANSFER_BYTES, CallLimiter, compute_timeout_s

if TYPE_CHECKING:
    from obstore.store import ClientConfig, RetryConfig

_MAX_RUNNING_CALLS = 256
_MAX_ERROR_LENGTH = 600
_TRY_TIMEOUT_S = 2.0
"""A small call is repeated on a new connection after this time, as Amazon advises."""
_WRITE_TRY_TIMEOUT_S = 3.5
"""SeaweedFS answers the loser of two concurrent writes only after 2 to 3 s."""
_MIN_TRY_S = 1.0
_FIRST_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.02, 0.5
_RETRY_CONFIG: "RetryConfig" = {"max_retries": 0}
"""The library repeats neither a stalled call nor an interrupted conditional write."""
_FINAL_ERROR = re.compile(r"status code: 4(?!08|09|29)\d\d(?!.*<Code>RequestTimeout<)", re.DOTALL)
_VERSIONING_CHECK_INTERVAL_S = 10.0
_MAX_PROBE_COUNT = 3

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class VersionedBucketError(ObjectStoreUnavailableError):
    """The bucket keeps old versions, and so would keep erased text."""


class S3ObjectStore(ObjectStore):
    def __init__(self, config: ObjectStoreConfig) -> None:
        assert config.endpoint and config.credentials_path
        key_id, secret = read_credentials(config.credentials_path)
        options: ClientConfig = {
            "allow_http": config.endpoint.startswith("http:"),
            "timeout": timedelta(seconds=compute_timeout_s(MAX_OBJECT_BYTES)),
        }
        if config.authority_path:
            options["root_certificate"] = _read_authority(config.authority_path)
        with _hide_aws_variables():
            self._store = S3Store(
                config.bucket,
                prefix=config.prefix.rstrip("/") or None,
                endpoint=config.endpoint.rstrip("/"),
                region=config.region,
                access_key_id=key_id,
                secret_access_key=secret,
                disable_bulk_delete=True,
                client_options=options,
                retry_config=_RETRY_CONFIG,
            )
        self._limiter = CallLimiter(_MAX_RUNNING_CALLS)
        self._is_down = False
        """Whether the last call to end has used up its retries. Calls then fail at their first."""
        self._is_slow = False
        """Whether the last answer took beyond a try's timeout. Slow tries are then not repeated."""
        self._is_versioned: bool | None = None
        self._versioning_checked_at = -math.inf
        self._versioning_probe: asyncio.Task[None] | None = None

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        if self._is_versioned is not False:
            await self._check_versioning()
        return await self._put_object(path, data, version)

    async def get_object(self, path: str) -> StoredObject | None:
        async def get(handle_size: Callable[[int], None]) -> StoredObject:
            result = await self._store.get_async(path)
            size_bytes, version = result.meta["size"], result.meta["e_tag"]
            if size_bytes > MAX_OBJECT_BYTES or not version:
                raise ObjectStoreUnavailableError(
                    f"{path} has {size_bytes} bytes and the ETag {version}, "
                    f"expected an ETag and at most {MAX_OBJECT_BYTES} bytes"
                )
            handle_size(size_bytes)
            return StoredObject(bytes(await result.bytes_async()), version)

        return await self._run_call(path, get, may_be_absent=True)

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        async def get(_: object) -> bytes:
            try:
                return bytes(await self._store.get_range_async(path, start=start, end=end))
            except exceptions.BaseError as error:
                if "status code: 416" not in str(error):
                    raise
            return b""

        return await self._run_call(path, get, end - start, may_be_absent=True)

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        async def list_pages(_: object) -> list[ObjectInfo]:
            infos: list[ObjectInfo] = []
            async for page in self._store.list(directory, offset=after or None, chunk_size=limit):
                for each in page:
                    # A console's folder is an empty object, whose final slash the library removes.
                    if infos and each["path"].startswith(f"{infos[-1].path}/"):
                        infos.pop()
                    if each["path"] > max(directory, after) or each["size"]:
                        modified_at = each["last_modified"].timestamp()
                        infos.append(ObjectInfo(each["path"], each["size"], modified_at))
                if len(infos) > limit or (len(infos) == limit and infos[-1].size_bytes):
                    break
            return infos[:limit]

        return await self._run_call(directory, list_pages) or []

    async def delete_object(self, path: str) -> None:
        await self._run_call(path, lambda _: self._store.delete_async(path), may_be_absent=True)

    async def _put_object(self, path: str, data: bytes, version: str | None) -> bool:
        async def put(_: object) -> bool:
            with contextlib.suppress(exceptions.AlreadyExistsError, exceptions.PreconditionError):
                result = await self._store.put_async(
                    path, data, mode="create" if version is None else {"e_tag": version}
                )
                is_versioned = result["version"] not in (None, "null")
                if is_versioned and not self._is_versioned:
                    _logger.error("the bucket has versioning, so nothing is written to it")
                self._is_versioned = is_versioned
                return True
            return False

        return bool(await self._run_call(path, put, len(data), is_write=True))

    async def _write_versioning_probe(self) -> None:
        """Set `_is_versioned` by writing an object without text."""
        for _ in range(_MAX_PROBE_COUNT):  # A try whose reply was lost has hidden the version.
            path = f"checks/versioning-{secrets.token_hex(8)}"
            is_written = await self._put_object(path, b"?", None)
            await self.delete_object(path)
            if is_written:
                return
        raise ObjectStoreUnavailableError("the store has confirmed no write to `checks/`")

    async def _check_versioning(self) -> None:
        """Raise if the bucket has versioning. Concurrent calls share one probe."""
        now, probe = asyncio.get_running_loop().time(), self._versioning_probe
        is_due = now > self._versioning_checked_at + _VERSIONING_CHECK_INTERVAL_S
        if (not probe or probe.done()) and (is_due or not self._is_versioned):
            self._versioning_checked_at = now
            probe = self._versioning_probe = asyncio.create_task(self._write_versioning_probe())
            probe.add_done_callback(lambda task: task.cancelled() or task.exception())
        if probe and not probe.done():
            await asyncio.shield(probe)
        if self._is_versioned:
            raise VersionedBucketError(
                "the bucket has versioning, which would keep erased text; suspend it, and delete "
                "the old versions"
            )

    async def _run_call(
        self,
        path: str,
        try_call: Callable[[Callable[[int], None]], Awaitable[_T]],
        size_bytes: int = 0,
        *,
        may_be_absent: bool = False,
        is_write: bool = False,
    ) -> _T | None:
        """Repeat `try_call` until the call's timeout. With `may_be_absent`, None means absent.

        `try_call` gets a function to which it can report a size that it has learnt.
        """
        loop, delay_s = asyncio.get_running_loop(), _FIRST_RETRY_DELAY_S
        try_timeout_s = _WRITE_TRY_TIMEOUT_S if is_write else _TRY_TIMEOUT_S
        tries: dict[asyncio.Future[_T], float] = {}
        """The start time of each running try. A slow one continues beside its repetition."""
        is_transfer = False

        def handle_size(size_bytes: int) -> None:
            nonlocal is_transfer
            is_transfer |= size_bytes >= MIN_TRANSFER_BYTES
            self._limiter.transfers.add_transfer(timeout, size_bytes)

        def has_time() -> bool:
            return loop.time() + _MIN_TRY_S <= (timeout.when() or 0)

        async with self._limiter.limit_call(path, size_bytes) as timeout:
            handle_size(size_bytes)
            try:
                while True:
                    tries[asyncio.ensure_future(try_call(handle_size))] = loop.time()
                    ended = await _wait_for_first(tries, try_timeout_s)
                    if not ended and (is_transfer or self._is_slow or not has_time()):
                        ended = await _wait_for_first(tries, None)
                    if not ended:
                        continue
                    duration_s, error = loop.time() - tries.pop(ended), ended.exception()
                    is_failure = isinstance(error, (exceptions.BaseError, OSError))
                    # A missing bucket and a proxy without a route also give 404.
                    is_absent = may_be_absent and "<Code>NoSuchKey</Code>" in str(error)
                    if is_absent or not is_failure:
                        self._is_down = False
                        self._is_slow = duration_s > try_timeout_s and not is_transfer
                        return None if is_absent else ended.result()
                    cause = str(error).partition("\n\nDebug source")[0][:_MAX_ERROR_LENGTH]
                    self._is_down |= not has_time()
                    if self._is_down or _FINAL_ERROR.search(cause):
                        raise ObjectStoreUnavailableError(cause)
                    await asyncio.sleep(delay_s * random.uniform(0.5, 1.5))
                    delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            finally:
                for each in tries:
                    if not each.cancel() and not each.cancelled():
                        each.exception()  # Otherwise asyncio would log it.


async def _wait_for_first(
    futures: Iterable[asyncio.Future[_T]], timeout_s: float | None
) -> asyncio.Future[_T] | None:
    done, _ = await asyncio.wait(futures, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    return next(iter(done), None)


@contextlib.contextmanager
def _hide_aws_variables() -> Iterator[None]:
    """The library lets them override the endpoint, and add to the credentials."""
    hidden = {name: os.environ.pop(name) for name in list(os.environ) if name.startswith("AWS_")}
    try:
        yield
    finally:
        os.environ.update(hidden)


def read_credentials(path: Path) -> tuple[str, str]:
    """Return the key ID and the secret of the file's only profile, or of `[default]`."""
    parser = configparser.ConfigParser(interpolation=None)
    try:
        parser.read_string(path.read_text(encoding="utf-8-sig"))
        names = parser.sections()
        profile = parser[names[0] if len(names) == 1 else "default"]
        key_id, secret = profile["aws_access_key_id"], profile["aws_secret_access_key"]
        if "aws_session_token" in profile:
            raise ConfigError(
                f"{path} has `aws_session_token`, but temporary credentials would expire; "
                "use a user's access key"
            )
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from error
    except (configparser.Error, KeyError, UnicodeError):  # Their messages may quote the secret.
        key_id = secret = ""
    if not all(each.isascii() and each.isprintable() and each for each in (key_id, secret)):
        raise ConfigError(
            f"{path} must be UTF-8 with the lines `[default]`, `aws_access_key_id = ...` and "
            "`aws_secret_access_key = ...`"
        )
    return key_id, secret


def _read_authority(path: Path) -> str:
    try:
        pem = path.read_text(encoding="utf-8-sig")
        ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).load_verify_locations(cadata=pem)
    except (OSError, TypeError, ValueError) as error:
        raise ConfigError(f"cannot load a PEM certificate from {path}: {error}") from error
    return pem
