"""The part of etcd's gRPC API that Hearthline calls, as protobuf classes.

Only the fields' numbers and types are etcd's. Their names are those of this package's structs.
"""

import enum
from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

_FIELDS = {
    "Empty": "",
    "Header": "1 uint64 cluster_id, 2 uint64 member_id, 3 int64 revision",
    "KeyValue": "1 bytes key, 3 int64 revision, 5 bytes value",
    "RangeRequest": "1 bytes key, 2 bytes end, 3 int64 limit, 4 int64 revision, "
    "7 bool is_serializable, 8 bool omits_values",
    "RangeResponse": "1 Header header, 2 KeyValue[] entries",
    "PutRequest": "1 bytes key, 2 bytes value",
    "PutResponse": "1 Header header",
    "DeleteRequest": "1 bytes key, 2 bytes end",
    "Condition": "1 int64 operator, 2 int64 target, 3 bytes key, 6 int64 revision",
    "Operation": "1 RangeRequest read, 2 PutRequest put, 3 DeleteRequest delete, "
    "4 TransactionRequest transaction",
    "TransactionRequest": "1 Condition[] conditions, 2 Operation[] success, 3 Operation[] failure",
    "OperationResponse": "1 RangeResponse read, 4 TransactionResponse transaction",
    "TransactionResponse": "1 Header header, 2 bool is_applied, 3 OperationResponse[] responses",
    "CompactionRequest": "1 int64 revision, 2 bool is_physical",
    "HashRequest": "1 int64 revision",
    "HashResponse": "1 Header header, 2 uint32 hash, 3 int64 compact_revision",
    "SnapshotResponse": "3 bytes content",
    "StatusResponse": "1 Header header, 4 uint64 leader, 5 uint64 raft_index, 6 uint64 raft_term, "
    "7 uint64 raft_applied_index, 8 string[] errors, 9 int64 db_size_in_use, 10 bool is_learner",
    "AlarmRequest": "1 int64 action, 2 uint64 member_id, 3 int64 alarm",
    "Alarm": "1 uint64 member_id, 2 int64 alarm",
    "AlarmResponse": "2 Alarm[] alarms",
    "Member": "1 uint64 member_id, 2 string name, 3 string[] peer_urls, 4 string[] client_urls, "
    "5 bool is_learner",
    "MemberRequest": "1 uint64 member_id, 2 string[] peer_urls",
    "MemberResponse": "2 Member[] members",
    "AddMemberRequest": "1 string[] peer_urls, 2 bool is_learner",
    "AddMemberResponse": "3 Member[] members",
}

GREATER = 1
"""A value of `Condition.operator`, whose default is equality."""
REVISION_TARGET = 2
"""The `Condition.target` that compares the revision of the key's last put."""
SPACE_ALARM = 1
DISARM_ACTION = 2


def _create_classes() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", syntax="proto3")
    for message_name, fields in _FIELDS.items():
        message = file.message_type.add(name=message_name)
        for number, type_name, name in map(str.split, filter(None, fields.split(","))):
            field = message.field.add(name=name, number=int(number))
            element_type = type_name.removesuffix("[]")
            field.label = (
                field.LABEL_OPTIONAL if element_type == type_name else field.LABEL_REPEATED
            )
            if element_type in _FIELDS:
                field.type, field.type_name = field.TYPE_MESSAGE, f".{element_type}"
            else:
                field.type = getattr(field, f"TYPE_{element_type.upper()}")
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


_CLASSES = _create_classes()


class Method(enum.Enum):
    READ = "KV/Range", "RangeRequest", "RangeResponse"
    PUT = "KV/Put", "PutRequest", "PutResponse"
    TRANSACT = "KV/Txn", "TransactionRequest", "TransactionResponse"
    COMPACT = "KV/Compact", "CompactionRequest", "Empty"
    STATUS = "Maintenance/Status", "Empty", "StatusResponse"
    HASH = "Maintenance/HashKV", "HashRequest", "HashResponse"
    SNAPSHOT = "Maintenance/Snapshot", "Empty", "SnapshotResponse"
    ALARM = "Maintenance/Alarm", "AlarmRequest", "AlarmResponse"
    DEFRAGMENT = "Maintenance/Defragment", "Empty", "Empty"
    MOVE_LEADER = "Maintenance/MoveLeader", "MemberRequest", "Empty"
    LIST_MEMBERS = "Cluster/MemberList", "Empty", "MemberResponse"
    ADD_MEMBER = "Cluster/MemberAdd", "AddMemberRequest", "AddMemberResponse"
    UPDATE_MEMBER = "Cluster/MemberUpdate", "MemberRequest", "MemberResponse"
    PROMOTE_MEMBER = "Cluster/MemberPromote", "MemberRequest", "MemberResponse"
    REMOVE_MEMBER = "Cluster/MemberRemove", "MemberRequest", "MemberResponse"

    def __init__(self, name: str, request_name: str, response_name: str) -> None:
        self.path = f"/etcdserverpb.{name}"
        self.request_type: Any = _CLASSES[request_name]
        self.response_type: Any = _CLASSES[response_name]


def convert_message(message: Any) -> dict[str, Any]:
    """Return the fields of `message` that differ from their defaults, as builtin types."""
    fields = {}
    for field, value in message.ListFields():
        items = value if field.is_repeated else [value]
        items = [convert_message(each) for each in items] if field.message_type else list(items)
        fields[field.name] = items if field.is_repeated else items[0]
    return fields
