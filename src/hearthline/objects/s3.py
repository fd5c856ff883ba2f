"""The object store on an S3 service."""

import asyncio
import configparser
import contextlib
import ssl
from collections.abc import AsyncIterator
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING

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
from hearthline.objects.limits import CALL_TIMEOUT_S, CallLimiter, compute_timeout_s

if TYPE_CHECKING:
    from obstore.store import ClientConfig, RetryConfig

_MAX_RUNNING_CALLS = 128
_MAX_ERROR_LENGTH = 600
_RETRY_CONFIG: "RetryConfig" = {
    "max_retries": 4,
    "retry_timeout": timedelta(seconds=CALL_TIMEOUT_S),
    "backoff": {"init_backoff": timedelta(seconds=0.02), "max_backoff": timedelta(seconds=0.3)},
}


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

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        async with self._run_call(path, len(data)):
            with contextlib.suppress(exceptions.AlreadyExistsError, exceptions.PreconditionError):
                await self._store.put_async(
                    path, data, mode="create" if version is None else {"e_tag": version}
                )
                return True
        return False

    async def get_object(self, path: str) -> StoredObject | None:
        async with self._run_call(path, may_be_absent=True) as timeout:
            result = await self._store.get_async(path)
            size_bytes, version = result.meta["size"], result.meta["e_tag"]
            if size_bytes > MAX_OBJECT_BYTES or not version:
                raise ObjectStoreUnavailableError(
                    f"{path} has {size_bytes} bytes and the ETag {version}, "
                    f"expected an ETag and at most {MAX_OBJECT_BYTES} bytes"
                )
            timeout.reschedule(asyncio.get_running_loop().time() + compute_timeout_s(size_bytes))
            return StoredObject(bytes(await result.bytes_async()), version)
        return None

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        async with self._run_call(path, end - start, may_be_absent=True):
            return bytes(await self._store.get_range_async(path, start=start, end=end))
        return None

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        async with self._run_call(directory):
            pages = self._store.list(directory, offset=after or None, chunk_size=limit)
            async for page in pages:
                return [
                    ObjectInfo(each["path"], each["size"], each["last_modified"].timestamp())
                    for each in page
                ]
        return []

    async def delete_object(self, path: str) -> None:
        async with self._run_call(path, may_be_absent=True):
            await self._store.delete_async(path)

    @contextlib.asynccontextmanager
    async def _run_call(
        self, path: str, size_bytes: int = 0, *, may_be_absent: bool = False
    ) -> AsyncIterator[asyncio.Timeout]:
        """Translate the block's errors. With `may_be_absent`, an absent object ends the block."""
        try:
            async with self._limiter.limit_call(path, size_bytes) as timeout:
                yield timeout
        except (exceptions.BaseError, OSError) as error:
            # A missing bucket and a proxy without a route also give 404.
            if not (may_be_absent and "<Code>NoSuchKey</Code>" in str(error)):
                cause = str(error).partition("\n\nDebug source")[0][:_MAX_ERROR_LENGTH]
                raise ObjectStoreUnavailableError(cause) from None


def read_credentials(path: Path) -> tuple[str, str]:
    """Return the key ID and the secret of the file's only profile, or of `[default]`."""
    parser = configparser.ConfigParser(interpolation=None)
    try:
        parser.read_string(path.read_text(encoding="utf-8-sig"))
        names = parser.sections()
        profile = parser[names[0] if len(names) == 1 else "default"]
        key_id, secret = profile["aws_access_key_id"], profile["aws_secret_access_key"]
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
