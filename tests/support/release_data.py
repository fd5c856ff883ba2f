"""The data files of earlier releases, and the questions that every release must answer alike.

`scripts/record-release` has a release create a state directory, and saves it with the answers that
the same release gave after a restart. A test asks this release the same questions.
"""

import contextlib
import itertools
import json
import re
import subprocess
import tarfile
from collections.abc import Iterator, Sequence
from pathlib import Path

import openai
import psutil

from tests.support.operations import call_url, run_program
from tests.support.release_objects import collect_object_answers
from tests.support.waiting import wait_until

DATA_DIRECTORY = Path(__file__).parents[1] / "migrations" / "data"
USAGE_FILE = "billing/usage.jsonl"
NODE_COUNT = 3
"""One home serves, one is paused, and one is drained."""

_RUN_TAG = re.compile(r"\w+(?=\.\d+ )")


class LocalCluster:
    """A running `hearthline up` of any release, used only as that release's documents say."""

    def __init__(self, program: Sequence[str], directory: Path, process: subprocess.Popen) -> None:
        self.program, self.directory, self.process = program, directory, process
        self.description = json.loads((directory / "cluster.json").read_text())
        self.model, self.routers = self.description["model"], self.description["routers"]
        self.client = openai.OpenAI(
            base_url=f"{self.routers[0]['url']}/v1",
            api_key=self.description["api_keys"][0],
            max_retries=0,
        )

    def run_command(self, *arguments: object, state_directory=None, exit_code=0) -> str:
        options = "--state-dir", state_directory or self.directory
        command = [*self.program, *map(str, (*arguments, *options))]
        result = subprocess.run(command, capture_output=True, text=True, timeout=60)
        assert result.returncode == exit_code, result.stdout + result.stderr
        return result.stderr if exit_code else result.stdout

    def stream_chat(self) -> str:
        """Read a whole stream with the stock SDK, and return its ID."""
        messages = [{"role": "user", "content": "Hello"}]
        with self.client.chat.completions.stream(model=self.model, messages=messages) as stream:
            completion = stream.get_final_completion()
        assert len(_RUN_TAG.findall(completion.choices[0].message.content)) == 64
        return completion.id

    def export_usage(self) -> list[dict]:
        self.run_command("usage", "export", path := self.directory / USAGE_FILE)
        return [json.loads(line) for line in path.read_text().splitlines()]

    def kill_processes(self) -> None:
        """End every process at once, as a power cut would."""
        launcher = psutil.Process(self.process.pid)
        processes = [launcher, *launcher.children(recursive=True)]
        for send_signal in (psutil.Process.suspend, psutil.Process.kill):
            for process in processes:
                with contextlib.suppress(psutil.NoSuchProcess):
                    send_signal(process)
        psutil.wait_procs(processes, 10)


@contextlib.contextmanager
def run_local_cluster(
    program: Sequence[str], directory: Path, *options: object
) -> Iterator[LocalCluster]:
    description_path, log_path = directory / "cluster.json", directory.with_suffix(".log")
    description_path.unlink(missing_ok=True)
    (directory / USAGE_FILE).parent.mkdir(parents=True, exist_ok=True)
    options = "--state-dir", directory, "--port", 0, "--nodes", NODE_COUNT, *options
    with run_program([*program, "up", *options], log_path) as process:
        wait_until(lambda: description_path.exists() or process.poll() is not None)
        assert process.poll() is None, log_path.read_text()
        cluster = LocalCluster(program, directory, process)
        with cluster.client:
            yield cluster


def unpack_release(release: str, directory: Path) -> dict:
    """Write the state directory of `release`, and return its `questions` and `answers`."""
    with tarfile.open(DATA_DIRECTORY / f"{release}.tar.xz") as archive:
        archive.extractall(directory, filter="data")
    return json.loads((DATA_DIRECTORY / f"{release}.json").read_text())


def collect_answers(cluster: LocalCluster, questions: dict) -> dict:
    """Use everything that is stored. Each answer omits what differs between two correct runs."""
    requests = questions["requests"]
    answers = {
        "keys": {
            key: call_url(f"{cluster.routers[0]['url']}/v1/models", key)[0]
            for key in questions["api_keys"]
        },
        "registry": _read_registry(cluster, questions),
        "requests": {name: _fetch_request(cluster, each) for name, each in requests.items()},
        "repeats": {
            name: _repeat_request(cluster, each) for name, each in requests.items() if "key" in each
        },
        "follow_ups": {
            name: _continue_conversation(cluster, requests[name]["id"])
            for name in questions["follow_ups"]
        },
    }
    if "objects" in questions:
        answers["objects"] = collect_object_answers(cluster, questions)
    return json.loads(json.dumps(answers))


def sum_usage(records: list[dict], questions: dict) -> dict:
    """Return the bill of each request. A release may divide it among its records in any way."""
    names = {each["id"]: name for name, each in questions["requests"].items()}
    bills: dict[str, dict] = {}
    for record in records:
        if name := names.get(record["request_id"]):
            empty = {"first_records": 0, "prompt_tokens": 0, "completion_tokens": 0}
            bill = bills.setdefault(name, {"tenant": record["tenant"], **empty})
            bill["first_records"] += not record.get("is_adjustment")
            bill["prompt_tokens"] += record["prompt_tokens"]
            bill["completion_tokens"] += record["completion_tokens"]
    return bills


def _read_registry(cluster: LocalCluster, questions: dict) -> dict:
    homes = {
        words[0]: sorted({"capped", "drained", "pending"}.intersection(words))
        for line in cluster.run_command("home", "list").splitlines()
        if (words := [each for each in line.split() if each != "local"])
        and words[0].startswith(("local-node-", "test-home-"))
    }
    model = cluster.client.models.list().data[0].to_dict()
    answers = {"homes": homes, "context_length": model.get("context_length")}
    answers["limits"] = _find_numbers(cluster.run_command("tenant", "list"), "acme")
    if questions.get("has_forwarding"):
        table = cluster.run_command("forwarding", "show")
        answers["forwarding"] = 3 in _find_numbers(table, "local"), "acme" in table
    return answers


def _find_numbers(table: str, name: str) -> list[float]:
    """Return the short numbers in the first row that has the cell `name`."""
    cells = next(line.split() for line in table.splitlines() if name in line.split())
    return [float(each) for each in cells if re.fullmatch(r"[\d.]{1,5}", each)]


def _fetch_request(cluster: LocalCluster, request: dict) -> object:
    is_response = request["path"] == "/responses"
    resource = cluster.client.responses if is_response else cluster.client.chat.completions
    try:
        reply = resource.retrieve(request["id"], extra_query={"wait": 60}).to_dict()
    except openai.APIStatusError as error:
        return error.status_code, error.code
    if reply.get("status") == "cancelled":
        reply.pop("error", None)  # Only release 0.6.0 gave one.
    if not request.get("is_unfinished"):
        return reply
    text = "".join(part["text"] for item in reply["output"] for part in item["content"])
    return reply["status"], len(_RUN_TAG.findall(text)), len(set(_RUN_TAG.findall(text)))


def _repeat_request(cluster: LocalCluster, request: dict) -> object:
    def send_body(body: dict) -> object:
        options = {"headers": {"Idempotency-Key": request["key"]}}
        try:
            reply = cluster.client.post(request["path"], cast_to=object, body=body, options=options)
        except openai.APIStatusError as error:
            return error.status_code, error.code
        return reply["id"]

    return send_body(request["body"]), send_body(request["body"] | {"temperature": 0.5})


def _continue_conversation(cluster: LocalCluster, response_id: str) -> object:
    """The prompt's size shows whether the engine got every earlier turn."""
    try:
        return cluster.client.responses.create(
            model=cluster.model, input="Go on.", previous_response_id=response_id
        ).usage.input_tokens
    except openai.APIStatusError as error:
        return error.status_code, error.code


def list_differences(expected: object, actual: object, path: str = "") -> list[str]:
    """A later release may add fields, and give a value to one that was null."""
    if isinstance(expected, dict) and isinstance(actual, dict):
        pairs = [(key, value, actual.get(key)) for key, value in expected.items()]
    elif isinstance(expected, list) and isinstance(actual, list) and len(expected) == len(actual):
        pairs = list(zip(itertools.count(), expected, actual))
    else:
        return [] if expected in (None, actual) else [f"{path}: {expected!r} became {actual!r}"]
    return [each for key, *values in pairs for each in list_differences(*values, f"{path}/{key}")]
