"""The admin port's routes that read and change the registry."""

import logging
from collections.abc import Sequence
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from hearthline.journal.stores import get_witness
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.protocol.pki.trust import TrustStore, derive_token_serial_number
from hearthline.registry.changes import AddToken, OperatorChange, RevokeKey, describe_change
from hearthline.registry.credentials import verify_access_token
from hearthline.registry.entries import (
    Change,
    Position,
    SigningKey,
    derive_signing_key,
    encode_entry,
    verify_entry,
)
from hearthline.registry.mirror import LogMirror
from hearthline.registry.state import Registry, RegistryError
from hearthline.router.admin.access import (
    check_change_scope,
    check_scope,
    describe_caller,
    get_bearer_token,
)
from hearthline.router.admin.schema import (
    MAX_PAGE_ROWS,
    LogHead,
    LostChanges,
    MirrorRange,
    TablePage,
    TenantPage,
)
from hearthline.router.core import Router

_MAX_CHANGES_PER_CALL = 1000
_MAX_PAGE_BYTES = 4 << 20
_NO_SIGNER_LIST = (
    "no admin token may change the registry yet; run `hearthline credentials sign-tokens "
    "TOKEN_FILE=all --authority-directory DIRECTORY`, and install the file that it names"
)
_Changes = Annotated[
    list[OperatorChange], msgspec.Meta(min_length=1, max_length=_MAX_CHANGES_PER_CALL)
]

_logger = logging.getLogger(__name__)


class _PageQuery(msgspec.Struct):
    after: str = ""
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_ROWS)] = MAX_PAGE_ROWS


class _HeadQuery(msgspec.Struct):
    number: Annotated[int, msgspec.Meta(ge=0)] | None = None


def hash_admin_token(router: Router, trust: TrustStore, token: str) -> str:
    """Return the hash of `token`, or of the admin token from which a command has derived it.

    Return "" if that token is revoked, although the router's file may be from a backup and list it.
    """
    registry, token_hash = router.registry, hash_secret(token)
    for signer_list in (registry.credentials.signer_list, registry.current.signer_list):
        if signer := verify_access_token(token, router.config.metro, signer_list):
            token_hash = signer.token_hash
    is_revoked = derive_token_serial_number(token_hash) in trust.revoked_serial_numbers
    return "" if is_revoked else token_hash


class RegistryRoutes:
    """The handlers that list the registry's entries, and append operators' signed changes."""

    def __init__(self, router: Router) -> None:
        self._router = router
        self._follower = router.registry

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/registry", self._list_tenants),
            web.post("/registry", self._sign_changes),
            web.get("/registry/head", self._get_head),
            web.post("/registry/entries", self._append_entry),
            web.post("/registry/revocations", self._revoke_key),
            web.get("/registry/tables/{kind}", self._list_rows),
            web.get("/trust-lists", self._list_trust_lists),
            web.get("/log-mirror", self._describe_mirror),
            web.post("/log-mirror", self._restore_entries),
            web.post("/log-mirror/position", self._leave_fork),
        ]

    async def _list_tenants(self, request: web.Request) -> web.Response:
        self._follower.check_loaded()
        query = msgspec.convert(dict(request.query), _PageQuery, strict=False)
        page = build_tenant_page(self._follower.current, query.after, query.limit)
        return web.json_response(body=msgspec.json.encode(page))

    async def _list_rows(self, request: web.Request) -> web.Response:
        self._follower.check_loaded()
        query = msgspec.convert(dict(request.query), _PageQuery, strict=False)
        tables = self._follower.current.tables
        if (table := tables.get(request.match_info["kind"])) is None:
            raise web.HTTPNotFound(text=f"the registry's tables are {', '.join(tables)}")
        page, byte_count = TablePage[msgspec.Raw]({}), 0
        for name in table.list_names(after=query.after, limit=query.limit + 1):
            if len(page.rows) == query.limit or byte_count > _MAX_PAGE_BYTES:
                page.next = next(reversed(page.rows))
                break
            page.rows[name] = msgspec.Raw(value := msgspec.json.encode(table[name]))
            byte_count += len(value)
        return web.json_response(body=msgspec.json.encode(page))

    async def _list_trust_lists(self, request: web.Request) -> web.Response:
        """Return the trust lists of the fleet's authority and of this metro's journal authority."""
        self._follower.check_loaded()
        lists = [*self._follower.current.trust_lists.values()]
        lists += self._follower.credentials.list_trust_lists()
        if (
            trust := get_witness(self._router.storage.migrated_store.inner_store).trust
        ) and trust.content:
            lists += (*trust.earlier_lists, trust.content)
        return web.json_response(body=msgspec.json.encode([*dict.fromkeys(lists)]))

    async def _get_head(self, request: web.Request) -> web.Response:
        """Return the log's head.

        With `number`, answer once the whole metro has that many entries.
        """
        follower = self._follower
        follower.check_loaded()
        if (
            number := msgspec.convert(dict(request.query), _HeadQuery, strict=False).number
        ) is None:
            await follower.log.refresh()
        else:
            await follower.synchronize_metro(number)
        return self._describe_head(number)

    async def _sign_changes(self, request: web.Request) -> web.Response:
        """Append one change or an array of them, for a caller that does not sign by itself."""
        decoded = msgspec.json.decode(await request.read(), type=OperatorChange | _Changes)
        changes: list[Change] = [
            replace(change, metro=self._router.config.metro)
            if isinstance(change, AddToken) and not change.metro
            else change
            for change in (decoded if isinstance(decoded, list) else [decoded])
        ]
        for change in changes:
            check_change_scope(request, change)
        follower = self._follower
        await follower.log.append_changes(
            self._select_signing_key(request), lambda registry: _check_moves(registry, changes)
        )
        _log_changes(request, changes)
        await follower.synchronize_metro(follower.log.position.number)
        return self._describe_head()

    def _select_signing_key(self, request: web.Request) -> SigningKey:
        follower = self._follower
        follower.check_loaded()
        if follower.current.signer_list:
            return derive_signing_key(get_bearer_token(request))
        if not follower.credentials.root_key:
            raise RegistryError(_NO_SIGNER_LIST)
        return follower.credentials.root_key

    async def _revoke_key(self, request: web.Request) -> web.Response:
        """Revoke a key in this metro without the object store. The body is an entry or a change."""
        check_scope(request, "tenants")
        self._follower.check_loaded()
        if (data := await request.read()).startswith(b"{"):
            changes = [msgspec.json.decode(data, type=RevokeKey)]
            data = encode_entry(changes, Position(), self._select_signing_key(request), b"", 0)
        await self._follower.revocations.revoke_key(data)
        _log_changes(request, verify_entry(data, self._follower.current)[0].decode_changes())
        return web.json_response({})

    async def _leave_fork(self, request: web.Request) -> web.Response:
        expected = msgspec.json.decode(await request.read(), type=Position)
        changes = await self._follower.repair.leave_fork(expected, self._get_mirror())
        lost = LostChanges([*map(describe_change, changes)])
        return web.json_response(body=msgspec.json.encode(lost))

    async def _append_entry(self, request: web.Request) -> web.Response:
        follower, data = self._follower, await request.read()
        follower.check_loaded()
        changes = verify_entry(data, follower.current)[0].decode_changes()
        for change in changes:
            check_change_scope(request, change)
        _check_moves(follower.current, changes)
        if not await follower.log.append_entry(data):
            raise web.HTTPPreconditionFailed(text="another change came first")
        _log_changes(request, changes)
        return self._describe_head()

    async def _describe_mirror(self, request: web.Request) -> web.Response:
        entry_count = await self._get_mirror().copy_entries()
        return web.json_response(body=msgspec.json.encode(MirrorRange(entry_count)))

    async def _restore_entries(self, request: web.Request) -> web.Response:
        end_number = msgspec.json.decode(await request.read(), type=MirrorRange).end_number
        remaining = MirrorRange(*await self._get_mirror().restore_entries(end_number))
        if count := remaining.restored_count:
            _logger.info(
                "registry entries restored", extra={"count": count} | describe_caller(request)
            )
        return web.json_response(body=msgspec.json.encode(remaining))

    def _get_mirror(self) -> LogMirror:
        assert self._follower.mirror, "a router with an admin port has a mirror"
        return self._follower.mirror

    def _describe_head(self, number: int | None = None) -> web.Response:
        if problem := self._follower.log.failure:
            raise web.HTTPServiceUnavailable(text=f"the registry log cannot be read: {problem}")
        log = self._follower.log
        requested_position = None if number is None else log.find_position(number)
        head = LogHead(log.position, self._router.runtime.get_wall_time(), requested_position)
        return web.json_response(body=msgspec.json.encode(head))


def build_tenant_page(registry: Registry, after: str, limit: int) -> TenantPage:
    """Return at most `limit` tenants and `limit` keys. `after` is TENANT or TENANT/KEY_ID."""
    page, (first_name, is_partial, _) = TenantPage(), after.partition("/")
    names = registry.tenants.list_names(after=first_name, limit=limit + 1)
    if is_partial and first_name in registry.tenants:
        names.insert(0, first_name)
    cursor, key_count = after, 0
    for name in names:
        if len(page.tenants) == limit or key_count == limit:
            return replace(page, next=cursor)
        page.tenants[name] = registry.tenants[name]
        start = after if name == first_name else ""
        for index_name in registry.tenant_keys.list_names(f"{name}/", start, limit + 1):
            if key_count == limit:
                return replace(page, next=cursor)
            for key_hash in registry.list_indexed_hashes(index_name):
                page.api_keys[key_hash] = registry.api_keys[key_hash]
            cursor, key_count = index_name, key_count + 1
        cursor = name
    return page


def _check_moves(registry: Registry, changes: Sequence[Change]) -> Sequence[Change]:
    for change in changes:
        if isinstance(change, AddToken) and change.metro:
            registry.check_move(change.node_id, change.metro)
    return changes


def _log_changes(request: web.Request, changes: Sequence[Change]) -> None:
    for change in changes:
        fields = {"change": describe_change(change)} | describe_caller(request)
        _logger.info("registry changed", extra=fields)
