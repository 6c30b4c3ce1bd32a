"""A node that is stopping tells the callers on kept connections to move, so that its exit cuts none of their calls."""

import contextlib
import subprocess
import unittest

from harness import ClusterTest, command, connect, get, wait_for


class StoppingNode(ClusterTest):
    query_nodes = 1

    def test_it_tells_a_caller_that_numbers_its_calls_to_move(self):
        address = f"127.0.0.1:{self.port + 150}"
        ingest = ",".join(node["url"] for node in self.nodes if node["role"] == "ingest")
        place = ["--map", self.map, "--data", self.folder / "new", "--listen", address, "--ingest", ingest]
        # It outlasts the test, so nothing here races with its exit.
        node = subprocess.Popen(command("node", "--role", "query", "--name", "new", *place, "--stop-delay", 600))
        self.addCleanup(node.wait)
        self.addCleanup(node.kill)
        url = f"http://{address}"
        wait_for("the node", lambda: get(f"{url}/ready")[0] == 200)

        def is_told_to_move(connection, fields):
            connection.request("GET", "/live", headers=fields)
            reply = connection.getresponse()
            reply.read()
            self.assertEqual((reply.status, reply.getheader("Kestrel-Call")), (200, fields.get("Kestrel-Call")))
            return reply.will_close

        plain, numbered = (self.enterContext(contextlib.closing(connect(url))) for _ in range(2))
        self.assertFalse(is_told_to_move(plain, {}))
        self.assertFalse(is_told_to_move(numbered, {"Kestrel-Call": "1"}))
        node.terminate()
        wait_for("the plain caller to be told", lambda: is_told_to_move(plain, {}))
        self.assertTrue(is_told_to_move(numbered, {"Kestrel-Call": "2"}))


if __name__ == "__main__":
    unittest.main()
