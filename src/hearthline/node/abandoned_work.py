"""The slots that cancelled calls may still use, as the agent and the watchdog both count them."""

import math

from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import EngineRecord


def stops_at_disconnect(engine: EngineConfig, record: EngineRecord) -> bool:
    """Return whether closing a connection ends the engine's stream.

    Ollama ends a stream, but not a prefill, at the close (measured in journal/bugs/K283.md).
    """
    return engine.kind == "ollama" or bool(record.is_ollama)


def count_abandoned_slots(engine: EngineConfig, record: EngineRecord, now: float) -> int:
    """Return the slots that unverified calls may use in addition to the charged ones."""
    slot_count = record.get_unverified_count()
    if stops_at_disconnect(engine, record):
        return min(slot_count, int(now < record.hidden_work_until < math.inf))
    return slot_count


def add_abandoned_slots(call_count: int, abandoned_count: int, engine_slots: int) -> int:
    """All of `engine_slots`, which is 0 if unknown, draw the GPU's full power."""
    slot_count = call_count + abandoned_count
    return max(call_count, min(slot_count, engine_slots or slot_count))
