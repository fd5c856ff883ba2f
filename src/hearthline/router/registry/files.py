"""What a router's files add to the registry: the root's lists, and entries to import once."""

import logging

from msgspec.structs import asdict

from hearthline.registry.imports import FinishImport, ImportEntries, build_routings
from hearthline.registry.log import RegistryLog
from hearthline.registry.models import Model
from hearthline.registry.publisher import RouterCredentials, import_entries, publish_lists
from hearthline.registry.state import ApiKey, Tenant
from hearthline.router.config import RouterConfig

_logger = logging.getLogger(__name__)


class FilePublisher:
    def __init__(self, metro: str, log: RegistryLog, credentials: RouterCredentials) -> None:
        self.seeds = ImportEntries()
        """The entries of the router's configuration."""
        self._metro = metro
        self._log = log
        self._credentials = credentials
        self._published_lists: object = None
        self._imported_seeds: ImportEntries | None = None

    @property
    def has_imported(self) -> bool:
        """Whether the log has had the chance to take `seeds`."""
        return self._imported_seeds is self.seeds

    def has_published(self) -> bool:
        """Return whether `publish_files` has ever succeeded, so that the log is this fleet's."""
        return self._imported_seeds is not None

    async def publish_files(self) -> bool:
        """Return whether an import has ended. Raises the errors of `RegistryLog`."""
        log, credentials, seeds = self._log, self._credentials, self.seeds
        lists = credentials.list_trust_lists(), credentials.signer_list
        if lists != self._published_lists:
            await publish_lists(log, credentials)
            self._published_lists = lists
        if seeds is self._imported_seeds and not log.current.can_import(self._metro):
            return False
        if key := credentials.select_import_key(log.current, self._metro):
            await import_entries(log, key, seeds)
            await log.append_changes(credentials.key, lambda _: [FinishImport()])
        elif seeds.has_effect(log.current):
            _logger.warning("the file has entries that the registry lacks; add them by command")
        self._imported_seeds = seeds
        return True


def build_seeds(config: RouterConfig) -> ImportEntries:
    tenants = config.tenants
    return ImportEntries(
        tenants={each.name: Tenant(each.weight, each.requests_per_s or 0.0) for each in tenants},
        api_keys={key_hash: ApiKey(each.name) for each in tenants for key_hash in each.key_hashes},
        models={name: Model(**asdict(model)) for name, model in config.models.items()},
        routings=build_routings(config.forwarding_weights),
    )
