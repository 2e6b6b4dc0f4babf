"""The messages of `SubmitBatches` and `BalanceBatches`, with those fields of `epochal.proto` that are read.

Generated code would tie a program to one range of protobuf's versions, so they are declared at import.
"""

from typing import Any

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

_FIELDS = {
    "Problem": {1: "int32 code", 2: "string message", 3: "uint32 retry_after_ms"},
    "SubmitRequest": {1: "bytes request", 2: "uint64 tag"},
    "SubmitBatch": {1: "repeated SubmitRequest calls"},
    "Group": {1: "bytes commit_proof", 2: "repeated bytes runs", 3: "repeated uint64 tags"},
    "ReceiptResponse": {2: "uint64 position", 3: "Problem problem", 4: "uint64 tag"},
    "ReceiptBatch": {2: "repeated Group groups", 3: "repeated ReceiptResponse refusals"},
    "GetBalanceRequest": {1: "uint64 account", 2: "uint64 min_position", 3: "uint64 tag"},
    "GetBalanceBatch": {1: "repeated GetBalanceRequest calls"},
    "BalanceResponse": {
        2: "uint64 position",
        3: "Problem problem",
        4: "bytes proof",
        9: "uint64 tag",
        13: "repeated uint32 freeze_leaves",
    },
    "BalanceBatch": {2: "repeated BalanceResponse answers", 3: "repeated bytes leaves"},
}


def _declare() -> dict[str, Any]:
    file = descriptor_pb2.FileDescriptorProto(name="epochal.proto", syntax="proto3")
    for name, fields in _FIELDS.items():
        message = file.message_type.add(name=name)
        for number, declaration in fields.items():
            *is_repeated, kind, field = declaration.split()
            typed = {"type_name": kind} if kind in _FIELDS else {"type": f"TYPE_{kind.upper()}"}
            label = "LABEL_REPEATED" if is_repeated else "LABEL_OPTIONAL"
            message.field.add(name=field, number=number, label=label, **typed)
    return message_factory.GetMessages([file], descriptor_pool.DescriptorPool())


_CLASSES = _declare()
METHODS = {
    "SubmitBatches": (_CLASSES["SubmitBatch"], _CLASSES["ReceiptBatch"]),
    "BalanceBatches": (_CLASSES["GetBalanceBatch"], _CLASSES["BalanceBatch"]),
}
"""What each takes, and what it gives."""
