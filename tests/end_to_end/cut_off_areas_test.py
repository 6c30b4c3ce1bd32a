"""Isochrones where a closure cuts off a long street, on a cluster whose nodes each hold only some regions."""

import json
import unittest

from harness import ClusterTest, post, succeed, wait_for
from polygons import covers

BLOCKS = 40
STREET_ROW = -2


def place(column, row):
    return {"lon": round(10 + column / 500, 7), "lat": round(45 + row / 700, 7)}


class CutOffStreet(ClusterTest):
    region_segments = 100
    node_flags = ("--max-segments", 300, "--snapshot-period", 1)

    @classmethod
    def draw_roads(cls):
        """Way 1 joins a fast street to two slow ones beside it. So does a private drive at each block."""
        ways = [([(x, 0), (x, STREET_ROW)], ("access", "private" if x else "yes")) for x in range(BLOCKS)]
        ways += [([(x, 0), (x, 1)], ("maxspeed", "5")) for x in range(BLOCKS)]
        for row, kmh in [(STREET_ROW, "50"), (0, "5"), (1, "5")]:
            ways.append(([(x, row) for x in range(BLOCKS)], ("maxspeed", kmh)))
        nodes = {spot: id for id, spot in enumerate(sorted({spot for spots, _ in ways for spot in spots}), 1)}
        xml = ['<node id="{}" lon="{lon}" lat="{lat}"/>'.format(id, **place(*spot)) for spot, id in nodes.items()]
        for id, (spots, (key, value)) in enumerate(ways, 1):
            xml += [f'<way id="{id}">', *(f'<nd ref="{nodes[spot]}"/>' for spot in spots)]
            xml.append(f'<tag k="highway" v="residential"/><tag k="{key}" v="{value}"/></way>')
        (cls.folder / "roads.osm").write_text(f'<osm version="0.6">{"".join(xml)}</osm>')
        return cls.folder / "roads.osm"

    @classmethod
    def setUpClass(cls):
        super().setUpClass()

        def time_ms():
            return post(cls.url, "Route", {"points": [place(20, 1), place(20.5, STREET_ROW)]})[1].get("durationMs")

        by_the_link = wait_for("a route", time_ms)
        succeed("override", "close", "link", "--way", 1, "--for", "1h", "--url", cls.url)
        wait_for("the closure", lambda: time_ms() not in (None, by_the_link))

    def check_area(self, point, others, inbound):
        sources, targets = (others, [point]) if inbound else ([point], others)
        times_ms = self.call("Matrix", {"sources": sources, "targets": targets})["durationsMs"]
        limit_ms = sorted(times_ms)[30]
        for url in self.urls:
            reply = self.call("Isochrone", {"point": point, "seconds": [limit_ms // 1000], "inbound": inbound}, url)
            (area,) = json.loads(reply["geojson"])["features"]
            for other, ms in zip(others, times_ms):
                if abs(ms / limit_ms - 1) > 0.1:
                    self.assertEqual(covers(area, other.values()), ms < limit_ms, other)

    def test_an_inbound_area_uses_every_way_in(self):
        self.check_area(place(1.5, STREET_ROW), [place(x, 1) for x in range(BLOCKS)], inbound=True)

    def test_an_outbound_area_follows_the_street_over_borders(self):
        self.check_area(place(1.5, 0), [place(x + 0.5, STREET_ROW) for x in range(BLOCKS - 1)], inbound=False)


if __name__ == "__main__":
    unittest.main()
