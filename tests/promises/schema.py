"""Message classes, made from the product's .proto files."""

import functools
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from google.protobuf import descriptor_pb2, message_factory

REPOSITORY = Path(__file__).resolve().parents[2]


@functools.cache
def _classes() -> dict[str, Any]:
    source = REPOSITORY / "src"
    with tempfile.NamedTemporaryFile() as compiled:
        protos = sorted(str(proto) for proto in source.rglob("*.proto"))
        subprocess.run(["protoc", f"-I{source}", f"-o{compiled.name}", *protos], check=True)
        files = descriptor_pb2.FileDescriptorSet.FromString(compiled.read())
    return dict(message_factory.GetMessages(list(files.file)))


def message(name: str) -> Any:
    return _classes()[f"layercast.wire.{name}"]
