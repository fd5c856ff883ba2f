"""The sweep's operations on the archive: its archiver, its index, erasure and expiry."""

import asyncio

from hearthline.journal.archiver import INDEX_INTERVAL_S, JOURNAL_RETENTION_S
from hearthline.store import keys
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from tests.support.simulator import METRO
from tests.support.sweep.fleet import METRO_ROUTERS
from tests.support.sweep.runner import Operation

SECRET = "the-secret-text"
KEPT_TEXT = "the-kept-text"


class ArchiveOperation(Operation):
    """Two tenants' responses share a segment and a minute of the index."""

    router_id = METRO_ROUTERS[1]
    retention_s = 3600

    def __init__(self, fault):
        journal = Journal(retention_s=self.retention_s, stored_retention_s=self.retention_s)
        self.scenario_fields = (("journal", journal),)
        super().__init__(fault)

    async def create_responses(self):
        async def create_response(text, tenant):
            body = {"model": MODEL, "input": text, "max_output_tokens": 16}
            call = self.fleet.call_until_success
            created = await call(self.router_id, "POST", "responses", body, tenant=tenant, key=text)
            return f"responses/{created['id']}"

        self.path, self.kept_path = await asyncio.gather(
            create_response(SECRET, "tenant"), create_response(KEPT_TEXT, "other")
        )

    async def wait_for_removal(self):
        """Wait until only the archive can have the responses."""
        entries = self.fleet.cluster.journals[METRO].database.entries
        for _ in range(int(JOURNAL_RETENTION_S)):
            if not any(each.startswith(keys.OUTCOME) for each in entries):
                return
            await asyncio.sleep(2)
        raise AssertionError("an outcome has not left the journal")

    async def check_deleted_response(self):
        await self.fleet.wait_for_erasure(SECRET, 90)
        reply = await self.fleet.call_like_sdk(self.router_id, "GET", self.path)
        assert reply.status == 410, f"the deleted response gives {reply.status}"

    async def check_kept_response(self):
        """Only the loss of its own segment may make it unavailable, and never final."""
        path = f"{self.kept_path}/input_items"
        self.fleet.retries_calls = True
        reply = await self.fleet.call_like_sdk(self.router_id, "GET", path, tenant="other")
        may_be_lost = self.fault and self.fault.destroys_object and reply.status == 503
        assert may_be_lost or KEPT_TEXT.encode() in reply.content, f"it gives {reply.status}"


class ArchiveResponses(ArchiveOperation):
    call_pattern = r"objects (write|get) (log|outcomes|index)|journal write .*archive"

    async def run(self):
        await self.create_responses()

    async def check_result(self):
        await self.wait_for_removal()
        await self.check_kept_response()

    async def delete_data(self):
        await self.fleet.call_until_success(self.router_id, "DELETE", self.path)
        await self.check_deleted_response()

    async def check_late_write(self):
        await self.check_deleted_response()
        await self.check_kept_response()


class EraseResponse(ArchiveOperation):
    call_pattern = r"objects \w+ eras|objects (write|get) (outcomes|index)|journal write .*erasure"
    settle_s = 10.0

    async def prepare(self):
        await self.create_responses()
        await asyncio.sleep(INDEX_INTERVAL_S + 5)

    async def run(self):
        await self.fleet.call_like_sdk(self.router_id, "DELETE", self.path)

    async def check_result(self):
        """A delete without a reply has either no effect, or all of it."""
        await self.wait_for_removal()
        if (await self.fleet.call_like_sdk(self.router_id, "GET", self.path)).status != 200:
            await self.check_deleted_response()
        await self.check_kept_response()


class ExpireResponses(ArchiveOperation):
    call_pattern = r"objects delete outcomes|journal write .*archived"
    retention_s = 8
    settle_s = 40.0

    async def run(self):
        await self.create_responses()

    async def check_result(self):
        for text in (SECRET, KEPT_TEXT):
            await self.fleet.wait_for_erasure(text, 90)
        reply = await self.fleet.call_like_sdk(self.router_id, "GET", self.path)
        assert reply.status == 410, f"the expired response gives {reply.status}"


class RepairIndex(ArchiveOperation):
    """A read finds the index damaged, and a job rebuilds it from the log."""

    call_pattern = r"objects (write|delete|get) (index|damaged)|objects get log"
    settle_s = 20.0

    async def prepare(self):
        await self.create_responses()
        await self.wait_for_removal()
        database = self.fleet.cluster.object_service.database
        for path, stored in list(database.objects.items()):
            if path.startswith("index/"):
                database.write_object(path, bytes(len(stored.data)), stored.version)

    async def run(self):
        await self.fleet.call(self.router_id, "GET", self.kept_path, tenant="other")

    async def check_result(self):
        await self.check_kept_response()

    async def delete_data(self):
        if not (self.fault and self.fault.destroys_object):
            await self.fleet.call_until_success(self.router_id, "DELETE", self.path)
            await self.check_deleted_response()

    async def check_late_write(self):
        await self.check_deleted_response()
        await self.check_kept_response()


class EraseUnstoredText(ArchiveOperation):
    """The receipt of a `store: false` response erases its text, which is never archived."""

    call_pattern = r"journal write .*(text|receipt|expir)"
    retention_s = 30

    async def run(self):
        body = {"model": MODEL, "input": SECRET, "max_output_tokens": 16, "store": False}
        await self.fleet.call_like_sdk(self.router_id, "POST", "responses", body, key="key")

    async def check_result(self):
        await self.fleet.wait_for_erasure(SECRET, 120)
