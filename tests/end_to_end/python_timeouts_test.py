"""The Python client gives its long timeout to the calls that nodes queue as large."""

import sys
import unittest
from pathlib import Path
from unittest import mock

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client  # noqa: E402
from kestrel_client.transport import Transport  # noqa: E402

POINT = (1, 2)
SNAPSHOT = mock.Mock(map="map")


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
            (10_000, lambda size: client.navigate(POINT, POINT, mock.Mock(segments=[0] * size, snapshot=SNAPSHOT))),
        ]:
            for size, timeout in [(most_quick, 1), (most_quick + 1, 2)]:
                self.assertRaises(Sent, call, size)
                self.assertEqual(send.call_args.args[2], timeout, size)


if __name__ == "__main__":
    unittest.main()
