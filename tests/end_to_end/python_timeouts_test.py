"""The Python client gives its long timeout to the calls that nodes queue as large."""

import sys
import time
import unittest
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client  # noqa: E402
from kestrel_client.answers import Progress, Snapshot  # noqa: E402
from kestrel_client.gatherer import _Group  # noqa: E402
from kestrel_client.messages import pb  # noqa: E402
from kestrel_client.transport import Transport  # noqa: E402

POINT = (1, 2)
SNAPSHOT = Snapshot(1, 0, False, "", "map")


class Sent(Exception):
    pass


class Timeouts(unittest.TestCase):
    def test_only_large_calls_get_the_long_one(self):
        send = self.enterContext(mock.patch.object(Transport, "call", side_effect=Sent))
        client = self.enterContext(Client("127.0.0.1:1", timeout=1, bulk_timeout=2))
        for most_quick, call in [
            (100, lambda size: client.matrix([POINT] * size, POINT)),
            (5, lambda size: client.matrix([POINT] * size, [POINT] * 2, distances=True)),
            (8, lambda size: client.route([POINT] * size)),
            (
                10_000,
                lambda size: client.navigate(
                    POINT,
                    POINT,
                    mock.Mock(segments=[0] * size, leg_segments=[size], snapshot=SNAPSHOT, progress=Progress()),
                ),
            ),
        ]:
            for size, timeout in [(most_quick, 1), (most_quick + 1, 2)]:
                self.assertRaises(Sent, call, size)
                self.assertEqual(send.call_args.args[2], timeout, size)

    def test_a_call_joins_no_batch_that_has_far_more_time(self):
        query, now = mock.Mock(work=1), time.monotonic()
        self.assertTrue(_Group([query], 1, now + 300).takes(query, now + 301))
        self.assertFalse(_Group([query], 1, now + 3000).takes(query, now + 300))


class Metrics(unittest.TestCase):
    def test_navigate_keeps_the_profile_of_the_route_and_what_it_avoids(self):
        send = self.enterContext(mock.patch.object(Transport, "call", side_effect=Sent))
        client = self.enterContext(Client("127.0.0.1:1"))
        for metric, given, asked in [
            ("taxi,no-toll,2027-01-08T09:00Z", {}, ("taxi", ["toll"])),
            ("no-toll,no-ferry", {}, ("", ["toll", "ferry"])),
            ("no-toll", {"avoid": ()}, ("", [])),
        ]:
            route = mock.Mock(segments=[0], leg_segments=[1], snapshot=Snapshot(1, 0, False, "", "map", metric))
            route.progress = Progress()
            self.assertRaises(Sent, client.navigate, POINT, POINT, route, **given)
            request = pb.NavigateRequest.FromString(send.call_args.args[1])
            self.assertEqual((request.profile, list(request.avoid)), asked)

    def test_an_answer_says_that_its_node_had_no_lease(self):
        self.assertTrue(Snapshot.read(pb.MatrixResponse(snapshot={"no_lease": True})).no_lease)


if __name__ == "__main__":
    unittest.main()
