"""`load --platform` feeds a cluster, calls it about the same drivers, and records answers that can be verified."""

import collections
import csv
import http.server
import json
import threading
import unittest

from harness import ClusterTest, run, succeed


class Unwell(http.server.BaseHTTPRequestHandler):
    """Counts the tries of each call, none of which it answers."""

    protocol_version = "HTTP/1.1"

    def do_GET(self):
        self.reply(200 if self.path == "/live" else 503)

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.endswith("/Route"):
            self.server.tries[body] += 1
        self.reply(503 if self.server.tries[body] == 1 else 429)

    def reply(self, status):
        self.send_response(status)
        self.send_header("Content-Length", 0)
        self.end_headers()

    def log_message(self, *_):
        pass


class PlatformLoad(ClusterTest):
    build_flags = ("--profiles", "car,bicycle")
    node_flags = ("--snapshot-period", 2)

    def load(self, *flags, matching=10):
        """Returns the summary, its timings by name, and the recorded matching calls, which have been verified."""
        record = self.folder / "record"
        urls = ",".join(node["url"] for node in self.nodes if node["role"] == "query")
        rates = ["--scale", 0, "--matching", matching, "--rounds", 10, "--drivers", 2000, "--seconds", 5]
        words = ["load", "--platform", "--map", self.map, "--url", urls, "--deadline-ms", 60000, "--json", *rates]
        summary = json.loads(succeed(*words, "--record", record, *flags).splitlines()[-1])
        succeed("verify", "--map", self.map, "--url", self.url, "--record", record)
        calls = [line["matrix"] for line in map(json.loads, record.read_text().splitlines()) if "matrix" in line]
        self.assertGreater(len(calls), 5)
        return summary, {timing["name"]: timing for timing in summary["timings"]}, calls

    def test_each_way_of_calling_sends_a_mixed_fleet_and_its_probes(self):
        for via in ("library", "http", "grpc", "mixed"):
            with self.subTest(via=via):
                summary, timings, calls = self.load("--via", via, "--clients", 10)
                for name in ("matching", "burst", "car probes to snap", "bicycle probes to snap"):
                    self.assertGreater(timings[name]["count"], 0, name)
                platform = summary["platform"]
                self.assertGreater(platform["usesPerFix"], 1.5)
                self.assertGreater(platform["driversPerCall"], 45)
                self.assertAlmostEqual(platform["finishingShare"], 0.18, delta=0.12)
                self.assertAlmostEqual(platform["probesPerSecond"], 2000 / 4, delta=250)
                sources = [source for call in calls for source in call["request"]["sources"]]
                self.assertEqual({source.get("profile") for source in sources}, {None, "bicycle"})
                self.assertFalse(any("trail" in source for source in sources))
                self.assertAlmostEqual(sum("via" in source for source in sources) / len(sources), 0.18, delta=0.12)
                for call in calls:
                    self.assertEqual(len(call["answer"]["distancesM"]), len(call["request"]["sources"]))

    def test_drivers_have_their_trails_from_the_first_call(self):
        _, _, calls = self.load("--placing", "trails", "--profile", "car")
        self.assertGreater(sum(len(source.get("trail", [])) > 10 for source in calls[0]["request"]["sources"]), 25)
        self.assertTrue(all(call["answer"]["snapshot"]["withTrails"] for call in calls))

    def test_each_fix_is_placed_once_and_then_sent_with_its_hint(self):
        for via in ("library", "http", "grpc"):
            with self.subTest(via=via):
                summary, timings, calls = self.load("--placing", "hints", "--via", via, "--clients", 10)
                self.assertGreater(timings["place"]["count"], 0)
                # Two drivers in five are candidates.
                platform = summary["platform"]
                self.assertAlmostEqual(platform["placedPerSecond"] / platform["probesPerSecond"], 0.4, delta=0.1)
                self.assertGreater(platform["hintedShare"], 0)
                sources = [source for call in calls for source in call["request"]["sources"]]
                self.assertEqual({source.get("profile") for source in sources if "hint" in source}, {None, "bicycle"})
                self.assertFalse(any("trail" in source or "previousHint" in source for source in sources))

    def test_an_order_stops_the_placing(self):
        summary, _, _ = self.load("--placing", "hints", "--without-via", "--at", "0 place share=0")
        self.assertLess(summary["platform"]["placedPerSecond"] / summary["platform"]["probesPerSecond"], 0.1)

    def serve_unwell(self):
        server = self.enterContext(http.server.ThreadingHTTPServer(("127.0.0.1", 0), Unwell))
        server.tries = collections.Counter()
        server.handle_error = lambda *_: None  # The probes' connections are abandoned.
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.shutdown)
        return server

    def test_stock_clients_try_three_times(self):
        server = self.serve_unwell()
        # The probes find the cluster by the second URL. The only client keeps to the first.
        urls = f"http://127.0.0.1:{server.server_port},{self.url}"
        flags = ["--via", "http", "--clients", 1, "--scale", 0, "--routes", 20, "--seconds", 1, "--deadline-ms", 60000]
        done = run("load", "--platform", "--map", self.map, "--url", urls, *flags)
        self.assertEqual(done.returncode, 1, done.stderr)
        self.assertEqual({count for count in server.tries.values() if count}, {3})

    def test_shards_share_the_drivers_and_the_calls_by_place(self):
        halves = [self.load("--shards", 2, "--shard", shard, matching=60) for shard in range(2)]
        west, east = ([call["request"]["targets"][0]["lon"] for call in calls] for _, _, calls in halves)
        self.assertLess(max(west), min(east))
        self.assertAlmostEqual(sum(timings["matching"]["count"] for _, timings, _ in halves), 5 * 60, delta=90)
        for summary, _, _ in halves:
            self.assertAlmostEqual(summary["platform"]["probesPerSecond"], 2000 / 4 / 2, delta=100)
            self.assertGreater(summary["platform"]["driversPerCall"], 45)

    def test_balanced_clients_avoid_a_failing_url_and_log_their_phases(self):
        server = self.serve_unwell()
        # An ingest node passes every call on.
        ingest = next(node["url"] for node in self.nodes if node["role"] == "ingest")
        urls = f"http://127.0.0.1:{server.server_port},{ingest}"
        flags = ["--via", "http", "--balanced", "--scale", 0, "--matching", 100, "--seconds", 2, "--deadline-ms", 60000]
        succeed(
            "load",
            "--platform",
            "--map",
            self.map,
            "--url",
            urls,
            *flags,
            "--clients",
            8,
            "--phases",
            self.folder / "phases",
        )
        calls = list(csv.DictReader((self.folder / "phases").read_text().splitlines()))
        self.assertEqual({call["url"] for call in calls}, {ingest})
        self.assertTrue(all(float(call["hop"]) > 0 and float(call["network"]) > 0 for call in calls), calls)

    def test_options_that_do_not_fit_are_refused(self):
        for flags in (["--drivers", 1000], ["--platform", "--trails"], ["--platform", "--placing", "none"]):
            done = run("load", "--map", self.map, "--url", self.url, "--seconds", 1, *flags)
            self.assertEqual(done.returncode, 2, flags)


if __name__ == "__main__":
    unittest.main()
