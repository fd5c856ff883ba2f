"""An empty secret opens nothing, even where an earlier release has stored its hash."""

from unittest import mock

import pytest
from aiohttp import web
from aiohttp.test_utils import make_mocked_request

from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.state import ApiKey, Registry
from hearthline.router.admin.access import create_access_middleware
from hearthline.router.admission.tenants import Tenants


async def test_admin_port_refuses_an_empty_token():
    config = mock.Mock(
        admin_address="0.0.0.0:1", admin_tokens=(), admin_token_hashes=(hash_secret(""),)
    )
    request = make_mocked_request("GET", "/registry", {"Authorization": "Bearer"})
    with pytest.raises(web.HTTPUnauthorized):
        await create_access_middleware(lambda: config, ())(request, mock.AsyncMock())


def test_api_refuses_an_empty_key():
    (registry := Registry()).add_key(hash_secret(""), ApiKey("acme"))
    tenants = Tenants("metro", mock.Mock(current=registry), lambda: True, float)
    with pytest.raises(RequestError) as refusal:
        tenants.authenticate("")
    assert refusal.value.failure.status == 401
