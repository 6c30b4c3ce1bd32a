"""The live map: over plain HTTP on an ordinary cluster, and in a real browser on one that is set up as the demo."""

import contextlib
import http.client
import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path
from urllib.parse import urlsplit
from xml.sax.saxutils import quoteattr

from harness import PATIENCE_S, ClusterTest, command, free_ports, stop, succeed, wait_for

ORDER = "/kestrel.web.pb.Web/Order"
JAMS = "/kestrel.web.pb.Web/Jams"
CLEAR = {"line": "clear"}
ROAD_NAME = "<img src=x onerror=alert(1)> & Sons"
TOKEN = "a-token-for-queries-only"
SECRET = "a-secret-that-opens-everything"


def status_of(url, path, body=None, headers=None, verb="GET"):
    with contextlib.closing(http.client.HTTPConnection(urlsplit(url).netloc, timeout=PATIENCE_S)) as connection:
        headers = {"Content-Type": "application/json", **(headers or {})}
        verb, text = (verb, None) if body is None else ("POST", json.dumps(body))
        connection.request(verb, path, text, headers)
        return connection.getresponse().status


def grid_town(size=21):
    """OSM XML of main roads about 200 m apart, two of which cross at 10,45, and of one far street."""
    xml = ['<osm version="0.6">']
    for i in range(size * size):
        east, north = i % size - size // 2, i // size - size // 2
        xml.append(f'<node id="{i + 1}" lon="{10 + east * 0.0025:.4f}" lat="{45 + north * 0.002:.4f}"/>')
    rows = [range(row * size, (row + 1) * size) for row in range(size)]
    for way, nodes in enumerate(rows + list(zip(*rows)), 1):
        xml += [f'<way id="{way}">', *(f'<nd ref="{i + 1}"/>' for i in nodes)]
        xml.append(f'<tag k="highway" v="secondary"/><tag k="name" v={quoteattr(ROAD_NAME)}/></way>')
    # A long dead end with a toll leads there from the middle of the west side.
    street = [size // 2 * size + 1, 1001, 1002]
    xml[1:1] = [f'<node id="{node}" lon="{lon}" lat="45"/>' for node, lon in zip(street[1:], (9.962, 9.955))]
    for way, nodes in ((1001, street[:2]), (1002, street[1:])):
        xml += [f'<way id="{way}">', *(f'<nd ref="{node}"/>' for node in nodes)]
        xml.append('<tag k="toll" v="yes"/>' if way == 1001 else "")
        xml.append('<tag k="highway" v="residential"/><tag k="access" v="destination"/></way>')
    return "\n".join(xml) + "</osm>"


class OrdinaryCluster(ClusterTest):
    def test_every_node_serves_the_page_and_starts_drawing_only_when_asked(self):
        for node in self.nodes:
            threads = Path(f"/proc/{node['pid']}/task")
            self.assertEqual(status_of(node["url"], "/"), 200)
            self.assertNotIn("web\n", [name.read_text() for name in threads.glob("*/comm")])
            self.assertEqual(status_of(node["url"], "/web/tiles/speeds/0/0/0"), 200)
            self.assertIn("web\n", [name.read_text() for name in threads.glob("*/comm")])

    def test_refuses_what_is_no_tile(self):
        for tile in ("", "speeds/1/2/0", "speeds/16/0/0", "speeds/-1/0/0", "cells/1/4294967296/0", "x/0/0/0"):
            self.assertEqual(status_of(self.url, f"/web/tiles/{tile}"), 400, tile)

    def test_answers_head_as_get(self):
        self.assertEqual(status_of(self.url, "/", verb="HEAD"), 200)

    def test_takes_no_orders(self):
        self.assertEqual(status_of(self.url, ORDER, {"line": "jam"}), 501)


class DemoCluster(unittest.TestCase):
    profile = "car"

    @classmethod
    def setUpClass(cls):
        folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        (folder / "town.osm").write_text(grid_town())
        (folder / "token").write_text(TOKEN)
        (folder / "secret").write_text(SECRET)
        town, data, port = folder / "town.map", folder / "cluster", free_ports()
        succeed("map", "build", folder / "town.osm", "--out", town, "--profiles", cls.profile)
        cls.url, cls.simulator = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 9}"

        up = command("up", "--map", town, "--data", data, "--query", 1, "--port", port, "--allow-origin", "*")
        up += ["--query-token-file", folder / "token", "--secret-file", folder / "secret"]
        up += ["--", "--demo-simulator", cls.simulator]
        cls.addClassCleanup(stop, subprocess.Popen(up))
        wait_for("the cluster", (data / "cluster.json").exists)
        nodes = json.loads((data / "cluster.json").read_text())["nodes"]
        (cls.pid,) = [node["pid"] for node in nodes if node["url"] == cls.url]
        simulate = command("simulate", "--map", town, "--url", cls.url, "--token-file", folder / "secret")
        simulate += ["--drivers", "4000", "--listen", cls.simulator, "--profile", cls.profile]
        cls.addClassCleanup(stop, subprocess.Popen(simulate, stdin=subprocess.DEVNULL))
        wait_for(
            "the simulator", lambda: status_of(cls.url, ORDER, CLEAR, {"Authorization": f"Bearer {SECRET}"}) == 200
        )

    def browse(self, script, *arguments):
        browser = shutil.which("chromium")
        self.assertTrue(browser, "chromium is not on the PATH")
        subprocess.run(["node", Path(__file__).with_name(script), browser, self.url, TOKEN, *arguments], check=True)


class Demo(DemoCluster):
    def test_tiles_need_the_query_token(self):
        self.assertEqual(status_of(self.url, "/web/tiles/speeds/0/0/0"), 401)

    def test_jams_are_listed_for_the_query_token_and_not_without(self):
        self.assertEqual(status_of(self.url, JAMS, {}), 401)
        self.assertEqual(status_of(self.url, JAMS, {}, {"Authorization": f"Bearer {TOKEN}"}), 200)

    def test_another_site_can_give_no_orders_even_if_it_may_query(self):
        for headers in ({"Origin": "https://elsewhere.example"}, {"Host": "rebound.example"}):
            self.assertEqual(status_of(self.simulator, ORDER, CLEAR, headers), 403, headers)
            self.assertEqual(status_of(self.url, ORDER, CLEAR, {"Authorization": f"Bearer {TOKEN}", **headers}), 403)


class Page(DemoCluster):
    def test_in_a_browser(self):
        self.browse("live_map_browser.js", SECRET, ROAD_NAME, str(self.pid))


class PageOnOtherScreens(DemoCluster):
    def test_in_a_browser(self):
        self.browse("live_map_screens.js")


class PageWithoutCars(DemoCluster):
    profile = "motorbike"

    def test_clicks_are_answered(self):
        self.browse("live_map_profile.js")


if __name__ == "__main__":
    unittest.main()
