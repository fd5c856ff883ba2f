"""Applies a run's settings to the registry that an earlier run has left in the state directory.

Routers import an entry of their files only if the registry has never had it.
"""

from collections.abc import Sequence

import aiohttp
import msgspec

from hearthline.config import ConfigError
from hearthline.protocol.pki.credentials import generate_admin_key, hash_secret
from hearthline.registry.changes import AddKey, OperatorChange, SetModel
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.models import Model
from hearthline.router.registry.files import build_seeds
from hearthline.testbed.cluster.configs import ConfigBuilder
from hearthline.testbed.cluster.state import StateDirectory


def check_forwarding_metros(state: StateDirectory, weights: dict[str, float]) -> None:
    """Refuse a forwarding table that would send requests to metros which this run lacks."""
    saved_metros = state.saved.forwarding_metros
    if not weights.keys() >= set(saved_metros):
        raise ConfigError(
            f"{state.path} holds a forwarding table of {', '.join(saved_metros)}: "
            "use a scenario that forwards between those metros, or another --state-dir"
        )
    state.saved.forwarding_metros = saved_metros or sorted(weights)


async def update_catalogue(configs: ConfigBuilder) -> None:
    """Change each model whose entry in the routers' files differs from that of the last run."""
    state, metros = configs.state, configs.layout.metros.values()
    routers = [(metro, router) for metro in metros for router in metro.routers]
    seeds = (build_seeds(configs.build_router_config(*each)) for each in routers)
    models = {name: model for each in seeds for name, model in each.models.items()}
    if previous := state.saved.file_models:
        expected = dict.fromkeys(previous, Model(is_removed=True)) | models
        changes = [
            SetModel(name, model, changed_fields=_list_changed_fields(previous.get(name), model))
            for name, model in expected.items()
            if previous.get(name) != model
        ]
        for metro in metros if changes else ():
            await _post_changes(metro.routers[0].admin_address, state.saved.admin_token, changes)
    state.saved.file_models = models


def _list_changed_fields(previous: Model | None, model: Model) -> tuple[str, ...] | None:
    """Return None for all. The other fields keep what `model add` has set."""
    if not previous or model.is_removed:
        return None
    names = Model.__struct_fields__
    return tuple(name for name in names if getattr(previous, name) != getattr(model, name))


async def add_admin_keys(configs: ConfigBuilder) -> None:
    """Give an admin key to each tenant that no earlier run has given one."""
    saved, changes = configs.state.saved, []
    for number in range(1 + len(saved.tenant_admin_keys), 1 + len(configs.api_keys)):
        saved.tenant_admin_keys.append(key := generate_admin_key())
        tenant, public_key = f"tenant-{number}", derive_public_key(key).hex()
        changes.append(AddKey(tenant, hash_secret(key), public_key=public_key, is_admin=True))
    for metro in configs.layout.metros.values():
        for change in changes:  # One is refused with 409 if its tenant has been deleted.
            await _post_changes(metro.routers[0].admin_address, saved.admin_token, [change], 409)


async def _post_changes(
    address: str, token: str, changes: Sequence[OperatorChange], ignored_status: int = 0
) -> None:
    headers, body = {"Authorization": f"Bearer {token}"}, msgspec.json.encode(changes)
    try:
        async with aiohttp.request(
            "POST", f"http://{address}/registry", data=body, headers=headers
        ) as response:
            if response.status != ignored_status:
                response.raise_for_status()
    except aiohttp.ClientError as error:
        raise ConfigError(f"cannot update the registry: {error}") from error
