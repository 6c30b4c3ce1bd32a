"""A receipt that names a snapshot in service raises the Python client's floor."""

import http.server
import json
import sys
import threading
import unittest
from pathlib import Path

from google.protobuf import json_format
from harness import PATIENCE_S

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "clients/python"))
from kestrel_client import Client  # noqa: E402
from kestrel_client.answers import Receipt  # noqa: E402
from kestrel_client.messages import pb  # noqa: E402


class Handler(http.server.BaseHTTPRequestHandler):
    """Gives back the receipt as the reply."""

    def do_POST(self):
        request = pb.CheckReceiptRequest.FromString(self.rfile.read(int(self.headers["Content-Length"])))
        body = json_format.Parse(request.receipt, pb.CheckReceiptResponse()).SerializeToString()
        self.send_response(200)
        self.send_header("Content-Type", "application/proto")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class ReceiptFloor(unittest.TestCase):
    def test_only_a_snapshot_in_service_raises_it(self):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        client = self.enterContext(Client(f"127.0.0.1:{server.server_port}", bulk_timeout=PATIENCE_S))
        for reply, floor in [
            ({}, 0),
            ({"snapshotId": "7"}, 7),
            ({"snapshotId": "9", "notInService": True}, 7),
            ({"snapshotId": "5"}, 7),
        ]:
            client.check_receipt(Receipt(json.dumps(reply), 1, {}))
            self.assertEqual(client.floor, floor, reply)


if __name__ == "__main__":
    unittest.main()
