"""Selection of the object store that a configuration names."""

from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import ObjectStore
from hearthline.objects.s3 import S3ObjectStore
from hearthline.objects.sqlite import SqliteObjectStore


def open_object_store(config: ObjectStoreConfig) -> ObjectStore:
    """Open the store, or raise `ConfigError`. This does not contact it, because it may be down."""
    if config.sqlite_path:
        return SqliteObjectStore(config.sqlite_path)
    return S3ObjectStore(config)
