"""Open bugs of the engine adapters. See `journal/bugs/`."""

import pytest

from tests.support.engine_calls import adapt_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K33: Ollama's cache is shared")
def test_ollama_cannot_serve_a_tenant_from_another_tenants_cache():
    """Ollama reuses the cached prompt of an equal request, which the first token's time shows."""
    first, second = (adapt_request("ollama", cache_salt=tenant)[0] for tenant in "ab")
    assert first != second
