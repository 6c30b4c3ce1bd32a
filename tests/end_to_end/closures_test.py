"""A shut-in town is let out only while that draws nobody else, and a map that cannot be served is refused."""

import lzma
import math
import unittest
from pathlib import Path

from harness import ClusterTest, as_admin, post, run, succeed, wait_for

BRIDGE_OUT, STREET = 1, 2


def at(east, north):
    return {"lon": round(10 + east / 78627, 7), "lat": round(45 + north / 111195, 7)}


def grid(west, south, columns, rows):
    spots = [[(west + 100 * i, south + 100 * j) for i in range(columns)] for j in range(rows)]
    return [(line, "no") for line in [*spots, *zip(*spots)]]


def osm_of(ways):
    ids = {spot: id for id, spot in enumerate(dict.fromkeys(spot for line, _ in ways for spot in line), 1)}
    text = ['<node id="{}" lon="{lon}" lat="{lat}"/>'.format(id, **at(*spot)) for spot, id in ids.items()]
    for id, (line, one_way) in enumerate(ways, 1):
        nodes = "".join(f'<nd ref="{ids[spot]}"/>' for spot in line)
        text.append(f'<way id="{id}">{nodes}<tag k="highway" v="residential"/><tag k="oneway" v="{one_way}"/></way>')
    return f'<osm version="0.6">{"".join(text)}</osm>'


def hub():
    """600 roads at one junction. hub_of_0.5.0.map.xz is what that release built from it."""
    angles = [road * math.tau / 600 for road in range(600)]
    return osm_of([([(0, 0), (900 * math.cos(angle), 900 * math.sin(angle))], "no") for angle in angles])


class ClosuresTest(ClusterTest):
    node_flags = ("--snapshot-period", 1)

    @classmethod
    def draw_roads(cls):
        """One street joins two parts of a mainland. From its ends, one bridge leads to a town and one back."""
        links = [([(0, 1000), (-500, 1000)], "yes"), ([(-500, 1100), (-500, 1000)], "no")]
        links.append(([(-500, 1100), (0, 1100)], "yes"))
        osm = cls.folder / "town.osm"
        osm.write_text(osm_of(links + grid(-4000, 0, 36, 11) + grid(-4000, 1100, 36, 25) + grid(0, 0, 20, 20)))
        return osm

    def override(self, verb, name, *words):
        succeed("override", verb, name, *words, "--url", self.url)

        def is_done():
            status, reply = post(self.url, "ListOverrides", {}, headers=as_admin())
            self.assertEqual(status, 200, reply)
            listed = {one["name"]: one for one in reply.get("overrides", [])}
            return name not in listed if verb == "remove" else listed.get(name, {}).get("inEffect")

        wait_for(f"{verb} {name}", is_done)

    def times(self):
        """Along the mainland, and from the town."""
        trips = {"sources": [at(-950, 1500), at(950, 1000)], "targets": [at(-950, 500)]}
        return self.call("Matrix", trips)["durationsMs"]

    def test_a_jam_sends_nobody_over_a_closed_bridge(self):
        usual = self.times()
        self.override("close", "bridge", "--way", BRIDGE_OUT, "--for", "1h")
        along, from_town = self.times()
        self.assertEqual(along, usual[0])
        self.assertGreaterEqual(from_town, usual[1])

        self.override("speed", "jam", "--kmh", 0.5, "--way", STREET, "--for", "1h")
        jammed = wait_for("the jam", lambda: (times := self.times())[0] != along and times)
        self.assertGreater(jammed[0], 720_000)
        self.assertEqual(jammed[1], -1)

        self.override("remove", "jam")
        wait_for("the town's way out", lambda: self.times() == [along, from_town])

    def test_build_refuses_a_map_that_cannot_be_served_and_keeps_the_earlier_file(self):
        (self.folder / "hub.osm").write_text(hub())
        out = self.folder / "earlier.map"
        out.write_text("earlier")
        done = run("map", "build", self.folder / "hub.osm", "--out", out)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("cannot be served", done.stderr)
        self.assertEqual([file.read_text() for file in self.folder.glob("earlier.map*")], ["earlier"])

    def test_stage_refuses_such_a_map_of_an_earlier_release(self):
        file = self.folder / "hub.map"
        file.write_bytes(lzma.decompress(Path(__file__).with_name("hub_of_0.5.0.map.xz").read_bytes()))
        done = run("map", "stage", file, "--url", self.url)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn("cannot be served", done.stderr)
        self.assertIn("no map is staged", run("map", "switch", "--url", self.url).stderr)


if __name__ == "__main__":
    unittest.main()
