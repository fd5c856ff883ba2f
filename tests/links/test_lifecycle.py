"""Selection of a backend, missing rights, clean-up and the emulator's report on itself."""

import os
import select
import signal
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

from hearthline.testbed.links import LinkError, LinkProfile, MetroTopology, open_links
from hearthline.testbed.links.backends import summarize_counters
from hearthline.testbed.links.device_pair import ShaperCounters
from hearthline.testbed.links.namespaces import open_process_descriptor
from hearthline.testbed.links.netem import has_netem
from tests.support.links import count_delivered, create_socket, measure_rtt_ms, requires_links

METROS = [MetroTopology({"home": LinkProfile(rtt_ms=20)}, ["router"])]

HARNESS_PROGRAM = """
import os, sys, threading
from hearthline.testbed.links import *
from tests.support.links import measure_rtt_ms
{preparation}
try:
    with open_links("tun", [MetroTopology({{"home": LinkProfile(20)}}, ["router"])]) as links:
        print(measure_rtt_ms(links, "home", "router"), flush=True)
        sys.stdin.read()
except LinkError as error:
    sys.exit(str(error))
"""
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all,+setfcap", "--inh-caps=-all"]


def start_harness(prefix=(), preparation="") -> subprocess.Popen[str]:
    return subprocess.Popen(
        [*prefix, sys.executable, "-c", HARNESS_PROGRAM.format(preparation=preparation)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        cwd=Path(__file__).parents[2],
    )


def find_delay_lines(parent_id: int) -> list[psutil.Process]:
    return [child for child in psutil.Process(parent_id).children() if child.name() == "delay_line"]


def list_namespace_descriptors(process_id: int) -> set[str]:
    targets = set()
    for path in Path(f"/proc/{process_id}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    return {target for target in targets if target.startswith("net:")}


def test_the_none_backend_uses_loopback_and_refuses_to_shape():
    with open_links("none", METROS) as links:
        endpoint = links.get_endpoint("home")
        assert (endpoint.host, endpoint.namespace) == ("127.0.0.1", None)
        with pytest.raises(LinkError, match="--links none"):
            links.set_profile("home", LinkProfile(rtt_ms=300))
        with pytest.raises(LinkError, match="--links none"):
            links.set_partitioned("router", True)


@pytest.mark.parametrize(
    "fields", [{"rtt_ms": -1}, {"rtt_ms": float("nan")}, {"loss": 1.5}, {"uplink_mbit": 0}]
)
def test_an_impossible_profile_is_refused(fields):
    with pytest.raises(LinkError, match="expected rtt_ms"):
        LinkProfile(**fields)


@requires_links
def test_netem_is_the_default_where_the_kernel_has_it_and_an_error_elsewhere():
    with open_links(None, METROS) as links:
        assert links.backend == ("netem" if has_netem() else "tun")
    if not has_netem():
        with pytest.raises(LinkError, match="no netem"), open_links("netem", METROS):
            pass


@requires_links
def test_closing_restores_the_namespace_and_leaves_nothing():
    def get_state():
        return Path("/proc/thread-self/ns/net").readlink(), list_namespace_descriptors(os.getpid())

    initial_state = get_state()
    with open_links("tun", METROS):
        (delay_line,) = find_delay_lines(os.getpid())
        assert get_state() != initial_state
    assert get_state() == initial_state
    assert not delay_line.is_running()


@requires_links
def test_killing_the_harness_leaves_no_process_and_no_mounted_namespace():
    with start_harness() as harness:
        assert float(harness.stdout.readline()) >= 20
        (delay_line,) = find_delay_lines(harness.pid)
        exit_descriptor = open_process_descriptor(delay_line.pid)
        namespaces = list_namespace_descriptors(harness.pid)
        harness.kill()
    with os.fdopen(exit_descriptor) as exit_file:
        assert select.select([exit_file], [], [], 30)[0]
    mounts = Path("/proc/self/mountinfo").read_text()
    assert namespaces and not any(namespace in mounts for namespace in namespaces)


@requires_links
def test_a_process_without_capabilities_uses_a_user_namespace():
    with start_harness(WITHOUT_CAPABILITIES) as harness:
        assert float(harness.stdout.readline()) >= 20
        user_namespaces = [Path(f"/proc/{pid}/ns/user").readlink() for pid in (harness.pid, "self")]
    assert user_namespaces[0] != user_namespaces[1]
    assert harness.returncode == 0


@requires_links
@pytest.mark.parametrize(
    ("prefix", "preparation", "expected_message"),
    [
        # A process whose user ID has no mapping may not create a user namespace.
        (["unshare", "--user"], "", "CAP_SYS_ADMIN and CAP_NET_ADMIN"),
        (
            WITHOUT_CAPABILITIES,
            "threading.Thread(target=threading.Event().wait, daemon=True).start()",
            "unshare --map-root-user --net",
        ),
        (["unshare", "--mount"], "os.system('mount -t tmpfs tmpfs /dev/net')", "/dev/net/tun"),
        ([], "os.environ['CC'] = 'missing-compiler'", "install a C compiler"),
    ],
    ids=["no rights", "threads", "no TUN device", "no compiler"],
)
def test_a_missing_requirement_is_named(prefix, preparation, expected_message):
    with start_harness(prefix, preparation) as harness:
        output, error_output = harness.communicate()
    assert (harness.returncode, output) == (1, "")
    assert expected_message in error_output
    assert "Traceback" not in error_output


@requires_links
def test_a_stalled_delay_line_reports_its_drops_and_lateness_until_a_reset():
    with open_links("tun", METROS) as links:
        (delay_line,) = find_delay_lines(os.getpid())
        links.set_profile("home", LinkProfile(rtt_ms=400))
        with create_socket(links, "home") as sender, create_socket(links, "router") as receiver:
            # With a packet in flight the delay line runs on its tick, and so notices a stall.
            sender.sendto(b"ping", receiver.getsockname())
            time.sleep(0.05)
            delay_line.send_signal(signal.SIGSTOP)
            for _ in range(40_000):
                sender.sendto(b"ping", receiver.getsockname())
            time.sleep(0.1)
            delay_line.send_signal(signal.SIGCONT)
        links.set_profile("home", LinkProfile())
        while count_delivered(links, "home", "router", 1) == 0:
            pass
        statistics = links.get_statistics()
        links.reset_statistics()
        assert links.get_statistics().overflow_count == 0
    assert statistics.overflow_count > 20_000
    assert statistics.lateness_p50_ms >= 100
    assert "dropped" in statistics.invalid_reason and "late" in statistics.invalid_reason


@requires_links
def test_a_dead_delay_line_invalidates_the_run():
    with open_links("tun", METROS) as links:
        (delay_line,) = find_delay_lines(os.getpid())
        delay_line.kill()
        os.waitid(os.P_PID, delay_line.pid, os.WEXITED | os.WNOWAIT)
        assert "exited with status -9" in links.get_statistics().invalid_reason


def test_rare_drops_and_delays_leave_a_run_valid():
    first = ShaperCounters(59_500, 3, Counter({0.5: 50_000, 1.0: 9_500}))
    second = ShaperCounters(40_500, 4, Counter({1.0: 40_000, 80.0: 500}))
    statistics = summarize_counters(first + second, ShaperCounters())
    assert (statistics.lateness_p50_ms, statistics.lateness_p99_ms) == (0.5, 1.0)
    assert (statistics.overflow_count, statistics.invalid_reason) == (7, None)


@requires_links
def test_batched_packets_are_never_early_and_count_as_late(monkeypatch):
    monkeypatch.setattr("hearthline.testbed.links.topology._MAX_UNBATCHED_CONNECTION_COUNT", 0)
    metros = [MetroTopology({"home": LinkProfile(rtt_ms=20.2)}, ["router"])]
    with open_links("tun", metros) as links:
        assert measure_rtt_ms(links, "home", "router") >= 20.2
        assert links.get_statistics().lateness_p99_ms >= 1
