"""A stock OSRM client, the C++ library and curl, on a cluster whose nodes each hold only some regions."""

import gzip
import json
import subprocess
import unittest
from pathlib import Path

from harness import KESTREL, ClusterTest


class StockClients(ClusterTest):
    node_flags = ("--max-segments", 25000)

    def by_library(self, method, request):
        words = [Path(KESTREL).with_name("library_call"), self.url, method, json.dumps(request)]
        return json.loads(subprocess.check_output(words))

    def by_curl(self, method, *flags, body=b""):
        """The reply's headers and its body."""
        words = ["curl", "-si", "--noproxy", "*", "-H", "Content-Type: application/json", *flags]
        reply = subprocess.check_output([*words, f"{self.url}/kestrel.v1.Kestrel/{method}"], input=body)
        return reply.decode().split("\r\n\r\n", 1)

    def test_osrms_client_and_the_library_get_the_same_alternatives_steps_and_match(self):
        places = json.dumps([[point["lon"], point["lat"]] for point in self.middles])
        script = Path(__file__).with_name("osrm_client.js")
        osrm = json.loads(subprocess.check_output(["node", script, self.url, places]))
        self.assertGreater(len(osrm["routes"]), 1)
        points = [{"lon": lon, "lat": lat} for lon, lat in osrm["coordinates"]]
        route = self.by_library("Route", {"points": points, "alternatives": 3, "withSteps": True})
        for ours, theirs in zip([route, *route["alternatives"]], osrm["routes"], strict=True):
            self.assertAlmostEqual(ours["durationMs"] / 1000, theirs["duration"], delta=0.051)
            names = [[step.get("name", "") for step in one["legs"][0]["steps"]] for one in (ours, theirs)]
            self.assertEqual(*names)

        trace = zip(osrm["trace"]["coordinates"], osrm["trace"]["timestamps"])
        trip = self.by_library("Match", {"fixes": [{"lon": x, "lat": y, "unixMs": 1000 * s} for (x, y), s in trace]})
        (matching,) = osrm["matchings"]
        for metres in (matching["distance"], trip["distanceM"]):
            self.assertAlmostEqual(metres / osrm["routes"][-1]["distance"], 1, delta=0.02)

    def test_the_library_gets_an_isochrone(self):
        request = {"point": self.middles[-1], "seconds": [600], "inbound": True}
        self.assertEqual(self.by_library("Isochrone", request)["geojson"], self.call("Isochrone", request)["geojson"])

    def test_curl_is_told_the_verb_and_the_scheme_that_it_needs(self):
        self.assertRegex(self.by_curl("Matrix")[0], r"(?s)^HTTP/1.1 405.*\nAllow: POST")
        self.assertRegex(self.by_curl("SetOverride", "-d", "{}")[0], r"(?s)^HTTP/1.1 401.*\nWWW-Authenticate: Bearer")

    def test_a_large_answer_in_grpc_and_json_is_not_gzipped(self):
        call = json.dumps({"sources": self.middles[:1] * 200, "targets": self.middles[-1:] * 200}).encode()
        curl = ["curl", "-sS", "--noproxy", "*", "--http2-prior-knowledge", "--data-binary", "@-"]
        curl += ["-H", "Content-Type: application/grpc+json", "-H", "Accept-Encoding: gzip"]
        framed = len(call).to_bytes(5, "big") + call
        answer = subprocess.check_output([*curl, self.url + "/kestrel.v1.Kestrel/Matrix"], input=framed)
        self.assertEqual(len(json.loads(answer[5:])["durationsMs"]), 40_000)

    def test_curl_sends_and_gets_a_large_call_in_gzip(self):
        request = {"sources": self.middles * 20, "targets": self.middles * 20}
        flags = ["--compressed", "-H", "Content-Encoding: gzip", "--data-binary", "@-"]
        headers, body = self.by_curl("Matrix", *flags, body=gzip.compress(json.dumps(request).encode()))
        self.assertIn("content-encoding: gzip", headers.lower())
        self.assertEqual(json.loads(body)["durationsMs"], self.call("Matrix", request)["durationsMs"])


if __name__ == "__main__":
    unittest.main()
