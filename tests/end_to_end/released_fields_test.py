"""Callers, older nodes and stored data rely on what each field number of a release means.

For each release, `protos_of_VERSION.binpb` is protoc's descriptor set of the API and of every .proto file under src.
"""

import subprocess
import tempfile
import unittest
from pathlib import Path

from google.protobuf.descriptor_pb2 import FileDescriptorSet

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
# Internal fields that have a new name, and read what a release stored as it was meant. The cluster's time equals the
# calendar below feature level 3, so each of those dates is a stamp.
RENAMED = {
    ("kestrel.ingest.pb.PlacesMemory", "unix_ms"): "made_stamp_ms",
    ("kestrel.ingest.pb.PlacesMemory.Jam", "heard_unix_s"): "heard_stamp_s",
    ("kestrel.snapshot.pb.Checkpoint", "made_unix_ms"): "made_stamp_ms",
    ("kestrel.snapshot.pb.Inheritance.Source", "made_unix_ms"): "made_stamp_ms",
    ("kestrel.snapshot.pb.Manifest", "renamed_unix_ms"): "renamed_stamp_ms",
    ("kestrel.snapshot.pb.Seal", "complete_unix_ms"): "complete_stamp_ms",
    ("kestrel.snapshot.pb.Seal", "fixes_unix_ms"): "fixes_stamp_ms",
    ("kestrel.snapshot.pb.SealRequest", "renamed_unix_ms"): "renamed_stamp_ms",
    ("kestrel.snapshot.pb.VendorPlaces", "unix_ms"): "stamp_ms",
    ("kestrel.snapshot.pb.Week", "began_anew"): "is_reset",
}


def described_now():
    files = [str(file.relative_to(ROOT / part)) for part in ("proto", "src") for file in (ROOT / part).rglob("*.proto")]
    with tempfile.NamedTemporaryFile() as out:
        subprocess.run(["protoc", "-Iproto", "-Isrc", f"-o{out.name}", *files], cwd=ROOT, check=True)
        return out.read()


def meanings_in(described):
    """By the full name of a message, an enum or a service: what its numbers or methods mean, and what it reserves."""
    found = {}

    def add(scope, messages, enums):
        for enum in enums:
            values = {value.number: value.name for value in enum.value}
            found[f"{scope}.{enum.name}"] = values, [range(one.start, one.end + 1) for one in enum.reserved_range]
        for kind in messages:
            fields = {one.number: (one.name, one.label, one.type, one.type_name) for one in kind.field}
            found[f"{scope}.{kind.name}"] = fields, [range(one.start, one.end) for one in kind.reserved_range]
            add(f"{scope}.{kind.name}", kind.nested_type, kind.enum_type)

    for file in FileDescriptorSet.FromString(described).file:
        add(file.package, file.message_type, file.enum_type)
        for service in file.service:
            methods = {one.name: (one.input_type, one.output_type) for one in service.method}
            found[f"{file.package}.{service.name}"] = methods, []
    return found


def changes(released, now):
    """What is not in the API may go, if its number is then reserved."""
    for name, (meanings, reserved) in released.items():
        is_public = name.startswith("kestrel.v1.")
        if name not in now and not is_public:
            continue
        meanings_now, reserved_now = now.get(name, ({}, []))
        for key, meaning in meanings.items():
            if new_name := RENAMED.get((name, meaning[0])):
                meaning = (new_name, *meaning[1:])
            is_retired = not is_public and any(key in numbers for numbers in reserved_now)
            if meanings_now.get(key) != meaning and not is_retired:
                yield f"{name} {key} was {meaning}, and is {meanings_now.get(key)}"
        yield from (f"{name} {key} was reserved" for key in meanings_now for numbers in reserved if key in numbers)


class ReleasedFields(unittest.TestCase):
    def test_none_changes_its_meaning(self):
        now = meanings_in(described_now())
        releases = sorted(HERE.glob("protos_of_*.binpb"))
        self.assertTrue(releases)
        for release in releases:
            self.assertEqual(list(changes(meanings_in(release.read_bytes()), now)), [], release.name)


if __name__ == "__main__":
    unittest.main()
