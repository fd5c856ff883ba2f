"""HAProxy in front of a metro's routers, with the configuration that a fleet file generates."""

import os
from collections.abc import Sequence
from functools import partial

from hearthline.deployment.configs import format_haproxy_config
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import encode_key, generate_key
from hearthline.testbed.cluster.entry_points import execute_program
from hearthline.testbed.cluster.layout import MetroLayout
from hearthline.testbed.cluster.ports import LOOPBACK_HOST
from hearthline.testbed.cluster.processes import ProcessSpec
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.links import Endpoint
from hearthline.testbed.peers.haproxy import find_program
from hearthline.testbed.priorities import LOAD_WORKER_PRIORITY, set_realtime_priority

_CORES_PER_THREAD = 4
"""The cores for each of HAProxy's threads.

By default it starts a thread for each core, which the whole cluster shares.
"""


def prepare_load_balancer(state: StateDirectory, metro: MetroLayout, port: int) -> ProcessSpec:
    """Write HAProxy's files, and return its process.

    It runs beside the clients. Its certificate has `ROUTER_HOSTNAME`, as a router's does.
    """
    member_id, address = f"{metro.plan.name}-haproxy", f"{LOOPBACK_HOST}:{port}"
    directory, key = state.path / member_id, generate_key()
    directory.mkdir(mode=0o700, exist_ok=True)
    identity = Identity(Role.ROUTER, member_id, metro.plan.name)
    certificate = state.authority.sign_key(key.public_key(), identity)
    write_private_file(directory / "certificate.pem", certificate + encode_key(key))
    path = directory / "haproxy.cfg"
    path.write_bytes(format_haproxy_config(address, [each.api_address for each in metro.routers]))
    thread_count = max(2, len(os.sched_getaffinity(0)) // _CORES_PER_THREAD)
    (threads_path := directory / "threads.cfg").write_text(f"global\n  nbthread {thread_count}\n")
    main = partial(_run_haproxy, [*find_program(), "-db", "-f", str(threads_path), "-f", str(path)])
    endpoint, log_path = Endpoint(LOOPBACK_HOST), path.with_suffix(".log")
    return ProcessSpec(member_id, "load_balancer", endpoint, main, log_path, (address,))


def _run_haproxy(arguments: Sequence[str]) -> None:
    """Run HAProxy at real-time priority, so that no token waits for a core behind the homes."""
    set_realtime_priority(0, LOAD_WORKER_PRIORITY)
    execute_program(arguments)
