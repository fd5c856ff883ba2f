"""The sweep's operations on files and batches."""

import asyncio
import json
from unittest import mock

from msgspec.structs import replace

from hearthline.router.batches.records import COMPLETION_WINDOW_S, PART_BYTES
from hearthline.router.batches.store import BatchStore
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator import cluster as cluster_module
from tests.support.batches import CHAT_PATH, FINAL_STATUSES, build_line, encode_lines
from tests.support.simulator import METRO
from tests.support.sweep.faults import Fault
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet
from tests.support.sweep.money import check_bills
from tests.support.sweep.runner import MIN_LATE_DELAY_S, Operation

SECRET = "the-secret-line"
OTHER_CONTENT = b"{}\n"
ROUTER, OTHER_ROUTER = METRO_ROUTERS
_FORM_HEADERS = {"Content-Type": "multipart/form-data; boundary=boundary"}


def create_uneven_fleet(monkeypatch, router_count=2):
    """One of its four homes has a context of 32,768 tokens, and the others have 2,048."""
    build_node_config = cluster_module.build_node_config

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == next(iter(plan.homes)) else 2048
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)
    return Fleet(
        metros=(Metro("entry", nodes=0, routers=1), Metro(METRO, nodes=4, routers=router_count))
    )


def add_absent_model(fleet):
    for simulated in fleet.cluster.routers.values():
        catalogue = simulated.router.catalogue
        entry = next(iter(catalogue.entries.values()))
        catalogue.set_entries(catalogue.entries | {"absent": entry})


def build_input(line_count=3, **fields):
    """A `custom_id` is in the input and in the results."""
    lines = (build_line(index, max_tokens=4, **fields) for index in range(line_count))
    return encode_lines(line | {"custom_id": f"{SECRET}-{i}"} for i, line in enumerate(lines))


async def upload_file(call, content, router_id=ROUTER, retention_s=None, **options):
    """`call` is one of `Fleet`'s methods."""
    head = b'--boundary\r\nContent-Disposition: form-data; name="%b"%b\r\n\r\n'
    form = head % (b"purpose", b"") + b"batch\r\n" + head % (b"file", b'; filename="a.jsonl"')
    if retention_s:
        form = head % (b"expires_after[seconds]", b"") + b"%d\r\n" % retention_s + form
    body = form + content + b"\r\n--boundary--\r\n"
    return await call(router_id, "POST", "files", body, headers=_FORM_HEADERS, **options)


def build_creation(file_id):
    return {"input_file_id": file_id, "endpoint": CHAT_PATH, "completion_window": "24h"}


async def create_batch(fleet, content, **options):
    file_id = (await upload_file(fleet.call_until_success, content, **options))["id"]
    creation = build_creation(file_id)
    return await fleet.call_until_success(ROUTER, "POST", "batches", creation, **options)


async def wait_for_end(fleet, batch_id, timeout_s=90, **options):
    for _ in range(timeout_s):
        reply = await fleet.call(OTHER_ROUTER, "GET", f"batches/{batch_id}", **options)
        if reply.status == 200 and reply.body["status"] in FINAL_STATUSES:
            return reply.body
        await asyncio.sleep(1)
    raise AssertionError(f"after {timeout_s} s the batch is {reply.content}")


def skip_archive_time(duration_s):
    """Return a patch of the clock that decides the expiry of files and batches."""
    read_time_s = BatchStore.read_time_s

    async def read_later_time_s(store):
        return await read_time_s(store) + duration_s

    return mock.patch.object(BatchStore, "read_time_s", read_later_time_s)


class FileOperation(Operation):
    call_pattern = r"objects (write|delete) batches"
    settle_s = 1.0
    late_delay_s = 70.0

    @property
    def has_lost_object(self):
        return self.fault and self.fault.destroys_object

    async def prepare(self):
        upload = upload_file(self.fleet.call_until_success, OTHER_CONTENT, tenant="other")
        self.other_path = f"files/{(await upload)['id']}/content"

    async def list_ids(self, path):
        page = await self.fleet.call_until_success(OTHER_ROUTER, "GET", path)
        return [each["id"] for each in page["data"]]

    async def download(self, file_id):
        return await self.fleet.call(OTHER_ROUTER, "GET", f"files/{file_id}/content")

    async def check_result(self):
        """Each listed file has its content."""
        for file_id in await self.list_ids("files"):
            reply = await self.download(file_id)
            assert reply.content == build_input(), f"a listed file gives {reply.status}"

    async def delete_data(self):
        for file_id in await self.list_ids("files"):
            reply = await self.fleet.call_like_sdk(OTHER_ROUTER, "DELETE", f"files/{file_id}")
            assert reply.status in (200, 404), f"a file's delete gives {reply.status}"
        await self.check_late_write()

    async def check_late_write(self):
        assert await self.list_ids("files") == [], "a file has returned"
        # The cleaner checks erased data again at intervals that grow fourfold.
        await self.fleet.wait_for_erasure(SECRET, 180 + 3 * MIN_LATE_DELAY_S)
        reply = await self.fleet.call_like_sdk(ROUTER, "GET", self.other_path, tenant="other")
        is_intact = reply.content == OTHER_CONTENT or "/other/" in self.destroyed_path
        assert is_intact, "another tenant's file has changed"


class UploadFile(FileOperation):
    async def run(self):
        self.reply = await upload_file(self.fleet.call_like_sdk, build_input())

    async def check_result(self):
        assert self.reply.status != 200 or self.reply.body["id"] in await self.list_ids("files")
        await asyncio.sleep(20)  # An upload that has failed may be listed until it is discarded.
        await super().check_result()

    async def check_late_write(self):
        # The parts of a dead router's upload are erased only after an hour.
        if not (self.fault and self.fault.name.startswith("EXIT")):
            await super().check_late_write()


class DeleteFile(FileOperation):
    async def prepare(self):
        await super().prepare()
        self.file_id = (await upload_file(self.fleet.call_until_success, build_input()))["id"]

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(ROUTER, "DELETE", f"files/{self.file_id}")

    async def check_result(self):
        """A hidden file is erased without any further call."""
        if self.reply.status == 200 or not await self.list_ids("files"):
            await self.check_late_write()
        await super().check_result()


class RunBatch(FileOperation):
    """A keyed creation, and the batch's run. The concurrent call deletes the input file."""

    call_pattern = r"objects (get|write|delete) batches|router run_batch_line"
    has_concurrent_call = True
    settle_s = 6.0
    late_delay_s = 20.0
    max_calls_per_label = 12
    is_input_deleted = False
    statuses = ("completed",)

    async def prepare(self):
        await super().prepare()
        self.file_id = (await upload_file(self.fleet.call_until_success, build_input()))["id"]

    async def run(self):
        creation = build_creation(self.file_id)
        self.reply = await self.fleet.call_like_sdk(ROUTER, "POST", "batches", creation, key="key")

    async def run_concurrently(self):
        self.is_input_deleted = True
        await self.fleet.call_until_success(OTHER_ROUTER, "DELETE", f"files/{self.file_id}")

    async def check_result(self):
        self.batch_ids = await self.list_ids("batches")
        if self.has_lost_object:  # The batch must end, and release its files.
            await asyncio.sleep(20)
            return
        if self.reply.status == 200:
            assert self.batch_ids == [self.reply.body["id"]]
        assert len(self.batch_ids) <= 1, "the key has created two batches"
        for batch_id in self.batch_ids:
            batch = await wait_for_end(self.fleet, batch_id)
            if self.is_input_deleted and batch["status"] == "failed":
                assert batch["request_counts"]["total"] == 0, "a batch has lost its input"
                continue
            await self.check_lines(batch)

    async def read_rows(self, file_id):
        content = (await self.download(file_id)).content if file_id else b""
        return list(map(json.loads, content.splitlines()))

    async def check_lines(self, batch):
        """Each line has one result, and exactly the output file is billed and paid."""
        outputs, errors = [await self.read_rows(batch[f"{e}_file_id"]) for e in ("output", "error")]
        assert batch["status"] in self.statuses, f"the batch is {batch['status']}"
        assert not errors or batch["status"] != "completed", errors
        custom_ids = sorted(row["custom_id"] for row in outputs + errors)
        assert custom_ids == [f"{SECRET}-{index}" for index in range(3)], custom_ids
        responses = (row["response"] for row in outputs)
        counts = {e["request_id"]: e["body"]["usage"]["completion_tokens"] for e in responses}
        await check_bills(self.fleet, counts)

    async def check_late_write(self):
        # A late queue entry starts the batch, which then finds its input deleted.
        if self.fault and self.fault.name != "MISSING_OBJECT":
            await super().check_late_write()


class RunRemoteBatch(RunBatch):
    """The entry stores and feeds the batch. The concurrent call repeats its creation."""

    call_pattern = r"objects write batches/.*queue|router (batches|submit|query)"
    stride_factor = 2

    async def prepare(self):
        await FileOperation.prepare(self)
        call = self.fleet.call_until_success
        self.file_id = (await upload_file(call, build_input(), ENTRY_ROUTER))["id"]

    async def run_concurrently(self):
        creation = build_creation(self.file_id)
        await self.fleet.call(OTHER_ROUTER, "POST", "batches", creation, key="key")


class CancelBatch(RunBatch):
    """One line has finished, and two are running."""

    stride_factor = 2
    max_calls_per_label = 8

    async def prepare(self):
        await FileOperation.prepare(self)
        lines = (build_line(index, count) for index, count in enumerate((4, 600, 600)))
        content = encode_lines(e | {"custom_id": f"{SECRET}-{i}"} for i, e in enumerate(lines))
        batch = await create_batch(self.fleet, content)
        self.file_id, self.path = batch["input_file_id"], f"batches/{batch['id']}"
        await asyncio.sleep(3)

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(ROUTER, "POST", f"{self.path}/cancel")
        self.statuses = ("cancelled",) if self.reply.status == 200 else ("cancelled", "completed")


class ExpireBatch(CancelBatch):
    statuses = ("expired", "completed")

    async def run(self):
        self.reply = await self.fleet.call(OTHER_ROUTER, "GET", self.path)
        self.patches.enter_context(skip_archive_time(COMPLETION_WINDOW_S))


class DownloadFile(FileOperation):
    """A file of three parts is read through another metro, while another call deletes it."""

    call_pattern = r"objects get batches|router batches"
    has_concurrent_call = True
    max_calls_per_label = 6
    stride_factor = 2
    content = SECRET.encode() + bytes(2 * PART_BYTES)

    async def prepare(self):
        await super().prepare()
        file = await upload_file(self.fleet.call_until_success, self.content)
        self.path = f"files/{file['id']}"

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(ENTRY_ROUTER, "GET", f"{self.path}/content")

    async def run_concurrently(self):
        await self.fleet.call_until_success(OTHER_ROUTER, "DELETE", self.path)

    async def check_result(self):
        assert self.reply.status != 200 or self.reply.content == self.content, "it is not whole"

    async def check_late_write(self):
        # Without its record, a file cannot be deleted, and its data stays until its expiry.
        if not (self.fault is Fault.MISSING_OBJECT and "/files/" in self.destroyed_path):
            await super().check_late_write()


class ExpireFile(DeleteFile):
    settle_s = 12.0
    stride_factor = 2

    async def prepare(self):
        await FileOperation.prepare(self)
        await upload_file(self.fleet.call_until_success, build_input(), retention_s=3600)

    async def run(self):
        self.patches.enter_context(skip_archive_time(3600))

    async def check_result(self):
        await self.check_late_write()
