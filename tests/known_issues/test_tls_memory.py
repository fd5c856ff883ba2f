"""The open part of K74."""

from tests.support.simulation.requests import expect_failure
from tests.support.tls_memory import measure_router


@expect_failure("K74: a new connection's buffer of 256 KiB reuses the pages of a freed body")
async def test_idle_connections_between_large_bodies_fit_in_2_gib(tmp_path, monkeypatch):
    """The connections get 1 GiB, because the router may need the other without TLS."""
    monkeypatch.setattr("tests.support.tls_memory.CONNECTION_COUNT", 300)
    byte_count = await measure_router(tmp_path, has_idle_connections=True)
    assert 10_000 * byte_count < 1 << 30
