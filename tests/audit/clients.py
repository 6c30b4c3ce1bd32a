"""The recorded clients. They only ask and record: what is right is for the rules to say."""

import random
import threading
import time
from collections import deque

from caller import Caller
from roads import Claims, find_stretches, near, trips_along

JAM_SITES = 10
JAM_WITNESSES = 8
# Longer than the two minutes in which a batch must show, with room for an outage.
JAM_WATCH_S = 240
# A jam that nobody reports is forgotten after 75 s, so there is no more to see of a batch that was refused.
REFUSED_JAM_WATCH_S = 75
RECEIPT_RECHECK_S = 90
OVERRIDE_KMH = 1
OVERRIDE_WATCH_S = 25
OFF_THE_MAP = {"lon": 0.5, "lat": -89}


class Clients:
    def __init__(self, nodes, regions, log, token, seed):
        self._nodes, self._regions, self._log, self._token, self._seed = nodes, regions, log, token, seed
        self._stop = threading.Event()
        self._threads = []
        self._claims = Claims()
        with self._caller("anchors", recorded=False) as scout:
            self._anchors = [self._stretch(scout).at(0) for _ in range(60)]
            self._local_trips = [[anchor, self._near(scout, anchor, 1500)] for anchor in self._anchors[:12]]
            self._far_trips = [scout.random.sample(self._anchors, 2) for _ in range(6)]

    def run(self, seconds):
        """Returns whether every client ran to the end. One that raised has printed why."""
        crashed = []
        threading.excepthook = lambda failure: (crashed.append(failure), threading.__excepthook__(failure))
        for name, node in self._nodes.items():
            self._start(f"connection-{name}", self._repeat_trips, 0.25, name)
            if node["role"] == "ingest":
                self._start(f"pusher-{name}", self._push_batches, name)
        for carrier in ("minSnapshot", "header", "cookie"):
            self._start(carrier, self._repeat_trips, 0.08, None, carrier=carrier)
        self._start("pusher-anywhere", self._push_batches, None)
        self._start("sampler", self._ask_with_positions)
        self._start("standing-override", self._override, 2 * seconds)
        self._start("passing-overrides", self._pass_overrides)
        try:
            end = time.time() + seconds
            while time.time() < end:
                self._start(f"jam-{len(self._threads)}", self._plant_jam)
                time.sleep(1)
        finally:
            self._stop.set()
            for thread in self._threads:
                thread.join()
        return not crashed

    def _caller(self, name, carrier=None, recorded=True):
        log = self._log if recorded else None
        return Caller(name, self._nodes, log, self._token, random.Random(f"{self._seed} {name}"), carrier)

    def _start(self, name, client, *arguments, carrier=None):
        def run():
            with self._caller(name, carrier) as caller:
                client(caller, *arguments)

        self._threads.append(threading.Thread(target=run, name=name))
        self._threads[-1].start()

    def _ticks(self, every_s, for_s=float("inf")):
        end = time.time() + for_s
        while not self._stop.wait(every_s) and time.time() < end:
            yield

    def _stretch(self, scout):
        for _ in range(1000):
            if stretches := find_stretches(scout, self._regions, 1, Claims()):
                return stretches[0]
            time.sleep(0.1)
        raise RuntimeError("the cluster gives no routes to find roads by")

    @staticmethod
    def _near(caller, centre, metres):
        return {**near(caller.random, centre, metres), "radiusM": 10_000}

    def _repeat_trips(self, caller, every_s, node):
        """Asks for the same few trips in every way, so that nodes and methods can be held against each other."""
        for _ in self._ticks(every_s):
            method = caller.random.choice(["Matrix", "Matrix", "Route", "Navigate"])
            trips = self._local_trips + (self._far_trips if method == "Matrix" else [])
            start, end = trip = caller.random.choice(trips)
            request = {
                "Matrix": {"sources": [start], "targets": [end]},
                "Route": {"points": trip},
                "Navigate": {"position": start, "destination": end, "segments": [0], "map": "another"},
            }[method]
            request["refuseDegraded"] = caller.random.random() < 0.25
            caller.call(method, request, node, {"trip": trips.index(trip)})

    def _ask_with_positions(self, caller):
        """Asks what Dijkstra will recompute. Few calls span metros, as each of those costs it seconds."""
        for _ in self._ticks(0.25):
            here, *elsewhere = caller.random.sample(self._anchors, 4)
            target = self._near(caller, here, 2000)
            drivers = [{**self._near(caller, target, 3000), "heading": caller.random.randrange(360)} for _ in range(50)]
            questions = [
                (40, "Matrix", {"sources": drivers, "targets": [target]}),
                (15, "Matrix", {"sources": [*drivers[:3], OFF_THE_MAP], "targets": [target, *drivers[3:5]]}),
                (35, "Route", {"points": [self._near(caller, target, 6000), target]}),
                (5, "Matrix", {"sources": [*elsewhere, *drivers[:2]], "targets": [target]}),
                (5, "Route", {"points": [elsewhere[0], target]}),
            ]
            _, method, request = caller.random.choices(questions, [share for share, _, _ in questions])[0]
            caller.call(method, {**request, "withPositions": True})

    def _push_batches(self, caller, node):
        """Pushes batches with one bad probe each. It follows each receipt to a snapshot, and asks again later."""
        uncovered, covered = deque(), deque()
        for number, _ in enumerate(self._ticks(0.5)):
            batch = f"{caller.name}-{number}"
            now_ms = int(time.time() * 1000)
            probes = [{"driver": batch, "unixMs": now_ms, **at} for at in caller.random.sample(self._anchors, 3)]
            probes.insert(bad := number % 4, {**probes[0], "lat": 91})
            push = self._push(caller, probes, [bad], node, {"batch": batch})
            if push.ok:
                uncovered.append(push)
            while uncovered and self._covering_snapshot(caller, uncovered[0]):
                covered.append(uncovered.popleft())
            if covered and time.time() > covered[0].received + RECEIPT_RECHECK_S:
                self._covering_snapshot(caller, covered.popleft())

    @staticmethod
    def _push(caller, probes, bad, node, about):
        summary = {"probes": len(probes), "bad": bad}
        return caller.call("PushProbes", {"probes": probes}, node, about, recorded_request=summary)

    @staticmethod
    def _covering_snapshot(caller, push):
        check = caller.call("CheckReceipt", {"receipt": push.reply["receipt"]}, about={"batch": push.about["batch"]})
        return check.reply.get("snapshotId")

    def _plant_jam(self, caller):
        """Pushes one batch that jams roads in two areas, and watches them until a snapshot that covers it answers.

        A receipt could be covered though its batch was lost. A jam in the answers cannot.
        """
        with self._caller(f"scout-{caller.name}", recorded=False) as scout:
            areas = [find_stretches(scout, self._regions, JAM_SITES, self._claims) for _ in range(2)]

        def look(area, floor=None):
            request = {**trips_along(areas[area]), "minSnapshot": floor or "0"}
            return caller.call("Matrix", request, about={"jam": caller.name, "area": area}).ok

        if not all(areas) or not (look(0) and look(1)):
            self._claims.release(scout.name)
            return
        probes = [
            fix
            for site, stretch in enumerate(areas[0] + areas[1])
            for witness in range(JAM_WITNESSES)
            for fix in stretch.creeping_fixes(f"{caller.name}-{site}-{witness}", 4 * witness - 23, time.time())
        ]
        node = caller.any_node(caller.random.choice(["ingest", None]))
        push = self._push(caller, probes, [], node, {"jam": caller.name, "batch": caller.name})
        floor, unseen = None, [0, 1]
        for _ in self._ticks(1, JAM_WATCH_S) if push.ok else self._ticks(5, REFUSED_JAM_WATCH_S):
            if push.ok and not floor:
                floor = self._covering_snapshot(caller, push)
            unseen = [area for area in unseen if not (look(area, floor) and floor)]
            if not unseen:
                return

    def _pass_overrides(self, caller):
        for _ in self._ticks(1):
            self._override(caller, OVERRIDE_WATCH_S)

    def _override(self, caller, watch_s):
        """Slows a road to a crawl, watches it, lifts the override, and watches again."""
        with self._caller(f"scout-{caller.name}-{time.time()}", recorded=False) as scout:
            stretch = self._stretch(scout)
        name = f"audit-{caller.name}-{int(time.time())}"
        about = {"override": name}
        setting = {"durationS": int(watch_s) + 600, "speedKmh": OVERRIDE_KMH, "roads": {"points": [stretch.at(0)]}}
        for method, request in (("SetOverride", setting), ("RemoveOverride", {})):
            for _ in self._ticks(1):
                if caller.call(method, {"name": name, **request}, about=about).ok:
                    break
            for _ in self._ticks(0.5, watch_s):
                caller.call("Matrix", {**trips_along([stretch]), "withPositions": True}, about=about)
                if caller.random.random() < 0.2:
                    caller.call("ListOverrides", {}, about=about)
