"""Creates and reads the kinds of stored data that releases have had since 0.9.0."""

import csv
import datetime
import hashlib
import json

import openai

from tests.support.waiting import wait_until

PAID_HOME_ID = "local-node-2"
"""It is drained before the other requests, so that its pay stays constant."""
_FINAL_STATUSES = ("completed", "cancelled", "failed", "expired")


class ObjectRecorder:
    def __init__(self, cluster, questions: dict) -> None:
        self.cluster, self.client = cluster, cluster.client
        self.names = questions["objects"] = {"conversations": {}, "files": {}, "batches": {}}

    def earn_pay(self) -> None:
        rates = "--available-hour", 3, "--prompt-million", 1000, "--completion-million", 5000
        self.cluster.run_command("payout", "set-rates", *rates)
        for _ in range(24):
            self.cluster.stream_chat()

    def roll_out_profile(self) -> None:
        (path := self.cluster.directory.parent / "settings.toml").write_text("slots = 7")
        self.cluster.run_command("release", "publish", "--name", "seven-slots", "--settings", path)
        self.cluster.run_command("rollout", "start", "seven-slots", "--phases=100%", "--soak-s=1")
        wait_until(lambda: "complete" in self.cluster.run_command("rollout", "status"), 200)

    def change_account(self, api_keys: list[str]) -> None:
        output = self.cluster.run_command("key", "create", "tenant-1", "--admin")
        self.names["admin_key"] = output.split()[0]
        projects = _get_organization(self.cluster, self.names).projects
        for name in ("search", "archived"):
            project_id = projects.create(name=name).id
            api_keys.append(projects.service_accounts.create(project_id, name="ci").api_key.value)
            limit = {"currency": "USD", "interval": "month", "threshold_amount": 2000}
            projects.spend_limit.update(project_id, **limit)
            self.client.with_options(api_key=api_keys[-1]).responses.create(
                model=self.cluster.model, input="Hello from a project."
            )
        projects.archive(project_id)

    def hold_conversations(self, age: str) -> None:
        conversations = self.client.conversations
        for name in ("kept", "edited", "deleted"):
            conversation_id = self._create_conversation(f"{age} {name}")
            turns = [self._send_turn(conversation_id, f"Turn {index}.") for index in range(3)]
            if name == "edited":
                first = conversations.items.list(conversation_id, order="asc").data[0]
                conversations.items.delete(first.id, conversation_id=conversation_id)
                self.client.responses.delete(turns[1].id)
        conversations.delete(conversation_id)
        self._send_turn(self._create_conversation(f"{age} unfetched"), "Later.", background=True)

    def store_files(self, age: str) -> None:
        self._upload_lines(f"{age} large", 400, "x" * 3000)
        self.client.files.delete(self._upload_lines(f"{age} deleted", 2))
        batch_id = self._create_batch(f"{age} completed", 3, 8)
        _wait_for_batch(self.client, batch_id)
        self.client.batches.cancel(batch_id := self._create_batch(f"{age} cancelled", 20, 3000))
        _wait_for_batch(self.client, batch_id)

    def start_unfinished_work(self) -> None:
        conversation_id = self._create_conversation("unfinished")
        turn = self._send_turn(conversation_id, "Still running.", 400, background=True)
        self.names["unfinished_turn_id"] = turn.id
        self._create_batch("unfinished", 6, 200)

    def _create_conversation(self, name: str) -> str:
        items = [{"role": "user", "content": f"Grüße, {name}."}]
        created = self.client.conversations.create(items=items, metadata={"name": name})
        self.names["conversations"][name] = created.id
        return created.id

    def _send_turn(self, conversation_id: str, text: str, token_count: int = 8, **options):
        options |= {"conversation": conversation_id, "input": text}
        extra_body = {"fake_output_tokens": token_count}
        return self.client.responses.create(
            model=self.cluster.model, extra_body=extra_body, **options
        )

    def _upload_lines(self, name: str, count: int, text: str = "Hi", token_count: int = 8) -> str:
        messages = [{"role": "user", "content": text}]
        body = {"model": self.cluster.model, "messages": messages}
        line = {"method": "POST", "url": "/v1/chat/completions"}
        line["body"] = body | {"fake_output_tokens": token_count}
        content = "".join(json.dumps({"custom_id": str(i), **line}) + "\n" for i in range(count))
        created = self.client.files.create(file=("in.jsonl", content.encode()), purpose="batch")
        self.names["files"][name] = created.id
        return created.id

    def _create_batch(self, name: str, line_count: int, token_count: int) -> str:
        batch = self.client.batches.create(
            input_file_id=self._upload_lines(name, line_count, token_count=token_count),
            endpoint="/v1/chat/completions",
            completion_window="24h",
        )
        self.names["batches"][name] = batch.id
        return batch.id


def collect_object_answers(cluster, questions: dict) -> dict:
    """Act as `collect_answers` does. `totalled_until` is an hour's start, in Unix time."""
    client, names = cluster.client, questions["objects"]
    client.responses.retrieve(names["unfinished_turn_id"], extra_query={"wait": 60})
    end_time, organization = names["totalled_until"], _get_organization(cluster, names)
    end = datetime.datetime.fromtimestamp(end_time, datetime.UTC).isoformat()
    period = {"start_time": end_time - 3600, "end_time": end_time}
    payouts = csv.DictReader(cluster.run_command("payout", "report", "--csv").splitlines())
    projects = organization.projects.list(include_archived=True).data
    usage = organization.usage.completions(**period, bucket_width="1h", group_by=["project_id"])
    return {
        "conversations": {
            name: _catch_error(_read_conversation, client, each, name)
            for name, each in names["conversations"].items()
        },
        "files": {
            name: _catch_error(_read_file, client, each) for name, each in names["files"].items()
        },
        "batches": {
            name: _read_batch(client, each, name) for name, each in names["batches"].items()
        },
        "projects": [each.to_dict() for each in projects],
        "spend_limit": organization.projects.spend_limit.retrieve(
            next(each.id for each in projects if each.name == "search")
        ).to_dict(),
        "usage": usage.to_dict(),
        "totals": list(
            csv.DictReader(
                cluster.run_command("usage", "totals", "--csv", "--to", end).splitlines()
            )
        ),
        "pay": next(each for each in payouts if PAID_HOME_ID in each.values()),
        "profile": cluster.run_command("home", "list").count("seven-slots"),
        "is_rolled_out": "complete" in cluster.run_command("rollout", "status"),
    }


def _get_organization(cluster, names: dict):
    return cluster.client.with_options(admin_api_key=names["admin_key"]).admin.organization


def _catch_error(read, *arguments) -> object:
    try:
        return read(*arguments)
    except openai.APIStatusError as error:
        return error.status_code, error.code


def _read_conversation(client, conversation_id: str, name: str) -> object:
    items = [each.to_dict() for each in client.conversations.items.list(conversation_id)]
    if name == "unfinished":
        return [(each["role"], len(each["content"][0]["text"].split())) for each in items]
    return client.conversations.retrieve(conversation_id).to_dict(), items


def _read_file(client, file_id: str) -> object:
    digest = hashlib.sha256(client.files.content(file_id).content).hexdigest()
    return client.files.retrieve(file_id).to_dict(), digest


def _wait_for_batch(client, batch_id: str):
    wait_until(lambda: client.batches.retrieve(batch_id).status in _FINAL_STATUSES, 120)
    return client.batches.retrieve(batch_id)


def _read_batch(client, batch_id: str, name: str) -> object:
    batch = _wait_for_batch(client, batch_id)
    if name == "unfinished":
        lines = client.files.content(batch.output_file_id).text.splitlines()
        return batch.status, sorted(json.loads(each)["custom_id"] for each in lines)
    file_ids = filter(None, (batch.output_file_id, batch.error_file_id))
    return batch.to_dict(), [_read_file(client, each) for each in file_ids]
