"""What a command sends to an http URL beyond loopback. The test has a network of its own, so nothing leaves it."""

import http.server
import os
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from containers import HOST, main
from harness import run

TOKEN = "a-token-of-this-test-only"

os.environ.pop("KESTREL_TRUSTED_NETWORK", None)


class TokenInClear(unittest.TestCase):
    def is_token_sent_to(self, host, words=("status", "--url")):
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
            self.done = run(*words, f"http://{host}:{server.server_port}", "--token-file", token)
            server.shutdown()
        return any(TOKEN in head for head in heads)

    def test_a_command_sends_its_token_over_plain_http_only_on_loopback(self):
        self.assertTrue(self.is_token_sent_to("127.0.0.1"))
        commands = "status", "override list", "members list", "members forget", "drain query-0", "map rollback"
        for words in [*([*each.split(), "--url"] for each in commands), ["init", "--ingest"]]:
            with self.subTest(words):
                self.assertFalse(self.is_token_sent_to(HOST, words))
                self.assertIn("--trusted-network", self.done.stderr)

    def test_it_sends_it_further_on_a_network_that_is_called_trusted(self):
        self.assertTrue(self.is_token_sent_to(HOST, ("status", "--trusted-network", "--url")))
        with mock.patch.dict(os.environ, KESTREL_TRUSTED_NETWORK="1"):
            self.assertTrue(self.is_token_sent_to(HOST))


if __name__ == "__main__":
    main()
