"""The recorded clients. They only ask and record: what is right is for the rules to say."""

import itertools
import random
import threading
import time
from collections import deque

from caller import Caller, left_nodes
from library_caller import LibraryCaller
from osrm import SERVICES
from record import LIBRARY, NO_ROUTE, Call, Log, read_present_nodes
from roads import Claims, find_jam_sites, near, points_of, random_region, trips_along, try_passage, try_stretch

JAM_SITES = 20
JAM_WITNESSES = 8
# A jam is planted each second on a map of this size or more. A smaller one has room for fewer.
SEGMENTS_FOR_A_JAM_A_SECOND = 6_000_000
# Longer than the two minutes in which a batch must show, with room for an outage.
JAM_WATCH_S = 240
# A refused batch that was stored all the same would show by then, after any outage of a usual audit.
REFUSED_JAM_WATCH_S = 75
RECEIPT_RECHECK_S = 90
OVERRIDE_KMH = 1
OVERRIDE_WATCH_S = 25
OSRM_SHARE = 0.25
OFF_THE_MAP = {"lon": 0.5, "lat": -89}


class Clients:
    def __init__(self, folder, regions, token, seed):
        self._folder, self._regions, self._token, self._seed = folder, regions, token, seed
        self._nodes, self._log = read_present_nodes(folder), Log(folder, Call)
        self._stop = threading.Event()
        self._threads = []
        self._claims = Claims()
        with self._caller("anchors", recorded=False) as scout:
            self._anchors = [self._stretch(scout).at(0) for _ in range(60)]
            # The library's points have no radius, so its trips start and end on roads.
            self._library_trips = [self._passage(scout).trip for _ in range(3)]
            self._local_trips = [[anchor, self._near(scout, anchor, 1500)] for anchor in self._anchors[:9]]
            self._local_trips[:0] = self._library_trips
            self._far_trips = [scout.random.sample(self._anchors, 2) for _ in range(6)]

    def run(self, seconds):
        """Returns whether every client ran to the end. One that raised has printed why."""
        crashed = []
        threading.excepthook = lambda failure: (crashed.append(failure), threading.__excepthook__(failure))
        for name in self._nodes:
            self._start_clients_of(name)
        for carrier in ("minSnapshot", "header", None):
            self._start(carrier or "no-floor", self._repeat_trips, 0.08, None, carrier=carrier)
        for racer in range(3):
            self._start(f"racer-{racer}", self._race)
        self._start("tokenless", self._call_without_token)
        self._start("pusher-anywhere", self._push_batches, None)
        self._start("sampler", self._ask_with_positions)
        self._start("standing-override", self._override, 2 * seconds)
        self._start("passing-overrides", self._pass_overrides)
        self._start("closures", self._close_roads, carrier="header")
        self._start("early-floors", self._ask_with_early_floors)
        library = LibraryCaller("library", self._nodes, self._log, self._token)
        for thread in range(2):
            self._start(f"library-{thread}", self._repeat_library_trips, library)
        try:
            end = time.time() + seconds
            jam_every_s = max(1, SEGMENTS_FOR_A_JAM_A_SECOND / sum(region["segments"] for region in self._regions))
            while time.time() < end:
                self._follow_members()
                self._start(f"jam-{len(self._threads)}", self._plant_jam)
                time.sleep(min(jam_every_s, 10))
        finally:
            self._stop.set()
            for thread in self._threads:
                thread.join()
        return not crashed

    def _start_clients_of(self, name):
        self._start(f"connection-{name}", self._repeat_trips, 0.25, name)
        if self._nodes[name]["role"] == "ingest":
            self._start(f"pusher-{name}", self._push_batches, name)

    def _follow_members(self):
        present = read_present_nodes(self._folder)
        left_nodes.update(self._nodes.keys() - present.keys())
        for name in present.keys() - self._nodes.keys():
            self._nodes[name] = present[name]
            self._start_clients_of(name)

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
            centre, metres = random_region(scout, self._regions)
            for _ in range(20):
                if stretch := try_stretch(scout, centre, metres):
                    return stretch
            time.sleep(0.1)
        raise RuntimeError("the cluster gives no routes to find roads by")

    def _passage(self, scout):
        for _ in range(1000):
            if passage := try_passage(scout, scout.random.choice(self._anchors)):
                return passage
            time.sleep(0.1)
        raise RuntimeError("the cluster gives no routes to find roads by")

    @staticmethod
    def _confirm_if_no_route(caller, call):
        """An error names no snapshot, so this asks for the pair as a matrix, which can be recomputed."""
        if call.code in NO_ROUTE:
            start, end = points_of(call.request)
            request = {"sources": [start], "targets": [end], "withPositions": True}
            caller.call("Matrix", request, call.node if call.method != LIBRARY else None, {"noRoute": call.id})

    @staticmethod
    def _near(caller, centre, metres):
        return {**near(caller.random, centre, metres), "radiusM": 10_000}

    def _repeat_trips(self, caller, every_s, node):
        """Asks for the same few trips in every way, so that nodes and methods can be held against each other."""
        for _ in self._ticks(every_s):
            if node in left_nodes:
                return
            method = caller.random.choice(["Matrix", "Matrix", "Route", "Navigate"])
            trips = self._local_trips + (self._far_trips if method == "Matrix" else [])
            start, end = trip = caller.random.choice(trips)
            request = {
                "Matrix": {"sources": [start], "targets": [end]},
                "Route": {"points": trip},
                "Navigate": {"position": start, "destination": end, "segments": [0], "map": "another"},
            }[method]
            request["refuseDegraded"] = caller.random.random() < 0.25
            if caller.random.random() < OSRM_SHARE:
                method = SERVICES.get(method, method)
            self._confirm_if_no_route(caller, caller.call(method, request, node, {"trip": trips.index(trip)}))

    def _race(self, caller):
        """Goes from one query node to the next with no floor, fast enough to fall between two nodes' switches."""
        for _ in self._ticks(0.02):
            self._ask_first_trip(caller)

    def _ask_first_trip(self, caller):
        start, end = self._local_trips[0]
        request = {"sources": [start], "targets": [end], "refuseDegraded": False}
        caller.call("Matrix", request, caller.any_node("query"), {"trip": 0})

    def _call_without_token(self, caller):
        """Makes an admin's call, which would change nothing, as a user who has forgotten the token."""
        with Caller(caller.name, self._nodes, self._log, None, caller.random) as forgetful:
            for _ in self._ticks(1):
                forgetful.call("RemoveOverride", {"name": "audit-never-set"}, about={"tokenless": True})

    def _repeat_library_trips(self, caller, library):
        for _ in self._ticks(0.25):
            number, trip = caller.random.choice(list(enumerate(self._library_trips)))
            call = library.route({"points": trip, "refuseDegraded": False}, {"trip": number})
            self._confirm_if_no_route(caller, call)

    def _ask_with_early_floors(self, caller):
        """Gives a new client the floor of a snapshot that has only just come into service."""
        methods, start, end = itertools.cycle(["table", "route", LIBRARY, "Route"]), *self._library_trips[0]
        for number, _ in enumerate(self._ticks(0.5)):
            name = f"{caller.name}-{number}"
            if not (floor := self._next_snapshot(name)):
                continue
            node, method = caller.any_node(), next(methods)
            request = {"sources": [start], "targets": [end]} if method == "table" else {"points": [start, end]}
            request |= {"minSnapshot": floor, "refuseDegraded": False}
            if method == LIBRARY:
                with LibraryCaller(name, {node: self._nodes[node]}, self._log, self._token) as library:
                    call = library.route(request, {"trip": 0})
            else:
                with self._caller(name) as newcomer:
                    call = newcomer.call(method, request, node, {"trip": 0})
            self._confirm_if_no_route(caller, call)

    def _next_snapshot(self, name):
        """The id of a snapshot, within a moment of when an ingest node first gives it out. None if none comes.

        A call with no floor follows at once, as the receipt binds that too.
        """
        with self._caller(f"scout-{name}") as scout:
            node = scout.any_node("ingest")
            probe = {"driver": name, "unixMs": int(time.time() * 1000), **self._anchors[0]}
            push = scout.call("PushProbes", {"probes": [probe]}, node)
            for _ in self._ticks(0.05, 15) if push.ok else []:
                check = scout.call("CheckReceipt", {"receipt": push.reply["receipt"]}, node)
                if "snapshotId" in check.reply and not check.reply.get("notInService"):
                    self._ask_first_trip(scout)
                    return check.reply["snapshotId"]
        return None

    def _ask_with_positions(self, caller):
        """Asks what Dijkstra will recompute. Few calls span metros, as each of those costs it seconds."""
        for _ in self._ticks(0.25):
            here, *elsewhere = caller.random.sample(self._anchors, 4)
            target = self._near(caller, here, 2000)
            drivers = [{**self._near(caller, target, 3000), "heading": caller.random.randrange(360)} for _ in range(50)]
            choosy = [{**point, "curb": True, "radiusM": caller.random.choice([40, 10_000])} for point in drivers[:4]]
            choosy += [{**self._near(caller, target, 500), "curb": True} for _ in range(4)]
            questions = [
                (30, "Matrix", {"sources": drivers, "targets": [target]}),
                (10, "Matrix", {"sources": choosy[:6], "targets": choosy[6:]}),
                (15, "Matrix", {"sources": [*drivers[:3], OFF_THE_MAP], "targets": [target, *drivers[3:5]]}),
                (35, "Route", {"points": [self._near(caller, target, 6000), target]}),
                (5, "Matrix", {"sources": [*elsewhere, *drivers[:2]], "targets": [target]}),
                (5, "Route", {"points": [elsewhere[0], target]}),
            ]
            _, method, request = caller.random.choices(questions, [share for share, _, _ in questions])[0]
            call = caller.call(method, {**request, "withPositions": True})
            self._confirm_if_no_route(caller, call)
            # OSRM refuses a whole call for one point off the map.
            if call.ok and "unplaced" not in call.reply and caller.random.random() < OSRM_SHARE:
                self._confirm_if_no_route(caller, caller.call(SERVICES[method], request, about={"twin": call.id}))

    def _push_batches(self, caller, node):
        """Pushes batches with one bad probe each. It follows each receipt to a snapshot, and asks again later."""
        uncovered, covered = deque(), deque()
        for number, _ in enumerate(self._ticks(0.5)):
            batch = f"{caller.name}-{number}"
            now_ms = int(time.time() * 1000)
            probes = [{"driver": batch, "unixMs": now_ms, **at} for at in caller.random.sample(self._anchors, 3)]
            probes.insert(bad := number % 4, {**probes[0], "lat": 91})
            if node not in left_nodes and (push := self._push(caller, probes, [bad], node, {"batch": batch})).ok:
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
            areas = [find_jam_sites(scout, self._regions, JAM_SITES, self._claims) for _ in range(2)]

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
            for fix in stretch.creeping_fixes(f"{caller.name}-{site}-{witness}", 2 * witness, time.time())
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
        """Slows a road to a crawl."""
        with self._caller(f"scout-{caller.name}-{time.time()}", recorded=False) as scout:
            stretch = self._stretch(scout)
        for about in self._hold_and_lift(caller, stretch, {"speedKmh": OVERRIDE_KMH}, watch_s):
            caller.call("Matrix", {**trips_along([stretch]), "withPositions": True}, about=about)

    def _close_roads(self, caller):
        """Closes a road in the middle of a trip, and asks for the trip, and for ways onto the road and off it."""
        for _ in self._ticks(1):
            with self._caller(f"scout-{caller.name}-{time.time()}", recorded=False) as scout:
                passage = self._passage(scout)
            stretch, (start, end) = passage.stretch, passage.trip
            look = {
                "sources": [stretch.at(-10), start],
                "targets": [stretch.at(10), end],
                "withPositions": True,
                "withDistances": True,
            }
            questions = [
                ("Route", {"points": passage.trip, "withPositions": True}),
                ("Navigate", {"position": start, "destination": end, "segments": passage.segments, "map": passage.map}),
            ]
            for about in self._hold_and_lift(caller, stretch, {"close": True}, OVERRIDE_WATCH_S, map=passage.map):
                seen = caller.call("Matrix", look, about=about)
                if seen.ok and seen.reply["durationsMs"][-1] >= 0:
                    self._confirm_if_no_route(caller, caller.call(*caller.random.choice(questions), about=about))

    def _hold_and_lift(self, caller, stretch, action, watch_s, **about):
        """Sets an override and later removes it. After each, yields `about` whenever it is time to look at the road."""
        name = about["override"] = f"audit-{caller.name}-{int(time.time())}"
        setting = {"durationS": int(watch_s) + 600, "roads": {"points": [stretch.at(0)]}, **action}
        for method, request in (("SetOverride", setting), ("RemoveOverride", {})):
            for _ in self._ticks(1):
                if caller.call(method, {"name": name, **request}, about=about).ok:
                    break
            for _ in self._ticks(0.5, watch_s):
                yield about
                if caller.random.random() < 0.2:
                    caller.call("ListOverrides", {}, about=about)
