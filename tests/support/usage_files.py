"""Usage exports of a running cluster."""

from tests.support.operations import administer_cluster
from tests.support.sdk import build_response_request
from tests.support.waiting import wait_until


def export_usage(cluster, output_path, exit_code=0):
    administer_cluster(cluster, "usage", "export", output_path, exit_code=exit_code)
    return output_path.read_text()


def create_exported_response(cluster, output_path):
    """Return the ID of a new response, once `output_path` has its usage record."""
    with cluster.create_client().with_options(max_retries=8) as client:
        response_id = client.responses.create(**build_response_request()).id
    wait_until(lambda: response_id.partition("_")[2] in export_usage(cluster, output_path))
    return response_id
