"""Each answer is as old as the feed where its points lie."""

import json
import re
import subprocess
import threading
import time
import unittest

from harness import PATIENCE_S, ClusterTest, command, get, run, succeed, wait_for
from kafka_broker import Broker


class Feed(ClusterTest):
    node_flags = ("--degraded-after", 30)
    has_parked_phone = False

    def start_sending(self):
        self.cars = 400
        self.sent_s = 0
        stopped = threading.Event()
        sender = threading.Thread(target=self.send, args=[stopped])
        sender.start()
        self.addCleanup(sender.join)
        self.addCleanup(stopped.set)

    def start_feed(self):
        self.start_sending()
        wait_for("a fresh city", lambda: not self.reason(self.city, target=self.city))

    def send(self, stopped):
        # It begins with the last 90 s, from which the usual drivers are learned.
        start = time.time() - 90
        second = 0
        while not stopped.wait(max(start + second + 1 - time.time(), 0)):
            second += 1
            probes = [{"driver": "parked", **self.town}] if self.has_parked_phone else []
            for car in range(second % 4, self.cars, 4):
                east = (second * 10 + car * 37) % 900 / 100_000
                probes.append({"driver": f"car {car}", "lon": self.city["lon"] + east, "lat": self.city["lat"]})
            if probes:
                now = int((start + second) * 1000)
                self.call("PushProbes", {"probes": [{**probe, "unixMs": now} for probe in probes]})
            self.sent_s = second

    def reason(self, *sources, target):
        reply = self.call("Matrix", {"sources": sources, "targets": [target]})
        return reply["snapshot"].get("degradedReason", "")

    def problems(self):
        return [line for line in run("status", "--url", self.url).stdout.splitlines() if line.startswith("PROBLEM")]


class OneRegion(Feed):
    """A road runs 27 km east from the city to the town."""

    city, quiet_street, town = ({"lon": lon, "lat": 45} for lon in (10.001, 10.05, 10.34))

    @classmethod
    def draw_roads(cls):
        nodes = [f'<node id="{at + 1}" lon="{10 + at / 100:.2f}" lat="45"/>' for at in range(36)]
        road = '<way id="{0}"><nd ref="{0}"/><nd ref="{1}"/><tag k="highway" v="primary"/></way>'
        ways = [road.format(at, at + 1) for at in range(1, 36)]
        osm = cls.folder / "road.osm"
        osm.write_text(f'<osm version="0.6">{"".join(nodes + ways)}</osm>')
        return osm

    def test_a_town_without_probes_and_a_collapsed_feed_are_old(self):
        self.assertEqual(len(self.middles), 1)
        self.start_feed()
        self.assertEqual(self.reason(self.quiet_street, target=self.city), "")
        with self.subTest("a point off the map does not count"):
            self.assertEqual(self.reason(self.city, {"lon": 5, "lat": 5}, target=self.city), "")
        with self.subTest("a town that never had a probe"):
            self.assertIn("no recent probes", self.reason(self.town, target=self.town))
            self.assertIn("no recent probes", self.reason(self.city, self.town, target=self.city))

        time.sleep(5)
        self.cars, self.has_parked_phone = 20, True
        with self.subTest("a feed at 5%"):
            wait_for("an old city", lambda: "collapsed" in self.reason(self.city, target=self.city))
        with self.subTest("a PROBLEM line"):
            wait_for("the line", lambda: any("probe feed has stopped" in line for line in self.problems()))
            wait_for("the metric", lambda: re.search(r"\nkestrel_starved_places [1-9]", get(f"{self.url}/metrics")[1]))
        with self.subTest("one parked phone"):
            self.assertNotEqual(self.reason(self.town, target=self.town), "")

        self.cars = 400
        wait_for("a fresh city again", lambda: not self.reason(self.city, target=self.city))


class OperatorsNumber(Feed):
    node_flags = ("--usual-drivers", "4000", "--usual-drivers", "400@10.001,45,0.5")
    city = OneRegion.city
    draw_roads = classmethod(OneRegion.draw_roads.__func__)

    def test_a_feed_of_a_tenth_of_that_number_is_not_fresh(self):
        self.start_feed()
        self.assertIn("no recent probes", self.reason(OneRegion.quiet_street, target=self.city))


class Backfills(Feed):
    city = OneRegion.city
    draw_roads = classmethod(OneRegion.draw_roads.__func__)

    def old_trips(self, fleet):
        """Those of eight times the city's cars, 20 minutes ago."""
        start = int(time.time()) - 1200
        return [
            {
                "driver": f"{fleet} {car}",
                "unixMs": (start + 8 * fix) * 1000,
                "lon": self.city["lon"] + (80 * fix + car % 500) / 100_000,
                "lat": self.city["lat"],
                "sequence": fix,
            }
            for car in range(3200)
            for fix in range(4)
        ]

    def reason_once_covered(self, receipt):
        wait_for("a snapshot with it", lambda: "snapshotId" in self.call("CheckReceipt", {"receipt": receipt}))
        return self.reason(self.city, target=self.city)

    def push_file(self, fleet, *more):
        file = self.folder / f"{fleet}.csv"
        rows = self.old_trips(fleet)
        # One new fix among the old ones splits its batch.
        rows.insert(5, {**rows[0], "unixMs": int(time.time() * 1000)})
        file.write_text("".join(",".join(map(str, row)) + "\n" for row in [rows[0], *map(dict.values, rows)]))
        totals = json.loads(succeed("probes", "push", file, "--url", self.url, "--sender", "depot", "--json", *more))
        self.assertEqual(totals["accepted"], len(rows))
        return totals["receipt"]

    def push_topic(self, fleet):
        broker = self.enterContext(Broker())
        self.addCleanup(broker.shutdown)
        broker.logs[0] = [json.dumps(probe).encode() for probe in self.old_trips(fleet)]
        topic = ["--kafka", "%s:%d" % broker.server_address, "--topic", "fixes", "--group", "kestrel"]
        words = command("probes", "push", *topic, "--url", self.url, "--sender", "depot", "--json")
        consumer = subprocess.Popen(words, stdout=subprocess.PIPE, text=True)
        self.addCleanup(consumer.kill)
        wait_for("the commit", lambda: broker.committed.get(0) == len(broker.logs[0]))
        consumer.terminate()
        totals = json.loads(consumer.communicate(timeout=PATIENCE_S)[0].splitlines()[-1])
        self.assertEqual(totals["accepted"], len(broker.logs[0]))
        return totals["receipt"]

    def test_only_an_undeclared_one_from_before_a_whole_feed_marks_it(self):
        reply = self.call("PushProbes", {"probes": self.old_trips("json"), "backfill": True, "sender": "depot"})
        receipts = [reply["receipt"], self.push_file("file"), self.push_topic("topic")]
        self.start_feed()
        for receipt in receipts:
            self.assertEqual(self.reason_once_covered(receipt), "")
        # Nor do declared ones that come while the feed runs.
        reply = self.call("PushProbes", {"probes": self.old_trips("json2"), "backfill": True, "sender": "depot"})
        self.assertEqual(self.reason_once_covered(reply["receipt"]), "")
        self.assertEqual(self.reason_once_covered(self.push_file("file2")), "")
        self.assertEqual(self.reason_once_covered(self.push_topic("topic2")), "")


class UndeclaredBackfills(Backfills):
    def test_only_an_undeclared_one_from_before_a_whole_feed_marks_it(self):
        receipt = self.push_file("late", "--no-backfill")
        self.start_sending()
        wait_for("the feed", lambda: self.sent_s > 100)
        self.assertNotEqual(self.reason_once_covered(receipt), "")


class SeveralRegions(Feed):
    def test_a_call_across_regions_is_as_old_as_its_oldest_point(self):
        town, *_, self.city = sorted(self.middles, key=lambda one: one["lat"])
        self.start_feed()
        for url in self.urls:
            for points in ([town, self.city], [self.city, town]):
                reason = self.call("Route", {"points": points}, url)["snapshot"]["degradedReason"]
                self.assertIn(f"around {town['lon']:.1f}", reason)

    def test_probes_that_count_for_nothing_are_a_problem(self):
        def problem_after_a_batch():
            self.call("PushProbes", {"probes": [{"driver": "a", "unixMs": 1, **self.middles[0]}] * 500})
            return any("probes are rejected" in line for line in self.problems())

        wait_for("the line", problem_after_a_batch)


if __name__ == "__main__":
    unittest.main()
