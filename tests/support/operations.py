"""The operator's commands and the admin port, as tests use them."""

import contextlib
import json
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from click.testing import CliRunner, Result
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from hearthline.cli import main
from hearthline.testbed.cluster.description import RouterDescription
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from hearthline.testbed.scenario import Metro
from tests.support.cluster import RunningCluster

TWO_METROS = replace(
    DEFAULT_SCENARIO, metros=(Metro(name="east", nodes=1), Metro(name="west", nodes=1))
)


def invoke_command(*arguments: object, exit_code: int = 0, stdin: str | None = None) -> Result:
    """Run `hearthline` in this process, which saves its start-up time."""
    result = CliRunner().invoke(main, list(map(str, arguments)), stdin, catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result


def administer_cluster(cluster: RunningCluster, *arguments: object, exit_code: int = 0) -> Result:
    return invoke_command(*arguments, "--state-dir", cluster.state_directory, exit_code=exit_code)


def call_url(url: str, token: str = "", body: object = None, **headers: str) -> tuple[int, str]:
    """Return the status and the text of the answer. A `body` makes the call a POST."""
    headers |= {"Authorization": f"Bearer {token}"} if token else {}
    data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, data, headers), timeout=10)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def fetch_overview(cluster: RunningCluster, router: RouterDescription) -> dict[str, Any]:
    return json.loads(call_url(f"{router.admin_url}/overview", cluster.description.admin_token)[1])


def list_home_states(cluster: RunningCluster, node_id: str) -> set[str | None]:
    """Return the states in which the routers see a home. None is a router that does not list it."""
    return {
        next((home["state"] for home in overview["homes"] if home["node_id"] == node_id), None)
        for overview in (fetch_overview(cluster, router) for router in cluster.description.routers)
    }


def read_metrics(router: RouterDescription) -> dict[tuple[str, ...], float]:
    """Return each sample, by its name followed by its label values."""
    families = text_string_to_metric_families(call_url(f"{router.admin_url}/metrics")[1])
    return {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}


@contextlib.contextmanager
def run_program(command: Sequence[object], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    """All processes of one session share one CPU weight, so the program gets its own."""
    with log_path.open("ab") as log:
        process = subprocess.Popen(
            list(map(str, command)), stdout=log, stderr=log, start_new_session=True
        )
    try:
        yield process
    finally:
        process.terminate()
        process.wait()
