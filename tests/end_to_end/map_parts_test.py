"""Query and traffic nodes that have only parts of the map answer as those that have all of it."""

import itertools
import json
import random
import re
import shutil
import tempfile
import time
import unittest
from pathlib import Path

from harness import command, free_ports, get, post, succeed, wait_for
from local_cluster import PORTS_OF_NODE, LocalCluster


def without_snapshots(reply):
    if isinstance(reply, dict):
        return {key: without_snapshots(value) for key, value in reply.items() if not key.startswith("snapshot")}
    return [without_snapshots(item) for item in reply] if isinstance(reply, list) else reply


def draw_strip(columns=20, rows=1600):
    """A grid of streets, 350 km from south to north, so that little of it is near any one region."""
    shift = random.Random(1).random
    nodes = [range(1 + row * columns, 1 + (row + 1) * columns) for row in range(rows)]
    text = ['<osm version="0.6">']
    for node in range(rows * columns):
        lat, lon = 45 + 0.002 * (node // columns + shift() / 3), 10 + 0.003 * (node % columns + shift() / 3)
        text.append(f'<node id="{node + 1}" version="1" lat="{lat:.7f}" lon="{lon:.7f}"/>')
    for way, along in enumerate([*nodes, *zip(*nodes)], 1):
        refs = "".join(f'<nd ref="{node}"/>' for node in along)
        text.append(f'<way id="{way}" version="1">{refs}<tag k="highway" v="residential"/></way>')
    return "\n".join([*text, "</osm>"])


class PartsCluster(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = cls.folder = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="kestrel-")))
        cls.map, cls.next_map = folder / "first.map", folder / "next.map"
        (folder / "roads.osm").write_text(draw_strip())
        for file, region_segments in ((cls.map, 40_000), (cls.next_map, 20_000)):
            succeed("map", "build", folder / "roads.osm", "--out", file, "--region-segments", region_segments)
        regions = json.loads(succeed("map", "info", cls.map, "--json"))["regions"]
        cls.places = [{"lon": region["lon"], "lat": region["lat"]} for region in regions]

        first_port = free_ports()
        ports = iter(range(first_port, first_port + 100, PORTS_OF_NODE))
        cls.flags = ["--max-segments", "45000", "--snapshot-period", "1", "--stop-delay", "0.1"]
        cluster = cls.cluster = LocalCluster(Path(command()[0]).parent, cls.map, folder, ports, cls.flags)
        cls.addClassCleanup(lambda: cluster.stop(list(cluster.nodes)))
        for name in map(cluster.add, ("ingest", "traffic", *["query"] * 4)):
            cluster.nodes[name].data = folder / name / "data"  # As on a machine of its own.
            (folder / name).mkdir()
        cluster.members = ["ingest-0"]
        cls.queries = cluster.named("query")
        cluster.start(cluster.everyone())
        cluster.init()
        cls.close_roads_at(cls.places[2])
        cls.expected = cls.answers()
        cls.times_to_first = cls.answer("Matrix", {"sources": cls.places, "targets": cls.places[:1]})["durationsMs"]

        cluster.stop(cluster.everyone())
        cls.flags += ["--whole-map-size", "0"]
        cluster.start(["ingest-0"])
        wait_for("a leader", lambda: "\nkestrel_controller 1" in get(cluster.urls(["ingest-0"]) + "/metrics")[1])
        cluster.map_file = folder / "absent.map"
        for name in ("traffic-0", *cls.queries):
            shutil.rmtree(cls.maps_of(name))
            cluster.start([name])

    @classmethod
    def maps_of(cls, name):
        return cls.cluster.nodes[name].data / "maps"

    @staticmethod
    def osrm_routes(url):
        def ask():
            status, text = get(url)
            assert status == 200 or "lack of a lease" in text, (status, text)
            return status == 200 and json.loads(text)["routes"]

        return wait_for("a route", ask)

    @classmethod
    def answer(cls, method, body, name="query-0"):
        def ask():
            status, reply = post(cls.cluster.nodes[name].url, method, body)
            assert not any("error" in result for result in reply.get("results", [])), reply
            return status == 200 and reply

        return wait_for(f"an answer to {method}", ask)

    @classmethod
    def close_roads_at(cls, place):
        box = ",".join(str(place[axis] + side) for side in (-0.004, 0.004) for axis in ("lon", "lat"))
        words = ["override", "close", "works", "--for", "1h", f"--box={box}", "--url", cls.cluster.urls(["ingest-0"])]
        wait_for("the order", lambda: cls.cluster.command(*words).returncode == 0)
        wait_for("the closure", lambda: "moved" in cls.answer("Matrix", {"sources": [place], "targets": [place]}))

    @classmethod
    def answers(cls):
        wait_for("the nodes", lambda: all(map(cls.cluster.is_ready, cls.cluster.everyone())))
        ends = list(zip(cls.places, cls.places[2:] + cls.places[:2]))
        replies = [cls.answer("Batch", {"calls": [{"route": {"points": pair}} for pair in ends[:2]]})]
        hints = [""] * len(cls.places)
        for step in range(1, 4):
            fixes = [place | {"lat": place["lat"] + 0.0003 * step, "unixMs": 4000 * step} for place in cls.places]
            points = [fix | {"previousHint": hint} for fix, hint in zip(fixes, hints)]
            replies.append(cls.answer("Place", {"points": points}))
            hints = [placement["hint"] for placement in replies[-1]["placements"]]
        for start, end in ends:
            finishing = [start | {"via": [place]} for place in cls.places]
            replies.append(cls.answer("Matrix", {"sources": finishing, "targets": [end], "withDistances": True}))
            route = cls.answer("Route", {"points": [start, end], "withSegmentTimes": True})
            way = {"segments": route["segments"], "map": route["snapshot"]["map"]}
            hinted = [{**point, "hint": hint} for point, hint in zip((start, end), route.pop("hints", ["", ""]))]
            replies += [route, cls.answer("Matrix", {"sources": hinted[:1], "targets": hinted[1:]})]
            replies.append(cls.answer("Route", {"points": [start, end]}))
            replies.append(cls.answer("Navigate", {"position": start, "destination": end, **way})["current"])
            url = f"{cls.cluster.nodes['traffic-0'].url}/route/v1/car/{start['lon']},{start['lat']};"
            url += f"{end['lon']},{end['lat']}?steps=true&overview=full&geometries=geojson"
            replies.append(cls.osrm_routes(url))
            line = replies[-1][0]["geometry"]["coordinates"]
            replies.append(cls.answer("Match", {"fixes": [{"lon": lon, "lat": lat} for lon, lat in line[::2]]}))
        return without_snapshots(replies)

    def total(self, metric):
        pages = (get(self.cluster.urls([name]) + "/metrics")[1] for name in self.queries)
        return sum(float(re.search(rf"^{metric} (.*)", page, re.M)[1]) for page in pages)

    def holder_of_one_region(self):
        status = self.cluster.command("status", "--json", "--url", self.cluster.urls(["ingest-0"])).stdout
        held = [name for region in json.loads(status or "{}").get("regions", []) for name in region.get("replicas", [])]
        return next((name for name in self.queries if held.count(name) == 1), None)


class MapParts(PartsCluster):
    """The tests share a cluster, and run in the order of their names."""

    def test_1_a_query_node_stores_only_a_part_of_the_map(self):
        wait_for("the nodes", lambda: all(map(self.cluster.is_ready, self.cluster.everyone())))
        for name in self.queries:
            self.assertEqual({file.suffix for file in self.maps_of(name).iterdir()}, {".index", ".parts"})
        # The first nodes to join were given more regions than they kept.
        name = type(self).emptied = wait_for("a node with one region", self.holder_of_one_region)
        self.cluster.stop([name])
        shutil.rmtree(self.maps_of(name))
        self.cluster.start([name])
        wait_for("the new node", lambda: self.cluster.is_ready(name))
        stored = next(self.maps_of(name).glob("*.parts")).stat().st_blocks * 512
        self.assertLess(stored, 0.8 * self.map.stat().st_size)

    def test_1_trips_and_routes_to_far_regions_fetch_few_roads_and_hold_up_no_thread(self):
        ends = [place for place in self.places if place != self.places[2]]
        had, waits = self.total("kestrel_map_bytes"), self.total("kestrel_map_waits_total")
        for start, end in itertools.permutations(ends, 2):
            self.answer("Matrix", {"sources": [start], "targets": [end], "withDistances": True})
            self.answer("Route", {"points": [start, end]})
            self.answer("Place", {"points": [start, end]})
        self.assertLess(self.total("kestrel_map_bytes") - had, 0.1 * self.map.stat().st_size)
        self.assertEqual(self.total("kestrel_map_waits_total"), waits)

    def test_1_with_far_drivers_who_are_finishing_a_matrix_fetches_few_roads_too(self):
        ends = [place for place in self.places if place != self.places[2]]
        had, waits = self.total("kestrel_map_bytes"), self.total("kestrel_map_waits_total")
        for start, end in itertools.permutations(ends, 2):
            finishing = start | {"via": [start | {"lat": start["lat"] + 0.004, "dwellMs": 45_000}]}
            self.answer("Matrix", {"sources": [end, finishing], "targets": [end], "withDistances": True})
        self.assertLess(self.total("kestrel_map_bytes") - had, 0.1 * self.map.stat().st_size)
        self.assertEqual(self.total("kestrel_map_waits_total"), waits)

    def test_2_calls_across_regions_get_their_roads_from_peers_when_the_ingest_node_is_lost(self):
        call = {"sources": self.places, "targets": self.places[:1], "minSnapshot": 1}
        for place in self.places:
            self.answer("Route", {"points": [place, place]})
        self.cluster.stop(["ingest-0"])
        had = self.total("kestrel_map_bytes")
        without_ingest = self.answer("Matrix", call)["durationsMs"]
        self.answer("Route", {"points": self.places, "withSteps": True, "minSnapshot": 1}, self.emptied)
        fetched = self.total("kestrel_map_bytes") - had
        self.cluster.start(["ingest-0"])
        self.assertGreater(fetched, 0)
        self.assertEqual(without_ingest, self.times_to_first)

    def test_3_answers_equal_those_from_the_whole_map(self):
        self.assertEqual(self.answers(), self.expected)

    def test_4_nodes_that_were_killed_while_fetching_or_have_damaged_parts_answer_alike(self):
        self.cluster.stop(self.queries)
        shutil.rmtree(self.maps_of("query-0"))
        self.cluster.start(["query-0"])
        while not list(self.maps_of("query-0").glob("*.parts")):
            self.assertIsNone(self.cluster.nodes["query-0"].process.poll())
            time.sleep(0.001)
        self.cluster.stop(["query-0"])
        for name in self.queries[1:]:
            with next(self.maps_of(name).glob("*.parts")).open("r+b") as parts:
                for offset in range(0, self.map.stat().st_size, 150_000):
                    parts.seek(offset)
                    parts.write(b"\x55" * 2000)
        next(self.maps_of("query-2").glob("*.index")).write_text("torn")
        self.cluster.start(self.queries)
        self.assertEqual(self.answers(), self.expected)

    def test_4_when_all_restart_each_query_node_gets_the_regions_that_its_folder_names(self):
        def regions_by_node():
            status = self.cluster.command("status", "--json", "--url", self.cluster.urls(["ingest-0"])).stdout
            replicas = [region.get("replicas", []) for region in json.loads(status or "{}").get("regions", [])]
            return [{at for at, names in enumerate(replicas) if name in names} for name in self.queries]

        shares = [self.cluster.nodes[name].data / "share" for name in self.queries]
        wait_for("the shares", lambda: all(regions_by_node()) and all(map(Path.exists, shares)))
        before = regions_by_node()
        self.cluster.stop(self.cluster.everyone())
        # Each node gets another's file, so that no dealing by name could give the same result.
        contents = [share.read_bytes() for share in shares]
        for share, content in zip(shares, contents[1:] + contents[:1]):
            share.write_bytes(content)
        self.cluster.start(self.cluster.everyone())
        self.assertEqual(self.answers(), self.expected)
        self.assertEqual(regions_by_node(), before[1:] + before[:1])

    def test_5_staging_again_brings_back_a_map_of_which_only_parts_are_left(self):
        stage = ["map", "stage", self.next_map, "--url", self.cluster.urls(["ingest-0"]), "--timeout", "60"]
        self.assertEqual(self.cluster.command(*stage).returncode, 0)
        self.cluster.stop(["ingest-0"])
        next_id = json.loads(succeed("map", "info", self.next_map, "--json"))["id"]
        (self.maps_of("ingest-0") / f"{next_id}.map").unlink()
        self.cluster.start(["ingest-0"])
        status = ["status", "--url", self.cluster.urls(["ingest-0"])]
        wait_for("the loss", lambda: "no node has map" in self.cluster.command(*status).stdout)
        done = self.cluster.command(*stage)
        self.assertEqual(done.returncode, 0, done.stderr)

    def test_5_the_cluster_switches_maps(self):
        start, end = self.places[0], self.places[-1]
        route = self.answer("Route", {"points": [start, end], "withPositions": True})
        trip = {"position": start, "destination": end, "map": route["snapshot"]["map"]}
        trip.update(segments=route["segments"], progress=route["progress"])
        for words in (["stage", self.next_map], ["switch"]):
            done = self.cluster.command("map", *words, "--url", self.cluster.urls(["ingest-0"]))
            self.assertEqual(done.returncode, 0, done.stderr)
        reply = self.answer("Matrix", {"sources": self.places, "targets": self.places[:1]})
        self.assertEqual(reply["snapshot"]["map"], json.loads(succeed("map", "info", self.next_map, "--json"))["id"])
        self.assertEqual(reply["durationsMs"], self.times_to_first)
        self.assertEqual([file for name in self.queries for file in self.maps_of(name).glob("*.map")], [])

        # The very first call waits for the new map's roads along the route.
        current = self.answer("Navigate", trip)["current"]
        self.assertNotIn("problem", current)
        self.assertEqual((current["distanceM"], current["durationMs"]), (route["distanceM"], route["durationMs"]))
        self.assertIn("segments", current)

    def test_6_a_node_beside_another_shares_its_file(self):
        for neighbour, suffix in (("ingest-0", ".map"), ("query-0", ".parts")):
            name = self.cluster.add("query")
            self.cluster.nodes[name].data = self.folder / neighbour / name
            self.cluster.start([name])
            file = wait_for("its file", lambda: next(self.maps_of(name).glob(f"*{suffix}"), None))  # noqa: B023
            self.assertTrue(file.samefile(self.maps_of(neighbour) / file.name))
        self.assertEqual(self.cluster.crashes, [])


class FarPoints(PartsCluster):
    def test_with_points_that_are_off_the_roads_or_moved_no_call_reads_a_part_unasked(self):
        wait_for("the nodes", lambda: all(map(self.cluster.is_ready, self.cluster.everyone())))
        waits = self.total("kestrel_map_waits_total")
        for start, end in itertools.permutations(self.places, 2):
            off_road = {"lon": 9.89, "lat": end["lat"] + 0.1, "radiusM": 10_000}
            self.answer("Matrix", {"sources": [start], "targets": [end, off_road]})
        for start in self.places:
            self.answer("Isochrone", {"point": start, "seconds": [120]})
        self.assertEqual(self.total("kestrel_map_waits_total"), waits)


class Tours(PartsCluster):
    def test_a_tour_over_all_parts_is_followed_across_a_map_switch(self):
        wait_for("the nodes", lambda: all(map(self.cluster.is_ready, self.cluster.everyone())))
        start, *stops, end = points = [self.places[0], *(place | {"dwellMs": 600_000} for place in self.places[:0:-1])]
        route = self.answer("Route", {"points": points, "withPositions": True})
        trip = {"position": start, "stops": stops, "destination": end, "map": route["snapshot"]["map"]}
        trip.update(segments=route["segments"], progress=route["progress"])
        for words in (["stage", self.next_map], ["switch"]):
            done = self.cluster.command("map", *words, "--url", self.cluster.urls(["ingest-0"]))
            self.assertEqual(done.returncode, 0, done.stderr)
        for name in self.queries:
            current = self.answer("Batch", {"calls": [{"navigate": trip}]}, name)["results"][0]["navigate"]["current"]
            self.assertIn("segments", current)
            self.assertEqual([leg["arrivalMs"] for leg in current["legs"]], [leg["arrivalMs"] for leg in route["legs"]])


class LaterClosures(PartsCluster):
    def test_a_far_pickup_is_moved(self):
        wait_for("the nodes", lambda: all(map(self.cluster.is_ready, self.cluster.everyone())))
        waits = self.total("kestrel_map_waits_total")
        closes = (int(time.time()) // 3600 + 48) * 3_600_000
        shut = [place | {"lat": place["lat"] + 0.02} for place in self.places]
        for number, place in enumerate(shut):
            box = ",".join(str(place[axis] + side) for side in (-0.004, 0.004) for axis in ("lon", "lat"))
            words = ["override", "close", f"later{number}", "--from", str(closes), "--for", "24h", f"--box={box}"]
            done = self.cluster.command(*words, "--url", self.cluster.urls(["ingest-0"]))
            self.assertEqual(done.returncode, 0, done.stderr)
        for start, end in zip(self.places, shut[1:] + shut[:1]):
            trip = {"sources": [start], "targets": [end], "departUnixMs": closes}
            wait_for("the closure", lambda: "moved" in self.answer("Matrix", trip))  # noqa: B023
        self.assertEqual(self.total("kestrel_map_waits_total"), waits)


if __name__ == "__main__":
    unittest.main()
