"""A tenant's projects, their service accounts and their API keys."""

from typing import Any, Literal

import msgspec

from hearthline.protocol.pki.credentials import generate_api_key, hash_secret
from hearthline.protocol.validation import create_invalid_request_error
from hearthline.registry import account_changes as changes
from hearthline.registry.account_changes import Label, Lifetime, format_project_id
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.state import KEY_ID_LENGTH, ApiKey, KeyDetails
from hearthline.router.api.organization.calls import (
    AccountCall,
    Body,
    JsonObject,
    PageQuery,
    refuse_fields,
    render_page,
    select_ids,
)
from hearthline.router.api.organization.limits import SpendLimitBody, render_spend_limit

_OPERATOR_KEY = KeyDetails("Created by the operator", "", "")
_NO_SCOPES = "Every API key has all permissions."


class _ProjectBody(Body):
    name: Label | None = None
    external_key_id: Any = None
    geography: Any = None
    residency: Any = None

    def __post_init__(self) -> None:
        refuse_fields(self, "A project has only a name.", *self.__struct_fields__[1:])


class _ProjectQuery(PageQuery):
    include_archived: bool = False


class _NewKeyBody(Body):
    name: Label = "Secret key"
    expires_in_seconds: Lifetime | None = None
    spend_limit: SpendLimitBody | None = None
    scopes: Any = None

    def __post_init__(self) -> None:
        refuse_fields(self, _NO_SCOPES, "scopes")


class _NewAccountBody(Body):
    name: Label
    create_service_account_only: bool | None = None
    expires_in_seconds: Lifetime | None = None
    spend_limit: SpendLimitBody | None = None

    def __post_init__(self) -> None:
        if self.create_service_account_only:
            refuse_fields(self, "No key is created.", "expires_in_seconds", "spend_limit")


class _AccountBody(Body):
    name: Label | None = None
    role: Literal["member"] = "member"


class _KeyBody(Body):
    expires_in_seconds: Lifetime | msgspec.UnsetType = msgspec.UNSET
    spend_limit: SpendLimitBody | msgspec.UnsetType | None = msgspec.UNSET
    scopes: Any = None

    def __post_init__(self) -> None:
        refuse_fields(self, _NO_SCOPES, "scopes")


class _KeyQuery(PageQuery):
    status: Literal["active", "inactive", "all"] = "all"
    owner_project_access: Literal["active", "inactive", "any"] = "any"


async def list_projects(call: AccountCall) -> JsonObject:
    query, prefix = call.parse_query(_ProjectQuery), f"{call.tenant}/"
    ids = {"", *(each.removeprefix(prefix) for each in call.registry.projects.list_names(prefix))}
    names = {format_project_id(call.tenant, each): each for each in ids}
    projects = (_render_project(call, names[each]) for each in select_ids(names, query))
    return render_page(
        (e for e in projects if query.include_archived or not e["archived_at"]), query
    )


async def create_project(call: AccountCall) -> JsonObject:
    if not (name := call.parse_body(_ProjectBody).name):
        raise create_invalid_request_error("A project needs a `name`.", "name")
    await call.apply_changes(changes.CreateProject(project_id := _generate_id(call, "proj"), name))
    return _render_project(call, project_id)


async def retrieve_project(call: AccountCall) -> JsonObject:
    return _render_project(call, call.project_id)


async def update_project(call: AccountCall) -> JsonObject:
    if name := call.parse_body(_ProjectBody).name:
        await call.apply_changes(changes.RenameProject(call.project_id, name))
    return await retrieve_project(call)


async def archive_project(call: AccountCall) -> JsonObject:
    await call.apply_changes(changes.ArchiveProject(call.project_id))
    return await retrieve_project(call)


async def list_accounts(call: AccountCall) -> JsonObject:
    project_id = call.project_id
    names = call.registry.service_accounts.list_names(f"{call.tenant}/{project_id}/")
    query = call.parse_query(PageQuery)
    account_ids = select_ids((each.rpartition("/")[2] for each in names), query)
    return render_page((_render_account(call, project_id, each) for each in account_ids), query)


async def create_account(call: AccountCall) -> JsonObject:
    project_id, body = call.project_id, call.parse_body(_NewAccountBody)
    account_id, key = _generate_id(call, "svc_acct"), None
    creation = changes.SetServiceAccount(project_id, account_id, body.name, is_new=True)
    if body.create_service_account_only:
        await call.apply_changes(creation)
    else:
        key = await _create_key(call, account_id, body, creation)
    return _render_account(call, project_id, account_id) | {"api_key": key}


async def retrieve_account(call: AccountCall) -> JsonObject:
    return _render_account(call, call.project_id, call.item_id)


async def update_account(call: AccountCall) -> JsonObject:
    account = await retrieve_account(call)
    if name := call.parse_body(_AccountBody).name:
        await call.apply_changes(changes.SetServiceAccount(call.project_id, account["id"], name))
    return await retrieve_account(call)


async def delete_account(call: AccountCall) -> JsonObject:
    await call.apply_changes(changes.DeleteServiceAccount(call.project_id, call.item_id))
    kind = "organization.project.service_account.deleted"
    return {"id": call.item_id, "object": kind, "deleted": True}


async def create_key(call: AccountCall) -> JsonObject:
    return await _create_key(call, call.item_id, call.parse_body(_NewKeyBody))


async def list_keys(call: AccountCall) -> JsonObject:
    query = call.parse_query(_KeyQuery)
    keys = changes.list_project_keys(call.registry, call.tenant, call.project_id)
    hashes = {key_hash[:KEY_ID_LENGTH]: key_hash for key_hash in keys}
    has_results = query.owner_project_access != "inactive"
    rendered = (
        _render_key(call, hashes[each], keys[hashes[each]]) for each in select_ids(hashes, query)
    )
    return render_page(
        (e for e in rendered if has_results and query.status in ("all", e["status"])), query
    )


async def retrieve_key(call: AccountCall) -> JsonObject:
    key_hash = changes.get_key_hash(call.registry, call.tenant, call.project_id, call.item_id)
    return _render_key(call, key_hash, call.registry.api_keys[key_hash])


async def update_key(call: AccountCall) -> JsonObject:
    project_id, body = call.project_id, call.parse_body(_KeyBody)
    updates: list[changes.AccountChange] = []
    if body.expires_in_seconds is not msgspec.UNSET:
        updates.append(changes.SetKeyLifetime(project_id, call.item_id, body.expires_in_seconds))
    if body.spend_limit is not msgspec.UNSET:
        updates.append(
            changes.SetSpendLimit(project_id, _get_cents(body.spend_limit), call.item_id)
        )
    await call.apply_changes(*updates)
    return await retrieve_key(call)


async def delete_key(call: AccountCall) -> JsonObject:
    await call.apply_changes(changes.DeleteKey(call.project_id, call.item_id))
    return {"id": call.item_id, "object": "organization.project.api_key.deleted", "deleted": True}


async def _create_key(
    call: AccountCall,
    account_id: str,
    body: _NewKeyBody | _NewAccountBody,
    *earlier_changes: changes.AccountChange,
) -> JsonObject:
    """Create an API key. The reply is the only place that ever has the key itself."""
    key_hash = hash_secret(api_key := generate_api_key())
    key_fields = key_hash, derive_public_key(api_key), api_key[-4:]
    limits = body.expires_in_seconds, _get_cents(body.spend_limit)
    creation = changes.CreateKey(call.project_id, account_id, body.name, *key_fields, *limits)
    await call.apply_changes(*earlier_changes, creation)
    changes.get_key_hash(call.registry, call.tenant, call.project_id, key_hash[:KEY_ID_LENGTH])
    key = _render_key(call, key_hash, call.registry.api_keys[key_hash])
    fields = {name: key[name] for name in ("id", "name", "created_at", "expires_at", "spend_limit")}
    return fields | {"object": "organization.project.service_account.api_key", "value": api_key}


def _render_project(call: AccountCall, project_id: str) -> JsonObject:
    project = changes.get_project(call.registry, call.tenant, project_id)
    return {
        "id": format_project_id(call.tenant, project_id),
        "object": "organization.project",
        "name": project.name,
        "created_at": int(project.created_at),
        "archived_at": int(project.archived_at) or None,
        "status": "archived" if project.archived_at else "active",
    }


def _render_account(call: AccountCall, project_id: str, account_id: str) -> JsonObject:
    account = changes.get_service_account(call.registry, call.tenant, project_id, account_id)
    return {
        "id": account_id,
        "object": "organization.project.service_account",
        "name": account.name,
        "role": "member",
        "created_at": int(account.created_at),
    }


def _render_key(call: AccountCall, key_hash: str, key: ApiKey) -> JsonObject:
    details, owner = key.details or _OPERATOR_KEY, {}
    if details.account_id:
        account = _render_account(call, key.project_id, details.account_id)
        owner = {"type": "service_account", "service_account": account}
    is_expired = 0 < key.expires_at <= call.router.runtime.get_wall_time()
    return {
        "id": key_hash[:KEY_ID_LENGTH],
        "object": "organization.project.api_key",
        "name": details.name,
        "redacted_value": f"hl-...{details.suffix}",
        "created_at": int(key.created_at),
        "expires_at": int(key.expires_at) or None,
        "last_used_at": None,
        "status": "inactive" if is_expired else "active",
        "owner": owner,
        "owner_project_access": "active",
        "spend_limit": render_spend_limit(call, key_hash[:KEY_ID_LENGTH]),
    }


def _get_cents(limit: SpendLimitBody | None) -> int | None:
    return limit.threshold_amount if limit else None


def _generate_id(call: AccountCall, prefix: str) -> str:
    """Return an ID that sorts by its creation time, and after that of the default project."""
    runtime = call.router.runtime
    return f"{prefix}_x{int(1000 * runtime.get_wall_time()):011x}{runtime.generate_secret(6).hex()}"
