"""The Python client has every call and field of kestrel.proto. A stand-in for the network gives it made-up replies."""

import dataclasses
import subprocess
import sys
import tempfile
import unittest
from collections import defaultdict
from pathlib import Path
from unittest import mock

from google.protobuf import descriptor_pb2

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "clients/python"))
from kestrel_client import Client, KestrelError, MatrixCall, NavigateCall, Point, Roads, RouteCall  # noqa: E402
from kestrel_client import Receipt, Route, Snapshot, VendorSpeeds  # noqa: E402
from kestrel_client.messages import pb  # noqa: E402
from kestrel_client.transport import Transport  # noqa: E402

NOT_SENT = {"MatchRequest.avoid", "MatchRequest.depart_unix_ms"}  # They have no effect.
NOT_READ = {
    # These two are always empty.
    "RouteResponse.metrics",
    "RouteResponse.metric_indexes",
    # It repeats the legs' starts and ends.
    "RouteResponse.positions",
}
HIDE_OTHERS = {"RouteResponse.tolls_unknown", "MatchResponse.tolls_unknown", "Remainder.problem", "Remainder.segments"}

FIX = dict(unix_ms=1, lon=1, lat=1, heading=1, speed=1, accuracy=1, vehicle="taxi")
POINT = Point(1, 1, 1, "hint", [FIX], 1, 1, 1, "taxi", "previous", [(1, 1)], 1, radius_m=1, curb=True)
METRIC = dict(profile="taxi", avoid="toll", depart=1)
ROADS = Roads([1], [[1, 2]], (1, 1), [(1, 1, 1, 1)])
ACTIONS = dict(close=True, speed_kmh=1, ignore_live=True, speed_file="rows", vendor=VendorSpeeds("rows", 1))


def navigate(client):
    route = Route(Snapshot(1, 0, False, "", "map"), 1, 1, "", [1])
    route.progress.token = "token"
    switches = dict(steps=True, with_range=True, continue_straight=True, min_saving=1)
    return client.navigate(POINT, POINT, route, stops=[POINT], **switches, **METRIC), route.progress


def batch(client):
    route = Route(Snapshot(1, 0, False, "", "map"), 1, 1, "", [1])
    return client.batch([MatrixCall(POINT, POINT), RouteCall([POINT] * 2), NavigateCall(POINT, POINT, route)] * 2)


# Each with all that it can be given.
USES = {
    "Matrix": lambda client: client.matrix(POINT, POINT, distances=True, hints=True, with_range=True, **METRIC),
    "Place": lambda client: (placed := client.place(POINT, profile="taxi"), placed.placements),
    "Route": lambda client: client.route(
        [POINT] * 2,
        arrive=1,
        with_range=True,
        alternatives=1,
        steps=True,
        continue_straight=True,
        segment_times=True,
        **METRIC,
    ),
    "Batch": batch,
    "Navigate": navigate,
    "Match": lambda client: client.match([FIX], keep_to_roads=True, positions=True, profile="taxi"),
    "Isochrone": lambda client: client.isochrone(POINT, 1, inbound=True, **METRIC),
    "PushProbes": lambda client: client.push_probes([FIX | dict(driver=1, sequence=1)], backfill=True, sender="a"),
    "CheckReceipt": lambda client: client.check_receipt(Receipt("receipt", 1, {})),
    "SetOverride": lambda client: [
        client.overrides.set("name", 1, ROADS, note="a", profiles="taxi", start=1, **{action: value})
        for action, value in ACTIONS.items()
    ],
    "RemoveOverride": lambda client: client.overrides.remove("name"),
    "DrawVersion": lambda client: client.overrides.draw_version(),
    "ListOverrides": lambda client: client.overrides.list(),
}


def name_of(field):
    return f"{field.containing_type.name}.{field.name}"


def fields_under(kind, found):
    for field in kind.fields:
        if name_of(field) not in found:
            found.add(name_of(field))
            if field.message_type:
                fields_under(field.message_type, found)
    return found


def parts_of(field, value):
    return [] if not field.message_type else value if field.label == field.LABEL_REPEATED else [value]


def fields_set(message):
    for field, value in message.ListFields():
        yield name_of(field)
        for part in parts_of(field, value):
            yield from fields_set(part)


TEXTS = {"Snapshot.metric": "taxi", "IsochroneResponse.geojson": "1", "Detail.type": "kestrel.v1.Snapshot"}


def fill(message, without, depth=0):
    """Gives it every field but those that are named."""
    for field in message.DESCRIPTOR.fields:
        is_list = field.label == field.LABEL_REPEATED
        if name_of(field) in without or (field.name == "alternatives" and depth > 0):
            continue
        if field.name == "others":
            fill(message.others.add(), {*without, "Placement.others"}, depth + 1)
            continue
        if field.name == "results":
            for kind in "matrix", "route", "navigate", "error", "error", "error":
                result = message.results.add()
                if f"BatchResult.{kind}" not in without:
                    fill(getattr(result, kind), without, depth + 1)
        elif field.message_type:
            own = getattr(message, field.name)
            for part in [own.add() for _ in range(2 if field.name == "legs" else 1)] if is_list else [own]:
                part.SetInParent()
                fill(part, without, depth + 1)
                if field.name == "unreachable":
                    part.side = "another side"
        else:
            text = TEXTS.get(name_of(field), f"a {field.name}")
            by_type = {field.TYPE_STRING: text, field.TYPE_BYTES: pb.Snapshot(id=5).SerializeToString()}
            number = 0 if field.name == "metric_indexes" else 10 + field.number
            value = by_type.get(field.type, True if field.type == field.TYPE_BOOL else number)
            getattr(message, field.name).append(value) if is_list else setattr(message, field.name, value)


def plain(value):
    if dataclasses.is_dataclass(value) or isinstance(value, KestrelError):
        return {name: plain(own) for name, own in vars(value).items() if not name.startswith("_")}
    return [*map(plain, value)] if isinstance(value, (list, tuple)) else repr(value)


class PythonFields(unittest.TestCase):
    def use(self, method, without=(), requests=None):
        """All that a caller gets to see."""

        def call(_, called, body, *args, **kwargs):
            if requests is not None:
                requests[called].append(getattr(pb, f"{called}Request").FromString(body))
            reply = getattr(pb, f"{called}Response")()
            fill(reply, without if called == method else ())
            return reply.SerializeToString()

        with mock.patch.object(Transport, "call", call), Client("127.0.0.1:1", refuse_degraded=True) as client:
            client.raise_floor(1)
            try:
                return plain(USES[method](client)), client.floor
            except (KestrelError, AttributeError, ValueError) as failure:
                if not without:
                    raise
                return repr(failure)

    def test_its_messages_and_calls_are_all_those_of_the_api(self):
        described = Path(self.enterContext(tempfile.TemporaryDirectory())) / "api.binpb"
        subprocess.run(["protoc", f"-I{ROOT}/proto", f"-o{described}", "kestrel/v1/kestrel.proto"], check=True)
        own, api = (
            descriptor_pb2.FileDescriptorSet.FromString(file.read_bytes()).file[0]
            for file in (ROOT / "clients/python/kestrel_client/kestrel.binpb", described)
        )
        self.assertTrue(own.message_type == api.message_type, "make kestrel.binpb anew, as messages.py says")
        self.assertEqual({method.name for method in api.service[0].method}, set(USES))

    def test_every_field_of_a_request_can_be_sent(self):
        requests, wanted = defaultdict(list), set()
        for method in USES:
            self.use(method, requests=requests)
            fields_under(getattr(pb, f"{method}Request").DESCRIPTOR, wanted)
        sent = {name for each in requests.values() for request in each for name in fields_set(request)}
        self.assertEqual(wanted - sent, NOT_SENT)

    def test_every_field_of_a_reply_shows_in_an_answer(self):
        wanted, read = set(), set()
        for method in USES:
            names = fields_under(getattr(pb, f"{method}Response").DESCRIPTOR, set())
            wanted |= names
            for absent in set(), HIDE_OTHERS:
                whole = self.use(method, absent)
                self.assertNotIsInstance(whole, str)
                read |= {name for name in names - read if self.use(method, absent | {name}) != whole}
        self.assertEqual(wanted - read, NOT_READ)


if __name__ == "__main__":
    unittest.main()
