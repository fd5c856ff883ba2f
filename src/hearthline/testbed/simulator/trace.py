"""A log of every message and write of a simulation, for the diagnosis of a failed seed."""

import logging
from collections.abc import Callable

from hearthline.journal.records import Record
from hearthline.protocol.link import Message
from hearthline.protocol.messages import Ping, Report
from hearthline.store import keys
from hearthline.store.interface import Result, Transaction
from hearthline.store.values import decode_value
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.network import SimulatedLink
from hearthline.testbed.simulator.scheduler import START_TIME_S, Process

_MAX_TEXT_LENGTH = 240
_STANDARD_LOG_FIELDS = frozenset({*vars(logging.makeLogRecord({})), "message"})


class Tracer(logging.Handler):
    """Writes one line for each event. As a handler it also writes the processes' own logs."""

    def __init__(self, cluster: SimulatedCluster, write_line: Callable[[str], None]) -> None:
        super().__init__()
        self._scheduler = cluster.scheduler
        self._write_line = write_line
        cluster.fabric.observers.append(self._trace_message)
        for journal in cluster.journals.values():
            journal.observers.append(self._trace_transaction)

    def emit(self, record: logging.LogRecord) -> None:
        fields = {k: v for k, v in vars(record).items() if k not in _STANDARD_LOG_FIELDS}
        self._write(self._scheduler.current_process.name, f"logs: {record.getMessage()} {fields}")

    def _trace_message(self, link: SimulatedLink, message: Message) -> None:
        if not isinstance(message, Ping | Report):
            self._write(link.owner.process.name, f"from {link.peer.name}: {message}")

    def _trace_transaction(self, sender: Process, transaction: Transaction, result: Result) -> None:
        writes = [f"delete {key!r}" for key in transaction.deletes if key.startswith(keys.SESSION)]
        for key, value in transaction.puts:
            if key.startswith(keys.RECORD):
                writes.append(f"put {key!r} {decode_value(value, Record)}")
            elif key.startswith(keys.OUTCOME):
                writes.append(f"put {key!r}")
        verdict = f"commits at revision {result.revision}" if result.is_applied else "loses"
        for write in writes:
            self._write(sender.name, f"{verdict}: {write}")

    def _write(self, process_name: str, text: str) -> None:
        elapsed_s = self._scheduler.now - START_TIME_S
        self._write_line(f"{elapsed_s:10.4f} {process_name} {text[:_MAX_TEXT_LENGTH]}")
