"""The policy of one metro's credential, as a real S3 server enforces it."""

import pytest
from msgspec.structs import replace

from hearthline.objects.atomicity import check_atomicity
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.policy import format_policy
from hearthline.objects.s3 import S3ObjectStore
from tests.support.s3 import BUCKET, run_s3_server


async def test_credential_opens_only_its_metro_and_deletes_nothing_shared(configs):
    admin, east = map(S3ObjectStore, configs)
    await check_atomicity(east, "check")
    for path in ("log/east/1", "usage/east", "claims/archive/east/1/2", "erased/east/id"):
        assert await east.create_object(path, b"text")
        assert await east.get_range(path, 0, 2) == b"te"
        await east.delete_object(path)
        assert await east.get_object(path) is None
    for path in ("outcomes/west/1", "usage/west", "outcomes/east-2/1", "erased/west/id"):
        assert await admin.create_object(path, b"text")
        for call in (
            east.get_object,
            east.delete_object,
            lambda p: east.create_object(p + "0", b"x"),
        ):
            with pytest.raises(ObjectStoreUnavailableError, match="403"):
                await call(path)
    for path in ("identity", "registry/entries/1", "claims/homes"):
        assert await east.create_object(path, b"text")
        with pytest.raises(ObjectStoreUnavailableError, match="403"):
            await east.delete_object(path)
    assert len(await east.list_objects("registry/entries")) == 1


def test_policy_of_a_renamed_metro_fits_a_managed_policy():
    policy = format_policy("b" * 20, "fleet", ["bay-area", "san-francisco"])
    assert len(b"".join(policy.split())) <= 6144


@pytest.fixture
def configs(tmp_path):
    """Yield the configurations of an administrator and of the metro `east`."""
    with run_s3_server(tmp_path, {"east": format_policy(BUCKET, "fleet/", ["east"])}) as config:
        config = replace(config, prefix="fleet/")
        yield config, replace(config, credentials_path=tmp_path / "s3-credentials-east")
