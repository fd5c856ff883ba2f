"""`usage totals`, against `usage report` of the same records."""

import datetime

from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster, invoke_command
from tests.support.sdk import build_chat_request
from tests.support.waiting import wait_until

GROUPS = [each for name in ("tenant", "home", "model", "key", "metro") for each in ("--by", name)]


def test_totals_equal_the_report_of_the_exported_file(tmp_path):
    path = tmp_path / "usage.jsonl"
    with start_cluster(tmp_path / "state", scenario=TWO_METROS, router_count=1) as cluster:
        for index in range(6):
            with cluster.create_client(index % 2, tenant_index=index // 4) as client:
                client.chat.completions.create(**build_chat_request(index + 1))

        def count_exported_records():
            administer_cluster(cluster, "usage", "export", path)
            return len(path.read_text().splitlines())

        wait_until(lambda: count_exported_records() == 6)
        later_day = (datetime.datetime.now(datetime.UTC) + datetime.timedelta(2)).date().isoformat()
        for options in [("--csv",), ("--to", later_day), ("--from", later_day)]:
            totals = administer_cluster(cluster, "usage", "totals", *GROUPS, *options).stdout
            assert totals == invoke_command("usage", "report", path, *GROUPS, *options).stdout
            assert ("tenant-2" in totals) == ("--from" not in options)
        options = "--from", "2027-01-01T00:00+05:30"
        refusal = administer_cluster(cluster, "usage", "totals", *options, exit_code=2).stderr
        assert "--from must be a whole hour" in refusal
