"""The location of the Node SDK."""

from pathlib import Path

import pytest

SDK_DIRECTORY = Path(__file__).parents[1] / "e2e" / "node_sdk"
pytestmark = requires_node_sdk = pytest.mark.skipif(
    not (SDK_DIRECTORY / "node_modules").exists(), reason=f"run `npm install` in {SDK_DIRECTORY}"
)
