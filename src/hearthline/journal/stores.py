"""Selection of the store that a router's configuration names."""

import asyncio

from hearthline.journal.config import JournalConfig
from hearthline.protocol.pki.trust_cache import attach_revocation_cache
from hearthline.store.etcd.security import (
    create_client_context,
    create_grpc_context,
    list_authority_fingerprints,
)
from hearthline.store.etcd.store import EtcdStore
from hearthline.store.etcd.trust import load_trust_store
from hearthline.store.interface import Store
from hearthline.store.sqlite.store import SqliteStore
from hearthline.store.witness.client import Witness
from hearthline.store.witness.metrics import WitnessCollector


async def open_store(config: JournalConfig, router_id: str = "") -> Store:
    """Open the store. This does not wait for etcd, which may have no majority yet.

    Without `router_id`, which names its file, the client is a witness only while it runs.
    """
    if config.sqlite_path:
        return await SqliteStore.open(config.sqlite_path, config.quota_bytes)
    ssl_context = create_client_context(config.credentials_directory)
    directory = config.state_directory
    state_path = directory / f"witness-{router_id}.db" if directory and router_id else None
    journal_ids = (*config.etcd_endpoints, *list_authority_fingerprints(ssl_context))
    trust = load_trust_store(config.credentials_directory)
    witness = await asyncio.to_thread(
        Witness, state_path, journal_ids, trust, bool(router_id), ssl_context
    )
    if trust and directory and router_id:
        attach_revocation_cache(trust, directory / f"revoked-journal-{router_id}.json")
    grpc_context = create_grpc_context(config.credentials_directory)
    return EtcdStore(config.etcd_endpoints, grpc_context, config.quota_bytes, witness)


def get_witness(store: Store) -> Witness:
    """Return what is known of the store's replicas. SQLite has none."""
    return store.witness if isinstance(store, EtcdStore) else Witness()


def create_replica_collector(store: Store) -> WitnessCollector:
    return WitnessCollector(get_witness(store))
