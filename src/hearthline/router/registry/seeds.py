"""The entries of a router's file, which its metro imports into the registry once."""

from msgspec.structs import asdict

from hearthline.registry.imports import ImportEntries, build_routings
from hearthline.registry.models import Model
from hearthline.registry.state import ApiKey, Tenant
from hearthline.router.config import RouterConfig


def build_seeds(config: RouterConfig) -> ImportEntries:
    tenants = config.tenants
    return ImportEntries(
        tenants={each.name: Tenant(each.weight, each.requests_per_s or 0.0) for each in tenants},
        api_keys={key_hash: ApiKey(each.name) for each in tenants for key_hash in each.key_hashes},
        models={name: Model(**asdict(model)) for name, model in config.models.items()},
        routings=build_routings(config.forwarding_weights),
    )
