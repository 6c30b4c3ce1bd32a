"""`load --osrm` against a server with osrm-routed's manners: one call at a time, and connections that it closes."""

import json
import re
import socketserver
import tempfile
import threading
import time
import unittest
from pathlib import Path

from harness import succeed

PLACES = r"[-\d.]+,[-\d.]+(;[-\d.]+,[-\d.]+)+"
CALL = re.compile(rf"GET /(table|route)/v1/driving/{PLACES}\?bearings=\S+ HTTP/1.1\r\n")
CALLS_PER_CONNECTION = 5


class Handler(socketserver.BaseRequestHandler):
    def handle(self):
        for number in range(1, CALLS_PER_CONNECTION + 1):
            received = b""
            while b"\r\n\r\n" not in received:
                if not (more := self.request.recv(65536)):
                    return
                received += more
            time.sleep(0.02)
            self.server.tokens.add(b"".join(re.findall(rb"(?i)authorization: Bearer (\S+)", received)).decode())
            good = CALL.match(received.decode()) and received.count(b"GET ") == 1
            status, body = (200, '{"code":"Ok"}') if good else (400, '{"code":"InvalidUrl"}')
            says_so = self.client_address[1] % 3 == 0  # Older versions announce the close, and newer ones do not.
            connection = "close" if number == CALLS_PER_CONNECTION and says_so else "keep-alive"
            head = f"HTTP/1.0 {status} X\r\nConnection: {connection}\r\nContent-Length: {len(body)}"
            self.request.sendall(f"{head}\r\n\r\n{body}".encode())


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 128


class OsrmLoad(unittest.TestCase):
    def test_no_call_is_lost_and_only_a_given_token_is_sent(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        succeed("map", "generate", "--segments", 10000, "--out", folder / "a.osm.pbf")
        succeed("map", "build", folder / "a.osm.pbf", "--out", folder / "a.map")
        server = self.enterContext(Server(("127.0.0.1", 0), Handler))
        server.tokens = set()
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)

        target = ("--map", folder / "a.map", "--osrm", "--url", f"http://127.0.0.1:{server.server_address[1]}")
        output = succeed("load", *target, "--saturate", 16, "--seconds", 2, "--deadline-ms", 30000, "--json")
        timings = json.loads(output.splitlines()[-1])["timings"]
        self.assertGreater(sum(timing["count"] for timing in timings), 16)
        self.assertEqual(sum(timing["failed"] for timing in timings), 0)
        self.assertEqual(server.tokens, {""})

        server.tokens.clear()
        (folder / "token").write_text("a-token-for-queries")
        given = ("--token-file", folder / "token")
        succeed("load", *target, *given, "--saturate", 1, "--seconds", 1, "--deadline-ms", 30000)
        self.assertIn("a-token-for-queries", server.tokens)


if __name__ == "__main__":
    unittest.main()
