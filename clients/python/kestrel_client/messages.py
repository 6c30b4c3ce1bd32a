"""The messages of kestrel.proto. They are kept apart from any that a program has generated for itself.

After a change to what this client uses, run this in the project's root:

    protoc -Iproto --descriptor_set_out=clients/python/kestrel_client/kestrel.binpb kestrel/v1/kestrel.proto
"""

from importlib import resources
from types import SimpleNamespace
from typing import Any

from google.protobuf import descriptor_pb2, message, message_factory  # type: ignore

from .transport import KestrelError

Message = Any

_FILES = descriptor_pb2.FileDescriptorSet.FromString((resources.files("kestrel_client") / "kestrel.binpb").read_bytes())
pb = SimpleNamespace(**{kind.DESCRIPTOR.name: kind for kind in message_factory.GetMessages(_FILES.file).values()})


def decode_reply(method: str, body: bytes) -> Message:
    try:
        return getattr(pb, f"{method}Response").FromString(body)
    except message.DecodeError as cause:
        raise KestrelError("internal", f"the reply to {method} is malformed; is that a Kestrel node?") from cause


def outcome_of(result: Message) -> Message | KestrelError:
    """Of one call in a batch."""
    if not result.HasField("error"):
        return getattr(result, result.WhichOneof("result") or "matrix")
    cited = [pb.Snapshot.FromString(one.value).id for one in result.error.details if one.type == "kestrel.v1.Snapshot"]
    return KestrelError(result.error.code, result.error.message, snapshot_id=max(cited, default=None))
