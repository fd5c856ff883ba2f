"""Runs each rule of deploy/alerts.yml in `promtool`, on series that must and must not fire it."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

ALERTS_PATH = Path(__file__).parents[2] / "deploy" / "alerts.yml"
SAMPLE_COUNT = 20
DAY_S = 86_400

# By alert, each series with its value when the alert fires and when no alert does. A string is a
# start and an increase per minute. A series belongs to the router `a` unless it names another.
CASES = {
    "RouterDown": {"up": (0, 1), 'ready{instance="b"}': (1, 1)},
    "NoReadyRouter": {"up": (0, 1), 'ready{instance="b"}': (0, 1)},
    "NoCapacity": {"usable_slots": (0, 4), "entry": (0, 0), 'slots{kind="allowed"}': (0, 0)},
    "NoCapacity, entry": {"usable_slots": (0, 0), "entry": (0, 1)},
    "JournalUnavailable": {"journal_available": (0, 0), 'journal_available{instance="b"}': (0, 1)},
    "JournalRegressed": {"journal_regressed": (1, 0)},
    "JournalReplicaDown": {
        "journal_replicas": (3, 3),
        "journal_voters": (2, 3),
        "journal_witness_durable": (1, 1),
    },
    "JournalDiskSlow": {"journal_slow_disks": (1, 0)},
    "JournalDataArchived": {"journal_archives": (1, 0)},
    "JournalWitnessNotDurable": {"journal_replicas": (3, 0), "journal_witness_durable": (0, 0)},
    "JournalNearQuota": {"journal_used_bytes": (75, 70), "journal_quota_bytes": (100, 100)},
    "JournalValueCorrupt": {"journal_corrupt_values": (1, 0)},
    "ClockSkew": {"wall_time_seconds": ("15+60", "5+60")},
    "JobOverdue": {"job_age_seconds": (130, 110), "job_max_age_seconds": (120, 120)},
    "ArchiveBehind": {"archive_lag_seconds": (130, 110)},
    "UsageNotExported": {"usage_unexported_age_seconds": (4000, 3000)},
    "SlowFirstTokens, all above 800 ms": {
        "first_token_seconds_count": ("0+1000", "0+1000"),
        'first_token_seconds_bucket{le="0.8"}': (0, 0),
        "late_first_tokens_total": ("0+20", "0+5"),
    },
    "CleanBudgetBurnsIn2Days": {
        'stream_results_total{result="clean"}': ("0+1000", "0+1000"),
        'stream_results_total{result="busy"}': ("0+80", "0+4"),
    },
    "CleanBudgetBurnsIn5Days": {
        'stream_results_total{result="clean"}': ("0+1000", "0+1000"),
        'stream_results_total{result="cut"}': ("0+35", "0+4"),
        'stream_results_total{result="cancelled"}': ("0+1000", "0+1000"),
    },
    "CleanBudgetBurnsIn30Days": {
        'stream_results_total{result="clean"}': ("0+1000", "0+1000"),
        'stream_results_total{result="late_home"}': ("0+6", "0+4"),
        'stream_results_total{result="tenant_limit"}': ("0+1000", "0+1000"),
        'stream_results_total{result="long_deadline"}': ("0+100", "0+100"),
    },
    "LedgerNotWritten": {"ledger_unwritten_bytes": (5000, 0)},
    "FleetBusy": {
        "accepted_total": ("0+1000", "0+1000"),
        "capacity_refusals_total": ("0+20", "0+5"),
        'refusals_total{code="invalid_api_key"}': ("0+1000", "0+1000"),
    },
    "KeysUndecided": {
        'key_elections_total{result="won"}': ("0+1000", "0+1000"),
        'key_elections_total{result="undecided"}': ("0+20", "0+5"),
    },
    "AcceptedRequestsFail": {'outcomes_total{status="no_capacity"}': ("0+1", 5)},
    "HomesUnreachable": {
        'homes{state="gone"}': (20, 10),
        'homes{state="idle"}': (80, 90),
        'homes{state="pending"}': (500, 500),
    },
    "HomeQuarantined": {"quarantined_homes": (1, 0)},
    "AuditsImpaired": {"impaired_audits": (1, 0)},
    "RouterCpuHigh": {"process_cpu_seconds_total": ("0+50", "0+30")},
    "HomeCertificatesExpiring": {"homes_with_expiring_certificate": (1, 0)},
    "CredentialExpiring": {"credential_expiry_timestamp_seconds": (29 * DAY_S, 31 * DAY_S)},
}


def build_series(selector, value):
    name, _, label = selector.rstrip("}").partition("{")
    labels = ['job="hearthline"', 'metro="east"', label, 'instance="a"' * ("instance" not in label)]
    prefix = "" if name == "up" else "hearthline_"
    return {
        "series": f"{prefix}{name}{{{','.join(filter(None, labels))}}}",
        "values": f"{value if isinstance(value, str) else f'{value}+0'}x{SAMPLE_COUNT}",
    }


def build_test(case, should_fire):
    matcher = f',alertname="{case.partition(",")[0]}"' if should_fire else ""
    query = {
        "expr": f'group(ALERTS{{alertstate="firing"{matcher}}})',
        "eval_time": f"{SAMPLE_COUNT}m",
        "exp_samples": [{"labels": "{}", "value": 1}] if should_fire else [],
    }
    return {
        "name": f"{case}, should_fire={should_fire}",
        "interval": "1m",
        "input_series": [
            build_series(selector, firing_value if should_fire else healthy_value)
            for selector, (firing_value, healthy_value) in CASES[case].items()
        ],
        "promql_expr_test": [query],
    }


def test_each_alert_has_a_case():
    alerts = re.findall(r"- alert: (\w+)", ALERTS_PATH.read_text())
    assert set(alerts) == {case.partition(",")[0] for case in CASES}


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
@pytest.mark.parametrize("should_fire", [True, False])
def test_alerts_fire_only_for_their_cause(tmp_path, should_fire):
    tests = [build_test(case, should_fire) for case in CASES]
    path = tmp_path / "tests.yml"
    path.write_text(json.dumps({"rule_files": [str(ALERTS_PATH)], "tests": tests}))
    subprocess.run(["promtool", "test", "rules", path], check=True)
