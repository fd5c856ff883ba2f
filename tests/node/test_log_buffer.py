"""The records that an operator can read are bounded, and quote nothing that a tenant wrote."""

import asyncio
import logging

import pytest

from hearthline.node.logs import record_logs
from hearthline.protocol.home_calls import MAX_LOG_RECORDS, MAX_LOG_TEXT_LENGTH, LogQuery

PROMPT = "a tenant's text"


@pytest.fixture(autouse=True)
def set_level(caplog):
    caplog.set_level(logging.INFO)


async def read_texts(logs):
    return [each.text for each in (await logs.read_page(LogQuery(limit=MAX_LOG_RECORDS))).records]


async def test_records_omit_what_can_quote_a_request(tmp_path):
    engine_logger = logging.getLogger("hearthline.node.engines.health")
    async with record_logs(tmp_path, "agent") as logs:
        engine_logger.warning("check failed", extra={"gpu": 1, "error": PROMPT, "body": PROMPT})
        engine_logger.warning("argument %s", PROMPT)
        try:
            raise ValueError(PROMPT)
        except ValueError:
            engine_logger.exception("output failed")
            logging.getLogger("asyncio").exception(f"callback({PROMPT})")
        text = "\n".join(await read_texts(logs))
    assert "check failed gpu=1" in text
    assert "output failed ValueError at test_log_buffer.py:" in text
    assert PROMPT not in text


async def test_records_are_bounded_and_outlast_a_crash(tmp_path):
    with pytest.raises(KeyError):
        async with record_logs(tmp_path, "agent"):
            for _ in range(MAX_LOG_RECORDS + 10):
                logging.getLogger("hearthline.node").info("paused", extra={"reason": "x" * 9999})
            raise KeyError(PROMPT)
    async with record_logs(tmp_path, "agent") as logs:
        texts = await read_texts(logs)
    assert len(texts) == MAX_LOG_RECORDS
    assert max(map(len, texts)) == MAX_LOG_TEXT_LENGTH
    assert texts[-2].startswith("agent failed KeyError at")


async def test_homes_of_one_process_have_their_own_records(tmp_path):
    async def run_home(name):
        async with record_logs(tmp_path / name, "agent") as logs:
            await asyncio.sleep(0)
            logging.getLogger("hearthline.node").info(name)
            await asyncio.sleep(0)
            return (await read_texts(logs))[1:]

    assert await asyncio.gather(run_home("a"), run_home("b")) == [["a"], ["b"]]
