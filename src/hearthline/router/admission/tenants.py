"""The tenants that a router serves."""

from hearthline.journal.registry import ApiKey, Registry, Tenant
from hearthline.protocol.credentials import hash_secret
from hearthline.protocol.errors import RequestError
from hearthline.router import failures


class Tenants:
    def __init__(self) -> None:
        self.is_loaded = False
        """Until the registry has been read, any key might be a revoked one."""
        self._by_name: dict[str, Tenant] = {}
        self._api_keys: dict[str, ApiKey] = {}

    def apply_registry(self, registry: Registry) -> None:
        self.is_loaded = True
        self._by_name = registry.tenants
        self._api_keys = registry.api_keys

    def authenticate(self, api_key: str) -> str:
        return self.authenticate_hash(hash_secret(api_key))

    def authenticate_hash(self, key_hash: str) -> str:
        if (key := self._api_keys.get(key_hash)) and not key.is_revoked:
            return key.tenant
        if not self.is_loaded:
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        raise RequestError(failures.INVALID_API_KEY)

    def get_weight(self, name: str) -> float:
        tenant = self._by_name.get(name)
        return tenant.weight if tenant else 1.0

    def get_rate_limit(self, name: str) -> float:
        """Return requests per second in this metro, or 0 for no limit."""
        tenant = self._by_name.get(name)
        return tenant.requests_per_s if tenant else 0.0
