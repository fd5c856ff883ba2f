"""The official Node SDK and its stream helpers. `scripts/test` installs it in node_sdk/."""

import json
import subprocess

from tests.support.node_sdk import SDK_DIRECTORY
from tests.support.sdk import MOVING_TOKEN_COUNT, assert_single_run


def run_scenario(cluster, name):
    command = ["node", SDK_DIRECTORY / "client.mjs", name, cluster.state_directory]
    return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def test_chat_completions(sqlite_cluster):
    observed = run_scenario(sqlite_cluster, "chat")
    assert_single_run(observed["streamed"], 20)
    assert_single_run(observed["created"], 20)
    assert observed["fetched"] == observed["streamed"]
    assert observed["hasIdHeader"]
    assert observed["deleted"]["code"] == "request_deleted"


def test_responses(sqlite_cluster):
    observed = run_scenario(sqlite_cluster, "responses")
    assert_single_run(observed["streamed"], 20)
    assert observed["fetched"] == observed["replayed"] == observed["streamed"]
    assert observed["cancelledStatus"] == "cancelled"
    assert observed["cancelledStream"]["code"] == "request_cancelled"


def test_helpers_raise_after_a_reclaim_and_do_not_splice(sqlite_cluster):
    observed = run_scenario(sqlite_cluster, "reclaim")
    for name in ("chatError", "responseError", "resumeError"):
        assert observed[name]["code"] == "attempt_abandoned"
    assert_single_run(observed["chatText"], MOVING_TOKEN_COUNT)
    assert_single_run(observed["responseText"], MOVING_TOKEN_COUNT)
