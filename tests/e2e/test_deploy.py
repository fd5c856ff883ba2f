"""A deploy breaks no call. `scripts/deploy-benchmark` runs this with streams of several minutes."""

import shutil

import pytest

from tests.support.deploys import run_deploy


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_renewal_and_restart_behind_haproxy_cause_no_error(tmp_path):
    results = run_deploy(
        tmp_path, mode="tcp", journal="sqlite", router_count=2, restart_count=1, stream_s=11
    )
    assert set(results) == {"completed"}, results
