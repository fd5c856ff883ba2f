"""Simulated references to earlier responses."""

import asyncio

from hearthline.router.api.responses.conversations import Conversation


async def count_referenced_tokens(router, record):
    """Return the length of the text that a reference to the first attempt's message gives."""
    reference = {"type": "item_reference", "id": f"msg_{record.request_id}_1_0"}
    service = router.router.service
    conversation = Conversation(None, [reference], lambda id_: service.read_output("tenant", id_))
    task = router.process.start_task(conversation.resolve_items())
    while not task.done():
        await asyncio.sleep(0.05)
    return len(task.result()[0]["content"][0]["text"].split())
