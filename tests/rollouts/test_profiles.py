"""What a profile changes in a home's configuration, and the files that record it."""

import msgspec
import pytest

from hearthline.node.config import EngineConfig
from hearthline.node.power import compute_draw_watts
from hearthline.node.updates.state import UpdateState, apply_installation, load_state, save_state
from hearthline.release.plan import SETTING_KEYS, Installation, Profile
from tests.support.node import build_node_config

SETTINGS = {
    "arguments": [["--parallel=1"]],
    "context_tokens": [512],
    "decode_tokens_per_s": [5],
    "environment": [{"A": "1"}],
    "extra_request_fields": [{"a": 1}],
    "kv_cache_tokens": [512],
    "prefill_tokens_per_s": [5],
    "ram_cache_gib": [1],
    "slots": [2, 32],
    "stall_timeout_s": [5],
}
WATTS = [{"watts_per_slot": 42}, {"active_watts": 300}, {"active_watts": 0, "watts_per_slot": 42}]


def apply_profile(directory, profile, **keys):
    """Return the engine of the homeowner's file, and the same with `profile`."""
    engine = EngineConfig(
        kind="vllm", model="m", model_path=directory, idle_watts=65, slots=8, **keys
    )
    config = build_node_config(engines=(engine,), releases_directory=directory)
    save_state(directory, UpdateState(Installation("1-a", "p", profile)))
    return engine, apply_installation(config).engines[0]


@pytest.mark.parametrize("watts", WATTS)
@pytest.mark.parametrize("key", [*SETTING_KEYS, "idle_watts", "active_watts", "watts_per_slot"])
def test_no_setting_changes_the_draw(tmp_path, key, watts):
    for value in SETTINGS[key] if key in SETTING_KEYS else [1]:
        own, applied = apply_profile(tmp_path, Profile(settings={key: value}), **watts)
        for count in range(9):
            assert compute_draw_watts([applied], [count]) == compute_draw_watts([own], [count])


@pytest.mark.parametrize("key", ["environment", "extra_request_fields"])
def test_profile_keeps_the_entries_of_a_table_that_it_omits(tmp_path, key):
    first, second = (
        Profile(settings={key: {name: name, "c": name}}, merges_tables=True) for name in "ab"
    )
    keys = {"active_watts": 1, key: {"own": "own"}}
    _, engine = apply_profile(tmp_path, first.merge_profile(second), **keys)
    assert getattr(engine, key) == {"own": "own", "a": "a", "b": "b", "c": "b"}


def test_profile_of_release_0_9_0_still_replaces_the_earlier_profiles_table():
    contents = (b'{"settings": {"environment": {"%b": "1"}}}' % name for name in (b"A", b"B"))
    first, second = (msgspec.json.decode(content, type=Profile) for content in contents)
    assert first.merge_profile(second).settings == {"environment": {"B": "1"}}


def test_state_is_replaced_without_new_blocks(tmp_path):
    """So a full disk prevents no revert."""

    def list_blocks():
        return sorted((p.stat().st_ino, p.stat().st_size) for p in tmp_path.iterdir())

    for _ in range(2):
        save_state(tmp_path, UpdateState())
    expected_blocks = list_blocks()
    for name in ("a" * 5000, "", "b"):
        save_state(tmp_path, state := UpdateState(Installation("1-a", name)))
        assert (load_state(tmp_path), list_blocks()) == (state, expected_blocks)
