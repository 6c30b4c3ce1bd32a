"""What a command sends to an http URL beyond loopback. The test has a network of its own, so nothing leaves it."""

import http.server
import os
import tempfile
import threading
import unittest
from pathlib import Path

from containers import HOST, main
from harness import run
from known_bug import expect_known_bug

TOKEN = "a-token-of-this-test-only"

os.environ.pop("KESTREL_TRUSTED_NETWORK", None)


class TokenInClear(unittest.TestCase):
    def is_token_sent_to(self, host):
        heads = []

        class Refuser(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                heads.append(str(self.headers))
                self.rfile.read(int(self.headers.get("Content-Length", 0)))
                self.send_error(401)

            do_GET = do_POST

        token = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="kestrel-"))) / "token"
        token.write_text(TOKEN)
        with http.server.ThreadingHTTPServer((host, 0), Refuser) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            run("status", "--url", f"http://{host}:{server.server_port}", "--token-file", token)
            server.shutdown()
        return any(TOKEN in head for head in heads)

    def test_a_command_sends_its_token_over_plain_http_only_on_loopback(self):
        self.assertTrue(self.is_token_sent_to("127.0.0.1"))
        expect_known_bug("command-sends-token-in-clear", not self.is_token_sent_to(HOST))


if __name__ == "__main__":
    main()
