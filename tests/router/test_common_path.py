"""A budget for the code that every stream runs. Each distinct function costs cache misses."""

import contextlib
import http.client
import json
import pstats
import signal
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.support import profiled_router
from tests.support.api import MESSAGES
from tests.support.cluster import start_cluster
from tests.support.operations import run_program
from tests.support.waiting import wait_until

TARGET_FUNCTION_COUNT = 340
"""Python functions, including those of libraries."""
MAX_FUNCTION_COUNT = 450
"""A bound on further growth, while the target is missed."""
TIMING_DEPENDENT_PREFIXES = (
    "etcd/",
    "witness/",
    "journal/commit_queue.",
    "journal/deliveries.",
    "journal/outcomes.",
)
"""Whether these run once for each stream depends on the batches and on the last receipt."""
MAX_STABLE_FUNCTION_COUNT = 380
"""A closer bound, without those modules."""
REQUEST_COUNT = 200
PROFILE_COUNT = 3
"""The shortest list counts, because a slow run only adds the functions of timers and batches."""


def run_streams(description, count):
    """Return how many streams completed, on one connection."""
    url, api_key = description.routers[0].url, description.api_keys[0]
    body = json.dumps(
        {"model": description.model, "messages": MESSAGES, "max_tokens": 3, "stream": True}
    )
    completed_count = 0
    connection = http.client.HTTPConnection(url.removeprefix("http://"))
    with contextlib.closing(connection), contextlib.suppress(ConnectionError):
        for _ in range(count):
            connection.request(
                "POST", "/v1/chat/completions", body, {"Authorization": f"Bearer {api_key}"}
            )
            completed_count += b"[DONE]" in connection.getresponse().read()
    return completed_count


def profile_streams(router, description, profile_path):
    profile_path.unlink(missing_ok=True)
    router.send_signal(signal.SIGUSR1)
    with ThreadPoolExecutor(5) as threads:
        served_count = sum(threads.map(run_streams, [description] * 5, [REQUEST_COUNT // 5] * 5))
    router.send_signal(signal.SIGUSR2)
    wait_until(profile_path.exists)
    assert served_count > REQUEST_COUNT / 2
    return [
        f"{Path(path).parent.name}/{Path(path).stem}.{name}"
        for (path, line, name), (_, call_count, *_) in pstats.Stats(str(profile_path)).stats.items()
        if line and call_count >= served_count
    ]


@pytest.fixture(scope="module")
def functions(tmp_path_factory):
    """The names of the functions that a router calls at least once for each stream."""
    tmp_path = tmp_path_factory.mktemp("common-path")
    profile_path = tmp_path / "router.profile"
    with start_cluster(tmp_path, "etcd", node_count=3, router_count=1) as cluster:
        router_id = cluster.description.routers[0].id
        cluster.kill_member("router", router_id)
        arguments = profile_path, "router", "--config", tmp_path / router_id / "router.toml"
        command = sys.executable, "-P", profiled_router.__file__, *arguments
        with run_program(command, tmp_path / "log") as router:
            wait_until(lambda: run_streams(cluster.description, 1))
            samples = [
                profile_streams(router, cluster.description, profile_path)
                for _ in range(PROFILE_COUNT)
            ]
            router.kill()
    return sorted(min(samples, key=len))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K290: a speed goal; it is over 400")
def test_stream_meets_the_target_function_count(functions):
    assert len(functions) <= TARGET_FUNCTION_COUNT


def test_stream_stays_within_the_function_budget_and_spawns_no_task(functions):
    assert "requests/state.handle_event" in functions
    assert "hearthline/runtime.spawn_task" not in functions
    assert len(functions) <= MAX_FUNCTION_COUNT, " ".join(functions)
    stable_names = [name for name in functions if not name.startswith(TIMING_DEPENDENT_PREFIXES)]
    assert len(stable_names) <= MAX_STABLE_FUNCTION_COUNT, " ".join(stable_names)
