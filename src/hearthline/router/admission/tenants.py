"""The tenants that a router serves."""

from collections.abc import Callable, Container
from typing import Protocol

from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.key_proofs import KeyProof, create_proof, verify_proof
from hearthline.registry.state import ApiKey, Registry
from hearthline.router import failures

_BATCH_GRACE_S = 86_400.0
"""A batch's completion window, for which its lines outlast its key's rotation or expiry."""


class RegistryCopy(Protocol):
    """The part of `RegistryFollower` that authentication needs."""

    @property
    def is_loaded(self) -> bool: ...

    @property
    def current(self) -> Registry: ...

    @property
    def is_complete(self) -> bool: ...

    @property
    def is_current(self) -> bool: ...

    @property
    def pending_revocations(self) -> Container[str]: ...


class Tenants:
    """Authenticates this router's clients, and those of other metros, from the registry."""

    def __init__(
        self,
        metro: str,
        registry: RegistryCopy,
        is_journal_available: Callable[[], bool],
        get_wall_time: Callable[[], float],
    ) -> None:
        self._metro = metro
        self._get_wall_time = get_wall_time
        self._registry = registry
        self._is_journal_available = is_journal_available

    def is_verified(self) -> bool:
        """Whether the registry is loaded. Until then, any key might be a revoked one."""
        return self._registry.is_loaded

    def authenticate(self, api_key: str, is_admin: bool = False) -> str:
        if not api_key:
            raise RequestError(failures.INVALID_API_KEY)
        return self.authenticate_hash(hash_secret(api_key), is_admin)

    def authenticate_hash(
        self, key_hash: str, is_admin: bool = False, *, is_batch_line: bool = False
    ) -> str:
        if tenant := self._find_tenant(key_hash, is_admin, is_batch_line=is_batch_line):
            return tenant
        is_complete = self._registry.is_complete
        raise RequestError(failures.INVALID_API_KEY if is_complete else failures.REGISTRY_STALE)

    def authenticate_continuation(self, api_key: str) -> str:
        """Return the tenant of a key that has begun a stream, and may have been revoked since."""
        key = self._find_key(hash_secret(api_key))
        return key.tenant if key and key.tenant else self.authenticate(api_key)

    def prove_key(self, api_key: str) -> KeyProof:
        """Return what another metro needs for a call of this client, also after a revocation."""
        key = self._find_key(hash_secret(api_key))
        return create_proof(api_key, key.public_key if key else b"", self._metro)

    def check_key_proof(
        self,
        proof: KeyProof,
        tenant: str,
        caller_metro: str,
        *,
        is_continuation: bool = False,
        is_admin: bool = False,
        is_batch_line: bool = False,
    ) -> None:
        """Raise `RequestError` unless a client of `tenant` has sent its key to `caller_metro`.

        That metro has accepted the key, so this one is behind if it does not know it.
        A revoked key may continue a call that it began.
        """
        if not is_continuation:
            self._find_tenant(proof.key_hash, is_admin, is_batch_line=is_batch_line)
        if not (key := self._find_key(proof.key_hash)):
            raise RequestError(failures.REGISTRY_STALE)
        if (key.tenant, key.is_admin) != (tenant, is_admin) or not verify_proof(
            proof, key, caller_metro
        ):
            raise RequestError(failures.INVALID_API_KEY)

    def get_billed_hash(self, key: KeyProof, batch_id: str) -> str:
        """Return the hash of the key that a request is charged and billed to."""
        return self._resolve_batch_key(key.key_hash) if batch_id else key.key_hash

    def _resolve_batch_key(self, key_hash: str) -> str:
        """Return the hash of the key whose validity and limits apply to a batch of `key_hash`."""
        registry, min_time = self._registry, self._get_wall_time() - _BATCH_GRACE_S
        while (key := registry.current.revoked_keys.get(key_hash)) and key.successor_hash:
            ended_at = min(key.rotated_at, key.expires_at or key.rotated_at)
            if ended_at <= min_time or key_hash in registry.pending_revocations:
                break
            key_hash = key.successor_hash
        return key_hash

    def _find_key(self, key_hash: str) -> ApiKey | None:
        """Return a valid or a revoked key."""
        registry = self._registry.current
        return registry.api_keys.get(key_hash) or registry.revoked_keys.get(key_hash)

    def _find_tenant(self, key_hash: str, is_admin: bool, *, is_batch_line: bool) -> str | None:
        """Return None for an unknown key. Raises `RequestError` for any other invalid one."""
        registry, grace_s = self._registry.current, 0.0
        if is_batch_line:
            key_hash, grace_s = self._resolve_batch_key(key_hash), _BATCH_GRACE_S
        key = registry.api_keys.get(key_hash)
        if key_hash in (self._registry.pending_revocations if key else registry.revoked_keys):
            raise RequestError(failures.INVALID_API_KEY)
        if not self._registry.is_loaded:
            has_journal = self._is_journal_available()
            raise RequestError(failures.NOT_READY if has_journal else failures.JOURNAL_UNAVAILABLE)
        if not key:
            return None
        if not self._registry.is_current:  # The key may have been revoked since.
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        if key.is_admin != is_admin:
            raise RequestError(failures.ADMIN_KEY_NEEDED if is_admin else failures.API_KEY_NEEDED)
        if key.expires_at and key.expires_at + grace_s <= self._get_wall_time():
            raise RequestError(failures.EXPIRED_API_KEY)
        return key.tenant

    def get_project_id(self, key_hash: str) -> str:
        key = self._find_key(key_hash)
        return key.project_id if key else ""

    def get_weight(self, name: str) -> float:
        tenant = self._registry.current.tenants.get(name)
        return tenant.weight if tenant else 1.0

    def get_rate_limit(self, name: str) -> float:
        """Return requests per second in the whole fleet, or 0 for no limit."""
        tenant = self._registry.current.tenants.get(name)
        return tenant.requests_per_s if tenant else 0.0
