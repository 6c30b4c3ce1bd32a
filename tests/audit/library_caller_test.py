"""The Python library runs on the stand-in for NumPy, and what it returns is recorded."""

import json
import threading
import unittest
from http.server import BaseHTTPRequestHandler, HTTPServer

from library_caller import LibraryCaller

TRIP = [{"lon": 1.5, "lat": 2.5}, {"lon": 3.5, "lat": 4.5}]


class Node(BaseHTTPRequestHandler):
    def do_POST(self):
        self.server.asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.send_response_only(200)
        self.end_headers()
        reply = {"snapshot": {"id": "12", "ageMs": "3001", "map": "city"}, "durationMs": 1001, "polyline": ""}
        self.wfile.write(json.dumps(reply).encode())


class Log(list):
    add = list.append


class LibraryCallerTest(unittest.TestCase):
    def test_a_route_is_asked_for_and_recorded(self):
        with HTTPServer(("127.0.0.1", 0), Node) as server:
            threading.Thread(target=server.handle_request, daemon=True).start()
            nodes, log = {"query-0": {"url": f"http://127.0.0.1:{server.server_port}"}}, Log()
            with LibraryCaller("library", nodes, log, None) as library:
                library.route({"points": TRIP, "minSnapshot": "11"}, {})
        (call,) = log
        self.assertEqual((server.asked["points"], server.asked["minSnapshot"]), (TRIP, "11"))
        self.assertEqual(
            (call.snapshot, call.age_s, call.reply["durationMs"], call.reply["floor"]), (12, 3.001, 1001, 12)
        )


if __name__ == "__main__":
    unittest.main()
