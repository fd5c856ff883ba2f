"""The process that compiles and validates tenants' schemas, which can take any time and memory.

It answers jobs on the socket that is its standard input, and exits when that closes.
"""

import contextlib
import os
import resource
import signal
import sys
from multiprocessing.connection import Connection

import msgspec

from hearthline.node.engines.structured.compiler import AnswerCompiler
from hearthline.node.engines.structured.jobs import MAX_CPU_TIME_S, MAX_MEMORY_BYTES, Job, Reply
from hearthline.node.engines.structured.notation import SchemaError
from hearthline.node.engines.structured.plan import CompileJob
from hearthline.node.engines.structured.schemas import find_violation

_MAX_RECURSION_DEPTH = 20_000
_NICENESS = 5


def compute_result(job: Job) -> object:
    if isinstance(job, CompileJob):
        return AnswerCompiler(job).compile_plan()
    for document in job.documents:
        if violation := find_violation(document.schema, document.text):
            return f"the model's output for {document.name} {violation}"
    return None


def serve_jobs() -> None:
    resource.setrlimit(resource.RLIMIT_DATA, (MAX_MEMORY_BYTES, MAX_MEMORY_BYTES))
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    os.nice(_NICENESS)
    sys.setrecursionlimit(_MAX_RECURSION_DEPTH)
    sys.set_int_max_str_digits(0)
    with Connection(sys.stdin.fileno()) as connection, contextlib.suppress(EOFError):
        while True:
            message = connection.recv_bytes()
            signal.setitimer(signal.ITIMER_PROF, MAX_CPU_TIME_S)  # Its signal ends the process.
            try:
                reply = Reply(compute_result(msgspec.json.decode(message, type=Job)))
            except SchemaError as error:
                reply = Reply(None, str(error))
            connection.send_bytes(msgspec.json.encode(reply))


if __name__ == "__main__":
    serve_jobs()
