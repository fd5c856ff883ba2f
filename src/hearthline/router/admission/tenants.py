"""The tenants that a router serves."""

from collections.abc import Callable

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import ApiKey, Registry, Tenant
from hearthline.router import failures


class Tenants:
    def __init__(self, is_verified: Callable[[], bool], is_current: Callable[[], bool]) -> None:
        self.is_verified = is_verified
        """Until the registry has been read and verified, any key might be a revoked one."""
        self._is_current = is_current
        """While this is False, an unknown key might be a new one."""
        self._by_name: dict[str, Tenant] = {}
        self._api_keys: dict[str, ApiKey] = {}

    def apply_registry(self, registry: Registry) -> None:
        self._by_name = registry.tenants
        self._api_keys = registry.api_keys

    def authenticate(self, api_key: str) -> str:
        if not api_key:
            raise RequestError(failures.INVALID_API_KEY)
        return self._find_tenant(hash_secret(api_key), failures.INVALID_API_KEY)

    def check_forwarded_key(self, key_hash: str, tenant: str) -> None:
        """Another metro has accepted the key, so this one may be behind if it does not know it."""
        if self._find_tenant(key_hash, failures.REGISTRY_STALE) != tenant:
            raise RequestError(failures.INVALID_API_KEY)

    def _find_tenant(self, key_hash: str, unknown_key_failure: Failure) -> str:
        key = self._api_keys.get(key_hash)
        if key and key.is_revoked:
            raise RequestError(failures.INVALID_API_KEY)
        if key and self.is_verified():
            return key.tenant
        if not self._is_current():
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        raise RequestError(unknown_key_failure if self.is_verified() else failures.NOT_READY)

    def get_weight(self, name: str) -> float:
        tenant = self._by_name.get(name)
        return tenant.weight if tenant else 1.0

    def get_rate_limit(self, name: str) -> float:
        """Return requests per second in this metro, or 0 for no limit."""
        tenant = self._by_name.get(name)
        return tenant.requests_per_s if tenant else 0.0
