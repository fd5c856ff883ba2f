"""`hearthline up` opens each release's state directory, and answers as that release did."""

import asyncio
import re
import shutil
import time

import openai
import pytest

from hearthline.archive.markers import has_marker
from hearthline.migrations.migration import Migration
from hearthline.migrations.router_files import upload_erasures
from hearthline.runtime import Runtime
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.commands import HEARTHLINE
from tests.support.operations import invoke_command
from tests.support.release_data import (
    collect_answers,
    list_differences,
    run_local_cluster,
    sum_usage,
    unpack_release,
)
from tests.support.release_recorder import Recorder, create_state_directory
from tests.support.releases import MIGRATED_RELEASES, extract_release, shift_clock
from tests.support.waiting import wait_until


@pytest.mark.parametrize("release", MIGRATED_RELEASES)
def test_state_directory_opens_whole(tmp_path, release):
    recorded = unpack_release(release, directory := tmp_path / "state")
    questions, started_at = recorded["questions"], time.time()
    with run_local_cluster(HEARTHLINE, directory) as cluster:
        differences = list_differences(recorded["answers"], collect_answers(cluster, questions))
        assert not differences, "\n".join(differences)
        assert sum_usage(export_all_usage(cluster), questions) == recorded["usage"]
        refusal = cluster.run_command("usage", "totals", exit_code=1)
        assert "exported before the upgrade" in refusal
        assert_usage_starts_after_the_upgrade(cluster, recorded["usage"], started_at)
    for path in directory.glob("local.sqlite*"):
        path.unlink()
    with run_local_cluster(HEARTHLINE, directory) as cluster:  # The archive has the keys too.
        repeats = collect_answers(cluster, questions)["repeats"]
    for name, (answer, other_body_answer) in recorded["answers"]["repeats"].items():
        assert repeats[name] == [
            [410, "request_deleted"] if "unstored" in name else answer,
            other_body_answer,
        ]


def test_state_directory_with_an_object_store_opens_whole(tmp_path):
    recorded = unpack_release("0.9.0", directory := tmp_path / "state")
    questions = recorded["questions"]
    program = shift_clock(HEARTHLINE, recorded["reopened_at"], tmp_path)
    with run_local_cluster(program, directory) as cluster:
        differences = list_differences(recorded["answers"], collect_answers(cluster, questions))
        assert not differences, "\n".join(differences)
        # The partial bill of a cancelled request is held for a later delivery.
        names = recorded["usage"].keys()
        wait_until(lambda: sum_usage(cluster.export_usage(), questions).keys() >= names)
        assert sum_usage(export_all_usage(cluster), questions) == recorded["usage"]


def assert_usage_starts_after_the_upgrade(cluster, bills, started_at):
    tenant = next(iter(bills.values()))["tenant"]
    admin_key = cluster.run_command("key", "create", tenant, "--admin").split()[0]
    usage = cluster.client.with_options(admin_api_key=admin_key).admin.organization.usage
    for read_page in (usage.completions, usage.costs):
        with pytest.raises(openai.BadRequestError) as refusal:
            read_page(start_time=int(started_at))
        assert (refusal.value.code, refusal.value.param) == ("usage_incomplete", "start_time")
        first_time = int(re.search(r"must be (\d+)", refusal.value.message)[1])
        assert started_at < first_time <= time.time() + 60
        assert read_page(start_time=first_time).object == "page"
        with pytest.raises(openai.BadRequestError):
            read_page(start_time=first_time - 1)


def test_erasure_logs_become_markers(tmp_path):
    requests = unpack_release("0.8.0", tmp_path)["questions"]["requests"]
    directory, objects = tmp_path / "local-routers", MemoryObjectStore()

    async def upload_logs(router_id):
        await upload_erasures(
            Migration(None, objects, Runtime(), "local", 1, router_id, directory, None)
        )
        return {name for name, each in requests.items() if await has_marker(objects, each["id"])}

    deleted_names = {name for name in requests if "deleted" in name}
    # The second router has only copies, and was dead during the last delete.
    assert asyncio.run(upload_logs("local-router-1")) == deleted_names - {"recent deleted"}
    assert asyncio.run(upload_logs("local-router-0")) == deleted_names
    assert not [*directory.glob("*erasures-*"), *directory.glob("deliveries-*")]


def test_etcd_journal_of_the_running_release_opens_whole(tmp_path):
    create_state_directory(directory := tmp_path / "state")
    options = "--journal", "etcd", "--routers", 1
    with run_local_cluster(extract_release("0.8.0"), directory, *options) as cluster:
        recorder = Recorder(cluster, "0.8.0")
        recorder.change_registry()
        recorder.hold_conversation(range(2))
        recorder.finish_requests("first")
        questions = recorder.questions
        answers = collect_answers(cluster, questions)
        wait_until(cluster.export_usage)
    with run_local_cluster(HEARTHLINE, directory, *options) as cluster:
        differences = list_differences(answers, collect_answers(cluster, questions))
        assert not differences, "\n".join(differences)
        bills = sum_usage(export_all_usage(cluster), questions)
    assert {name: bill["first_records"] for name, bill in bills.items()} == dict.fromkeys(
        questions["requests"], 1
    )
    for name, answer in answers["requests"].items():
        if isinstance(answer, dict):
            token_count = bills[name]["prompt_tokens"] + bills[name]["completion_tokens"]
            assert token_count == answer["usage"]["total_tokens"]


def export_all_usage(cluster):
    """A new stream's record follows those of all earlier deliveries."""
    last_id = cluster.stream_chat()
    wait_until(lambda: last_id in (each["request_id"] for each in cluster.export_usage()))
    return cluster.export_usage()


@pytest.mark.parametrize("release", ["0.7.0", "0.8.0"])
def test_restored_backup_repeats_nothing_that_was_exported_after_it(tmp_path, release):
    questions = unpack_release(release, directory := tmp_path / "state")["questions"]
    backup_path = shutil.copy(journal_path := directory / "local.sqlite", tmp_path / "backup")
    with run_local_cluster(extract_release(release), directory) as cluster:
        collect_answers(cluster, questions)
        old_records = export_all_usage(cluster)
    invoke_command(
        "journal", "restore", backup_path, "--sqlite-path", journal_path, "--accept-data-loss"
    )
    with run_local_cluster(HEARTHLINE, directory) as cluster:
        answers = collect_answers(cluster, questions)["requests"]
        records = export_all_usage(cluster)
    assert answers["unfinished background"] == [410, "request_lost"]
    assert answers["batched chat"]["id"] == questions["requests"]["batched chat"]["id"]
    assert sum_usage(records, questions) == sum_usage(old_records, questions)
