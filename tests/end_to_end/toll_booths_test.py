"""A toll booth's own road ends at points that OSM lacks. Callers, who know only OSM's nodes, must not notice."""

import csv
import json
import unittest

from harness import ClusterTest, get, succeed


def lon_at(metres):
    return 10 + metres / 111_195


class TollBooths(ClusterTest):
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        """A way has nodes 1 to 5, which are 200 m apart. Nodes 2 and 4 are booths, and a street branches off at 4."""
        booth = '<tag k="barrier" v="toll_booth"/>'
        nodes = [
            f'<node id="{n}" lon="{lon_at(200 * n):.7f}" lat="0.01">{booth * (n in (2, 4))}</node>' for n in range(1, 6)
        ]
        nodes.append(f'<node id="6" lon="{lon_at(800):.7f}" lat="0.012"/>')
        ways = [
            f'<way id="{way}">' + "".join(f'<nd ref="{n}"/>' for n in refs) + '<tag k="highway" v="primary"/></way>'
            for way, refs in ((1, range(1, 6)), (2, (4, 6)))
        ]
        (cls.folder / "street.osm").write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        return cls.folder / "street.osm"

    def osrm(self, service, *metres, options=""):
        places = ";".join(f"{lon_at(one):.7f},0.01" for one in metres)
        return json.loads(get(f"{self.url}/{service}/v1/car/{places}?{options}")[1])

    def test_annotations_have_each_node_once(self):
        for metres, nodes in ((300, 900), [1, 2, 3, 4, 5]), ((900, 300), [5, 4, 3, 2, 1]):
            (route,) = self.osrm("route", *metres, options="annotations=true&overview=full&geometries=geojson")[
                "routes"
            ]
            annotation = route["legs"][0]["annotation"]
            self.assertEqual(annotation["nodes"], nodes)
            self.assertEqual([round(one) for one in annotation["distance"]], [100, 200, 200, 100])
            self.assertEqual(len(route["geometry"]["coordinates"]), len(nodes))

    def test_the_nearest_road_lies_between_two_nodes(self):
        for metres, nodes in (398, [1, 2]), (402, [2, 3]):
            self.assertEqual(sorted(self.osrm("nearest", metres)["waypoints"][0]["nodes"]), nodes)

    def test_each_exported_road_has_a_key_of_its_own(self):
        succeed("speeds", "export", "--url", self.url, "--out", self.folder / "export")
        (roads,) = (self.folder / "export/roads").iterdir()
        keys = [row["road"] for row in csv.DictReader(roads.read_text().splitlines())]
        self.assertEqual(len(keys), 16)
        self.assertEqual(len(set(keys)), len(keys))


if __name__ == "__main__":
    unittest.main()
