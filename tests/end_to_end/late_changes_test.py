"""A change that waits in a frozen node's socket does not undo one that was acknowledged after its caller had gone."""

import contextlib
import http.client
import json
import os
import signal
import unittest
from urllib.parse import urlsplit

from harness import ClusterTest, as_admin, post, succeed, wait_for


class LateChanges(ClusterTest):
    node_flags = ("--snapshot-period", 1)

    def change(self, name, *more, url=None):
        box = "{0},{1},{2},{3}".format(*(self.middles[0][axis] + by for by in (-0.01, 0.01) for axis in ("lon", "lat")))
        return succeed(
            "override", "speed", name, "--kmh", 9, f"--box={box}", "--for", "1h", *more, "--url", url or self.url
        )

    def listed(self):
        reply = post(self.url, "ListOverrides", {}, headers=as_admin())[1]
        return {one["name"] for one in reply.get("overrides", []) if one.get("inEffect")}

    def test_it_is_dropped(self):
        ingest = [node for node in self.nodes if node["role"] == "ingest"]
        for node in (ingest[-1], [node for node in self.nodes if node["role"] == "query"][-1]):
            name = f"late at {node['name']}"
            os.kill(node["pid"], signal.SIGSTOP)
            try:
                with contextlib.closing(http.client.HTTPConnection(urlsplit(node["url"]).netloc)) as connection:
                    fields = {"Content-Type": "application/json", **as_admin()}
                    connection.request("POST", "/kestrel.v1.Kestrel/RemoveOverride", json.dumps({"name": name}), fields)
                self.change(name, url=ingest[0]["url"])
            finally:
                os.kill(node["pid"], signal.SIGCONT)
            # By the time that this has come through the same node, the removal would have too.
            wait_for(
                "the node", lambda: post(node["url"], "RemoveOverride", {"name": "none"}, headers=as_admin())[0] == 200
            )
            self.change(f"after {name}", url=node["url"])
            wait_for("the next change", lambda: f"after {name}" in self.listed())
            self.assertIn(name, self.listed())

    def test_names_and_notes_cannot_command_the_terminal(self):
        name, note = "csi \x9b2J", "Straße \x1b]0;title\x07\nworks: close"
        shown = r"csi \x9b2J: speed"
        self.assertIn(shown, self.change(name, "--note", note))
        wait_for("the override", lambda: name in self.listed())
        listing = succeed("override", "list", "--url", self.url)
        self.assertIn(r"(Straße \x1b]0;title\x07\x0aworks: close)", listing)
        self.assertIn(shown, listing)
        overrides = json.loads(succeed("override", "list", "--json", "--url", self.url))["overrides"]
        self.assertIn(note, [one.get("note") for one in overrides])
        self.assertEqual(succeed("override", "remove", name, "--url", self.url), "csi \\x9b2J: removed\n")


if __name__ == "__main__":
    unittest.main()
