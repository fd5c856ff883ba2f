"""Real routers of earlier releases, beside a journal that this release has migrated."""

import contextlib

import pytest
import tomli_w

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.testbed.cluster.ports import PortReservations
from tests.support.commands import HEARTHLINE
from tests.support.operations import call_url, run_program
from tests.support.releases import MIGRATED_RELEASES, extract_release
from tests.support.waiting import wait_until

API_KEY = "test-only-key"


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
def test_old_router_exits_whether_it_was_running_or_starts_later(tmp_path, release):
    authority = Authority.create(tmp_path)
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))

        def start_router(program, name):
            authority.issue_credentials(tmp_path / name, Identity(Role.ROUTER, name, "local"))
            config = {
                f"{port}_address": f"127.0.0.1:{ports.reserve_free_port()}"
                for port in ("api", "admin", "link")
            }
            config |= {"router_id": name, "metro": "local", "credentials_directory": name}
            config["journal"] = {"sqlite_path": "journal.sqlite"}
            config["tenants"] = [{"name": "acme", "key_hashes": [hash_secret(API_KEY)]}]
            (path := tmp_path / f"{name}.toml").write_text(tomli_w.dumps(config))
            command = [*program, "router", "--config", path]
            process = stack.enter_context(run_program(command, path.with_suffix(".log")))
            return process, f"http://{config['api_address']}/v1/models"

        def accepts_key(url):
            with contextlib.suppress(OSError):
                return call_url(url, API_KEY)[0] == 200

        running, old_url = start_router(extract_release(release), "running")
        wait_until(lambda: accepts_key(old_url))
        _, url = start_router(HEARTHLINE, "upgraded")
        assert running.wait(30) != 0
        wait_until(lambda: accepts_key(url))
        late, _ = start_router(extract_release(release), "late")
        assert late.wait(30) != 0
        assert accepts_key(url)
    cause = "journal value has format version" if release == "0.6.0" else "ZeroDivisionError"
    for name in ("running", "late"):
        assert cause in (tmp_path / f"{name}.log").read_text()
