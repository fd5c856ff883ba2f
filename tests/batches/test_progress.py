"""Whatever else is queued, damaged or absent, a line with idle GPUs starts and a batch ends."""

import asyncio
import gc
import json

import pytest

from hearthline.objects.interface import StoredObject
from hearthline.registry.state import CURRENT
from hearthline.router.batches import run, window
from hearthline.router.batches.quota import StorageQuota
from hearthline.router.requests.interfaces import Submission
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.batches import build_line, encode_lines
from tests.support.simulator import METRO
from tests.support.sweep.batches import (
    OTHER_ROUTER,
    ROUTER,
    SECRET,
    add_absent_model,
    build_creation,
    build_input,
    create_batch,
    create_uneven_fleet,
    upload_file,
    wait_for_end,
)
from tests.support.sweep.fleet import ENTRY_ROUTER, Fleet

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


def list_paths(fleet, directory):
    return [p for p in fleet.cluster.object_service.database.objects if f"/{directory}/" in p]


def damage_object(fleet, path, index):
    objects = fleet.cluster.object_service.database.objects
    data = bytearray(objects[path].data)
    data[index] ^= 0x40
    objects[path] = StoredObject(bytes(data), "damaged")


async def read_rows(fleet, file_id):
    reply = await fleet.call(OTHER_ROUTER, "GET", f"files/{file_id}/content")
    return list(map(json.loads, reply.content.splitlines()))


def test_lines_of_an_absent_model_delay_no_other_line_and_no_cancel(monkeypatch):
    monkeypatch.setattr(window, "MAX_HELD_BYTES", 4 << 20)
    fleet = Fleet()

    async def run_steps():
        add_absent_model(fleet)
        waiting = [await create_batch(fleet, build_input(200, model="absent")) for _ in range(12)]
        lines = [build_line(i, model="absent") for i in range(300)] + [
            build_line(300, max_tokens=4)
        ]
        mixed = await create_batch(fleet, encode_lines(lines))
        served = await create_batch(fleet, build_input(20))
        assert (await wait_for_end(fleet, served["id"], 20))["request_counts"]["completed"] == 20
        for batch in waiting[0], mixed:
            await fleet.call_until_success(ROUTER, "POST", f"batches/{batch['id']}/cancel")
            counts = (await wait_for_end(fleet, batch["id"], 10))["request_counts"]
        assert counts == {"total": 301, "completed": 1, "failed": 300}

    fleet.run(run_steps)


@pytest.mark.parametrize("router_id", [ROUTER, OTHER_ROUTER])
def test_router_without_homes_does_not_slow_a_batch(router_id):
    fleet = Fleet(metros=(Metro("entry", nodes=0, routers=1), Metro(METRO, nodes=6, routers=2)))

    async def measure_batch_s():
        started_at = fleet.cluster.scheduler.now
        batch = await wait_for_end(fleet, (await create_batch(fleet, build_input(200)))["id"], 60)
        assert batch["request_counts"]["completed"] == 200
        return fleet.cluster.scheduler.now - started_at

    async def run_steps():
        normal_s = await measure_batch_s()
        router = fleet.cluster.routers[router_id].router
        router.homes.admit_link = lambda link: link.close("this router is cut off from the homes")
        router.fleet.close_links("this router is cut off from the homes")
        await asyncio.sleep(3)
        assert await measure_batch_s() < 2 * normal_s + 3

    fleet.run(run_steps)


def test_several_feeders_queue_under_one_line_for_each_slot_in_the_journal():
    fleet = Fleet(metros=(Metro("entry", nodes=0, routers=1), Metro(METRO, nodes=12, routers=3)))

    async def run_steps():
        for _ in range(6):
            await create_batch(fleet, encode_lines(build_line(i, 300) for i in range(100)))
        routers = [each.router for each in fleet.cluster.routers.values()]
        slot_count, queued_counts = max(each.fleet.count_slots(MODEL) for each in routers), []
        for _ in range(20):
            await asyncio.sleep(0.25)
            backlogs = [each.capacity._allocations.flex_backlogs.values() for each in routers]
            queued_counts.append(sum(each.waiting_count for part in backlogs for each in part))
        assert slot_count / 2 < max(queued_counts) < slot_count + 3 * 16

    fleet.run(run_steps)


def test_concurrent_and_refused_uploads_stay_within_the_limit(monkeypatch):
    create_quota = StorageQuota.__init__
    monkeypatch.setattr(StorageQuota, "__init__", lambda *each: create_quota(*each[:3], 3 << 20))
    fleet, written_paths = Fleet(), []
    fleet.cluster.object_service.observers.append(lambda _, __, path: written_paths.append(path))

    async def run_steps():
        assert (await upload_file(fleet.call, bytes(4 << 20))).status == 429
        assert not [each for each in written_paths if "/data/" in each]
        uploads = (
            upload_file(fleet.call, bytes(2 << 20), each) for each in 2 * (ROUTER, OTHER_ROUTER)
        )
        assert sorted(each.status for each in await asyncio.gather(*uploads)) == [
            200,
            429,
            429,
            429,
        ]
        await asyncio.sleep(2)
        assert (len(list_paths(fleet, "data")), list_paths(fleet, "reserved")) == (2, [])

    fleet.run(run_steps)


def test_damaged_part_is_neither_served_nor_run():
    fleet = Fleet()

    async def run_steps():
        first = await wait_for_end(fleet, (await create_batch(fleet, build_input()))["id"])
        for path in list_paths(fleet, "data"):
            damage_object(fleet, path, 30)
        for file_id in first["input_file_id"], first["output_file_id"]:
            assert (await fleet.call(ROUTER, "GET", f"files/{file_id}/content")).status == 503
        fields = {name: first[name] for name in ("input_file_id", "endpoint", "completion_window")}
        second = await fleet.call_until_success(ROUTER, "POST", "batches", fields)
        errors = (await wait_for_end(fleet, second["id"]))["errors"]["data"]
        assert errors[0]["code"] == "input_file_damaged"

    fleet.run(run_steps)


@pytest.mark.parametrize("directory", ["data", "states", "queue", "files"])
def test_batch_with_a_damaged_object_ends_and_its_files_can_be_erased(directory):
    fleet = Fleet()

    async def run_steps():
        add_absent_model(fleet)
        batch = await create_batch(fleet, build_input(200, model="absent"))
        await asyncio.sleep(3)
        damage_object(fleet, *list_paths(fleet, directory), 0)
        if directory == "queue":
            fleet.restart_router(ROUTER)
            fleet.restart_router(OTHER_ROUTER)
            await asyncio.sleep(10)
        await fleet.call_like_sdk(ROUTER, "POST", f"batches/{batch['id']}/cancel")
        batch = await wait_for_end(fleet, batch["id"])
        rows = await read_rows(fleet, batch["error_file_id"])
        assert sorted(row["hearthline"]["line"] for row in rows) == list(range(1, 201))
        assert sum(row["custom_id"] is None for row in rows) == 128 * (directory == "data")
        for file in (await fleet.call_until_success(ROUTER, "GET", "files"))["data"]:
            await fleet.call_until_success(ROUTER, "DELETE", f"files/{file['id']}")
        await fleet.wait_for_erasure(SECRET, 30)

    fleet.run(run_steps)


def test_results_beyond_the_limit_end_the_batch_with_an_error_for_each_line(monkeypatch):
    monkeypatch.setattr(run, "MAX_RESULT_BYTES", 2000)
    fleet = Fleet()

    async def run_steps():
        batch = await wait_for_end(fleet, (await create_batch(fleet, build_input(300)))["id"])
        codes = [row["error"]["code"] for row in await read_rows(fleet, batch["error_file_id"])]
        assert codes == (300 - batch["request_counts"]["completed"]) * ["output_too_large"]

    fleet.run(run_steps)


def test_finished_batch_that_waits_for_a_receipt_keeps_no_file(monkeypatch):
    async def fail_receipt(*_):
        return False

    monkeypatch.setattr(run.LineRunner, "commit_receipt", fail_receipt)
    fleet = Fleet()

    async def run_steps():
        batch = await wait_for_end(fleet, (await create_batch(fleet, build_input()))["id"])
        for file_id in batch["input_file_id"], batch["output_file_id"]:
            await fleet.call_until_success(ROUTER, "DELETE", f"files/{file_id}")
        await fleet.wait_for_erasure(SECRET, 30)
        assert list_paths(fleet, "queue")

    fleet.run(run_steps)


def test_tenants_share_flex_work_by_gpu_time():
    fleet = Fleet()

    async def run_steps():
        batches = {}
        for tenant, token_count in ("tenant", 400), ("other", 10):
            lines = (
                build_line(index, token_count, max_tokens=token_count) for index in range(3000)
            )
            batches[tenant] = await create_batch(fleet, encode_lines(lines), tenant=tenant)
        await asyncio.sleep(60)
        token_counts = []
        for tenant, batch in batches.items():
            path = f"batches/{batch['id']}"
            current = await fleet.call_until_success(ROUTER, "GET", path, tenant=tenant)
            token_counts.append(current["usage"]["output_tokens"])
        assert token_counts[1] > token_counts[0] / 5, token_counts

    fleet.run(run_steps)


def test_waiting_follow_up_lines_hold_no_prompt():
    fleet = Fleet()

    async def run_steps():
        add_absent_model(fleet)
        body = {"model": MODEL, "input": "a", "max_output_tokens": 16}
        parent = await fleet.call_until_success(ROUTER, "POST", "responses", body)
        body |= {"model": "absent", "previous_response_id": parent["id"]}
        lines = (build_line(index) | {"url": "/v1/responses", "body": body} for index in range(16))
        file = await upload_file(fleet.call_until_success, encode_lines(lines))
        creation = build_creation(file["id"]) | {"endpoint": "/v1/responses"}
        for _ in range(10):
            await fleet.call_until_success(ROUTER, "POST", "batches", creation)
        await asyncio.sleep(20)
        gc.collect()
        submissions = (each for each in gc.get_objects() if isinstance(each, Submission))
        assert sum(each.model == "absent" for each in submissions) < 10

    fleet.run(run_steps)


def test_delete_erases_a_file_without_the_cleaner():
    fleet = Fleet()

    async def run_steps():
        file = await upload_file(fleet.call_until_success, build_input())
        await fleet.call_until_success(ROUTER, "DELETE", f"files/{file['id']}")
        assert fleet.find_text(SECRET) == []

    fleet.run(run_steps)


def test_line_that_refers_to_an_unlisted_metro_gets_its_error():
    fleet = Fleet()

    async def run_steps():
        for simulated in fleet.cluster.routers.values():
            simulated.router.registry.current.routings[CURRENT] = None
        body = {"model": MODEL, "input": "a"}
        response = await fleet.call_until_success(ROUTER, "POST", "responses", body)
        body["previous_response_id"] = response["id"].replace(METRO, "gone")
        line = {"custom_id": "a", "method": "POST", "url": "/v1/responses", "body": body}
        file = await upload_file(fleet.call_until_success, encode_lines([line]))
        creation = build_creation(file["id"]) | {"endpoint": line["url"]}
        batch = await fleet.call_until_success(ROUTER, "POST", "batches", creation)
        (row,) = await read_rows(fleet, (await wait_for_end(fleet, batch["id"]))["error_file_id"])
        assert "the metro gone" in json.dumps(row)

    fleet.run(run_steps)


@pytest.mark.parametrize("delay_s", [0, 0.2, 0.4, 5])
def test_key_creates_one_batch_in_the_fleet(delay_s):
    """K1322."""
    fleet = Fleet()

    async def create_batch(router_id, file, delay_s=0):
        await asyncio.sleep(delay_s)
        creation = build_creation(file["id"])
        return (await fleet.call(router_id, "POST", "batches", creation, key="a")).status

    async def run_steps():
        first, second = [
            (each, await upload_file(fleet.call_until_success, build_input(), each))
            for each in (ROUTER, ENTRY_ROUTER)
        ]
        statuses = await asyncio.gather(create_batch(*first), create_batch(*second, delay_s))
        assert statuses == [200, 422] if delay_s == 5 else sorted(statuses)[1] == 422
        assert [await create_batch(*first), await create_batch(*second)] == statuses

    fleet.run(run_steps)


@pytest.mark.parametrize("has_absent_homes", [False, True])
def test_flex_requests_that_wait_for_one_gpu_do_not_hold_back_a_batch(
    monkeypatch, has_absent_homes
):
    """K1968 and K1995."""
    fleet = create_uneven_fleet(monkeypatch)
    body = {"model": MODEL, "input": "word " * 2500, "background": True, "service_tier": "flex"}
    body |= {"fake_output_tokens": 3000}

    async def run_steps():
        agents = list(fleet.cluster.agents.values())[1:] if has_absent_homes else []
        for agent in agents:
            agent.kill()
        await asyncio.sleep(3 * has_absent_homes)
        for router_id in (ROUTER, OTHER_ROUTER) * 36:
            await fleet.call_until_success(
                router_id, "POST", "responses", body, headers={"hearthline-deadline-ms": 600_000}
            )
        for agent in agents:
            agent.start()
        await asyncio.sleep(7 * has_absent_homes)
        batch = await create_batch(fleet, build_input(30))
        assert (await wait_for_end(fleet, batch["id"], 10))["status"] == "completed"

    fleet.run(run_steps)
