"""Taxis' and motorbikes' departures have the cars' week, and every motor profile's have speed files."""

import os
import signal
import time
import unittest

from harness import ClusterTest, run, succeed, wait_for

METRES_PER_DEGREE = 111_195
HOUR_S = 3600
DAY_S = 24 * HOUR_S
MOTOR = ["car", "taxi", "motorbike"]
# Each is a road of 4 km by itself, with a junction every 400 m.
SHARED, RIDDEN, WITH_LANE, FILED, PLANNED, VENDORS = ROADS = range(6)
NODES = 11
RELAYS_KEEP_BLOBS_S = 9
SLOW_M_S, RIDING_M_S, FAST_M_S = 5, 10, 14


def at(road, metres):
    return {"lon": 10 + metres / METRES_PER_DEGREE, "lat": 0.01 + road / 20, "heading": 90}


def old_probes(road, vehicle, rush_m_s):
    """For three days, there was a rush for three hours either side of this time of day."""
    now = int(time.time())
    for start in range(now - 8 * DAY_S, now - 5 * DAY_S, 600):
        speed = rush_m_s if (start - now + 3 * HOUR_S) % DAY_S < 6 * HOUR_S else FAST_M_S
        for second in range(0, 4000 // speed, 10):
            place = "{lon:.6f},{lat:.6f}".format(**at(road, second * speed))
            yield f"{vehicle}-{road}-{start},{start + second}000,{place},90,{speed},{vehicle}\n"


class ProfileDepartures(ClusterTest):
    build_flags = ("--profiles", ",".join(MOTOR))
    node_flags = ("--snapshot-period", 1)
    query_nodes = 1

    @classmethod
    def draw_roads(cls):
        nodes, ways = [], []
        for road in ROADS:
            ids = [100 * road + n + 1 for n in range(NODES)]
            for n, id in enumerate(ids):
                place = at(road, 400 * n)
                nodes += [(id, place["lon"], place["lat"]), (id + 50, place["lon"], place["lat"] + 0.002)]
                ways.append(([id, id + 50], {}))
            ways.append((ids, {"lanes": 3, "lanes:psv:forward": 1} if road == WITH_LANE else {}))
        ways.append(([100 * road + 1 for road in ROADS], {}))
        lines = ['<node id="{}" lon="{:.7f}" lat="{:.7f}"/>'.format(*node) for node in sorted(nodes)]
        for id, (ids, tags) in enumerate(ways, 1):
            # Roads of one kind lean on each other's rhythm.
            tags["highway"] = "residential" if ids[0] // 100 == VENDORS else "primary"
            lines += [f'<way id="{id}">', *(f'<nd ref="{node}"/>' for node in ids)]
            lines += [*(f'<tag k="{key}" v="{value}"/>' for key, value in tags.items()), "</way>"]
        (cls.folder / "roads.osm").write_text(f'<osm version="0.6">{"".join(lines)}</osm>')
        return cls.folder / "roads.osm"

    def ask(self, road, profile, ahead_s):
        body = {"sources": [at(road, 500)], "targets": [at(road, 3500)], "profile": profile}
        return self.call("Matrix", body | ({"departUnixMs": int(time.time() + ahead_s) * 1000} if ahead_s else {}))

    def m_s(self, *question):
        return 3_000_000 / self.ask(*question)["durationsMs"][0]

    def speed_file(self, road, *kmh):
        file, speeds = self.folder / "speeds.csv", ",".join(map(str, kmh))
        file.write_text("".join(f"{100 * road + n},{100 * road + n + 1},{speeds}\n" for n in range(1, NODES)))
        return file

    def test_taxis_and_motorbikes_have_the_cars_week_except_where_they_have_their_own(self):
        free_m_s, file = self.m_s(WITH_LANE, "taxi", 0), self.folder / "probes.csv"
        rows = [row for road in (SHARED, RIDDEN, WITH_LANE) for row in old_probes(road, "car", SLOW_M_S)]
        rows += old_probes(RIDDEN, "scooter", RIDING_M_S)
        file.write_text("".join(["driver,unix_ms,lon,lat,heading,speed,vehicle\n", *rows]))
        succeed("history", "import", file, "--vehicle-labels", "scooter=motorbike", "--url", self.url)
        for profile in MOTOR:
            self.assertNotIn("degraded", self.ask(SHARED, profile, DAY_S)["snapshot"])
            for ahead_s, speed in (2 * HOUR_S, SLOW_M_S), (DAY_S, SLOW_M_S), (36 * HOUR_S, FAST_M_S):
                with self.subTest(profile=profile, ahead_s=ahead_s):
                    self.assertAlmostEqual(self.m_s(SHARED, profile, ahead_s) / speed, 1, delta=0.15)
        self.assertAlmostEqual(self.m_s(RIDDEN, "taxi", DAY_S) / self.m_s(RIDDEN, "car", DAY_S), 1, delta=0.02)
        self.assertAlmostEqual(self.m_s(RIDDEN, "motorbike", DAY_S) / RIDING_M_S, 1, delta=0.15)
        self.assertEqual(self.m_s(WITH_LANE, "taxi", DAY_S), free_m_s)

    def test_a_speed_file_with_no_start_holds_for_as_long_as_it_lasts(self):
        free_m_s = self.m_s(FILED, "car", 3 * DAY_S)
        succeed("override", "load", "works", self.speed_file(FILED, 18), "--for", "48h", "--url", self.url)
        wait_for("the file", lambda: round(self.m_s(FILED, "taxi", 0)) == 5)
        for profile in MOTOR:
            self.assertAlmostEqual(self.m_s(FILED, profile, DAY_S), 5, delta=0.2)
            self.assertEqual(self.m_s(FILED, profile, 3 * DAY_S), free_m_s)

    def test_a_speed_file_with_a_start_reaches_every_motor_profile_in_its_time(self):
        free_m_s, when = self.m_s(PLANNED, "car", 0), ["--from", int(time.time()) + DAY_S, "--for", "2h"]
        succeed("override", "load", "parade", self.speed_file(PLANNED, 18), *when, "--url", self.url)
        wait_for("the file", lambda: round(self.m_s(PLANNED, "car", DAY_S + HOUR_S)) == 5)
        for profile in MOTOR:
            self.assertAlmostEqual(self.m_s(PLANNED, profile, DAY_S + HOUR_S), 5, delta=0.2)
            self.assertEqual(self.m_s(PLANNED, profile, 0), free_m_s)

    def test_a_new_slot_is_answered_while_no_ingest_node_is(self):
        file = self.speed_file(VENDORS, *[20] * 168)
        succeed("override", "close", "spur", "--way", 3, "--for", "240h", "--url", self.url)
        succeed("history", "import-speeds", file, "--url", self.url)
        time.sleep(RELAYS_KEEP_BLOBS_S)
        for node in self.nodes:
            if node["role"] == "ingest":
                os.kill(node["pid"], signal.SIGSTOP)
                self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        body = {"points": [at(SHARED, 500), at(SHARED, 3500)], "departUnixMs": int(time.time() + 6 * DAY_S) * 1000}
        for profile in MOTOR:
            self.assertGreater(self.call("Route", body | {"profile": profile, "minSnapshot": 1})["durationMs"], 0)

    def test_an_import_fails_until_answers_use_it(self):
        (query,) = (node["pid"] for node in self.nodes if node["role"] == "query")
        ingest = next(node["url"] for node in self.nodes if node["role"] == "ingest")
        file = self.speed_file(VENDORS, *[20] * 168)
        succeed(*(words := ["history", "import-speeds", file, "--url", ingest]))
        os.kill(query, signal.SIGSTOP)
        try:
            self.assertIn("answers may not use it yet", run(*words, "--timeout", 0).stderr)
        finally:
            os.kill(query, signal.SIGCONT)
        succeed(*words)


class ProfileDeparturesByForecasts(ProfileDepartures):
    node_flags = (*ProfileDepartures.node_flags, "--forecasts-from", 0)


if __name__ == "__main__":
    unittest.main()
