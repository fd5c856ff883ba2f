"""A cluster's object store: an SQLite file, or a fake S3 server if the layout has one."""

from functools import partial

from hearthline.objects.config import DEFAULT_SQLITE_NAME, ObjectStoreConfig
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import encode_key, generate_key
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.testbed.cluster.entry_points import run_service
from hearthline.testbed.cluster.layout import ObjectStoreLayout
from hearthline.testbed.cluster.processes import ProcessSpec
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.fake_s3 import BUCKET, FakeS3Config, serve_fake_s3
from hearthline.testbed.plan import OBJECT_STORE_ID


def prepare_client_config(
    state: StateDirectory, layout: ObjectStoreLayout | None
) -> ObjectStoreConfig:
    """Return the routers' `[object_store]`, and write the files that it names."""
    if not layout:
        return ObjectStoreConfig(state.path / DEFAULT_SQLITE_NAME)
    credentials_path, authority_path = (
        state.path / "s3-credentials",
        state.path / "s3-authority.pem",
    )
    profile = (
        f"[default]\naws_access_key_id = {_derive_key_id(state)}\naws_secret_access_key = unused\n"
    )
    write_private_file(credentials_path, profile.encode())
    write_private_file(authority_path, state.authority.certificate_pem)
    return ObjectStoreConfig(
        endpoint=f"https://{layout.address}",
        bucket=BUCKET,
        credentials_path=credentials_path,
        authority_path=authority_path,
    )


def prepare_server(state: StateDirectory, layout: ObjectStoreLayout) -> ProcessSpec:
    directory, key = state.path / OBJECT_STORE_ID, generate_key()
    directory.mkdir(mode=0o700, exist_ok=True)
    identity = Identity(Role.JOURNAL, OBJECT_STORE_ID, OBJECT_STORE_ID)
    certificate = state.authority.sign_key(key.public_key(), identity, [layout.endpoint.host])
    write_private_file(path := directory / "certificate.pem", certificate + encode_key(key))
    sqlite_path = state.get_data_directory(OBJECT_STORE_ID) / DEFAULT_SQLITE_NAME
    config = FakeS3Config(layout.address, path, _derive_key_id(state), sqlite_path)
    main, log_path = partial(run_service, serve_fake_s3, config), directory / "s3.log"
    return ProcessSpec(
        OBJECT_STORE_ID, "object_store", layout.endpoint, main, log_path, (layout.address,)
    )


def _derive_key_id(state: StateDirectory) -> str:
    """Return a secret that every machine of a run has."""
    return hash_secret(f"{OBJECT_STORE_ID} {state.saved.admin_token}")
