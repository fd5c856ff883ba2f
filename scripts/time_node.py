"""Measure the CPU time and memory of one home's agent and watchdog, idle and under streams.

Run from the repository's root: .venv/bin/python -m scripts.time_node
"""

import tempfile
import time
from pathlib import Path

import psutil

from tests.support.cluster import RunningCluster, start_cluster
from tests.support.sdk import build_chat_request, cancel_chat

DURATION_S = 5.0


def read_counters(cluster: RunningCluster) -> tuple[float, float, int]:
    """Return the CPU seconds of the agent and of the watchdog, and the engine's token count."""
    (node,) = cluster.description.nodes
    agent_s, watchdog_s = (
        int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
        for pid in (node.pid, node.watchdog_pid)
    )
    return agent_s, watchdog_s, cluster.read_engine_stats(node)[0]["tokens"]


def measure_streams(cluster: RunningCluster, stream_count: int) -> str:
    client = cluster.create_client()
    request = build_chat_request(10_000, stream=True)
    streams = [client.chat.completions.create(**request) for _ in range(stream_count)]
    before = read_counters(cluster)
    time.sleep(DURATION_S)
    agent_s, watchdog_s, token_count = (
        end - start for start, end in zip(before, read_counters(cluster), strict=True)
    )
    for stream in streams:
        cancel_chat(client, stream.response.headers["x-request-id"])
        stream.close()
    rss_mb = psutil.Process(cluster.description.nodes[0].pid).memory_info().rss / 1e6
    cost = f", {1e6 * agent_s / token_count:.0f} us per token" if token_count else ""
    return (
        f"{stream_count} streams, {token_count / DURATION_S:.0f} tokens/s: "
        f"agent {agent_s / DURATION_S:.2%} of a core{cost}, {rss_mb:.0f} MB; "
        f"watchdog {watchdog_s / DURATION_S:.2%}"
    )


def main() -> None:
    with (
        tempfile.TemporaryDirectory() as directory,
        start_cluster(Path(directory), node_count=1, router_count=1) as cluster,
    ):
        for stream_count in (0, 1, 3, 8):
            print(measure_streams(cluster, stream_count))
            time.sleep(0.5)


if __name__ == "__main__":
    main()
