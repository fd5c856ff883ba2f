"""A TLS connection keeps its buffers at their largest size, so the router limits their sum."""

from tests.support.tls_memory import CONNECTION_COUNT, MEMORY_LIMIT_MIB, measure_router

MAX_BYTES_PER_CONNECTION = (96 << 10) + 3 * (MEMORY_LIMIT_MIB << 20) / CONNECTION_COUNT
"""With the default 10,000 connections and 256 MiB, their total is 1.7 GiB."""


async def test_idle_tls_connections_fit_in_2_gib_after_large_bodies(tmp_path):
    assert await measure_router(tmp_path) < MAX_BYTES_PER_CONNECTION
