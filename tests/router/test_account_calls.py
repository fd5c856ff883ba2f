"""What a call with an admin key costs its tenant."""

from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.router.api.calls import CALL_COST_S
from hearthline.router.api.organization.calls import AccountCall


async def test_change_without_an_effect_is_charged_for_its_call_to_each_metro():
    router, request = Mock(), Mock()
    router.config.metros, router.intake.account_writer = [Mock()] * 59, AsyncMock()
    request.call.head.headers = {b"authorization": b"Bearer key"}
    await AccountCall(router, request).apply_changes()
    charges = request.call.account.queries.charge_time.call_args_list
    assert sum(each.args[0] for each in charges) == pytest.approx(60 * CALL_COST_S)
