"""Clients that repeat a few fixed calls through every front, so that nodes and fronts can be compared."""
import random
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from clients.common import FOLDER, QUERY, RUN, URL, WORLD, Roamer, batch, going, log, note, thread, with_hints
from connection import STATUS_OF, Connection, token
from programs import PROJECT
from world import DOWNTOWN, point

CALLS = WORLD["calls"]
MIX = ["near"] * 3 + ["matching"] * 4 + ["across", "far", "town"]
STRANGE_VEHICLE = "tram" if WORLD.get("has_profiles") else "bicycle"
FRONTS = ["matrix"] * 5 + ["osrm table", "batch", "hints"]
# Calls at once, which is enough for the Python client to gather some into a batch.
GATHERED = 16
# For each call and each map that has answered it, the request with that map's hints.
hinted = {name: {} for name in CALLS}


def osrm_path(service, request, refuse=False):
    """A matrix as a call of OSRM's `table`, or a matrix of one pair as one of its `route`."""
    points, sources = request["sources"] + request["targets"], len(request["sources"])
    options = {
        "bearings": [f'{p["heading"]},45' if "heading" in p else "" for p in points],
        "radiuses": [p.get("radiusM", 1000) for p in points],
        "approaches": ["curb" if p.get("curb") else "unrestricted" for p in points],
        "refuse_degraded": [str(refuse).lower()],
    }
    if service == "table":
        options |= {"sources": range(sources), "destinations": range(sources, len(points))}
    places = ";".join(f'{p["lon"]},{p["lat"]}' for p in points)
    return f"/{service}/v1/driving/{places}?" + "&".join(f'{k}={";".join(map(str, v))}' for k, v in options.items())


def osrm_ms(reply):
    seconds = [x for row in reply.get("durations", []) for x in row] + [x["duration"] for x in reply.get("routes", [])]
    return [-1 if x is None else round(x * 1000) for x in seconds]


def ask(call, client, name, floor=0, in_header=False):
    """One fixed call, through any front that can take it. `call` gives the node and its reply."""
    request, refuse = CALLS[name], random.random() < 0.1
    terms = {"refuseDegraded": refuse, **({} if in_header else {"minSnapshot": str(floor)})}
    floor_header = {"Kestrel-Snapshot": floor and str(floor)}
    headers, (start, *others), (end,) = floor_header if in_header else {}, request["sources"], request["targets"]
    front = random.choice(FRONTS + ["route", "route", "navigate", "osrm route"] * (not others))
    asked = dict(client=client, floor=floor or None, refuse=refuse or None)
    if front == "batch":
        names = [name, *random.choices(list(CALLS), k=random.randrange(4))]
        shared = {"minSnapshot": terms.pop("minSnapshot", "0")} if random.random() < 0.5 else {}
        node, results = batch(call, [("Matrix", CALLS[x] | terms) for x in names], headers, **shared)
        for each, r in zip(names, results):
            note("call", node, r, **asked, front=front, name=each, **times(each, r.ms))
        return max(results, key=lambda r: r.id)
    if front == "hints":
        known = random.choice([request, *hinted[name].values()])
        node, r = call("Matrix", {**known, **terms, "withPositions": known is request}, headers)
        if (ms := r.ms) and known is request:
            hinted[name][r.snap["map"]] = with_hints(request, r.body)
    elif front == "matrix":
        node, r = call("Matrix", {**request, **terms}, headers)
        ms = r.ms
    elif front == "route":
        node, r = call("Route", {"points": [start, end], **terms}, headers)
        ms = [r.body.get("durationMs", 0)] * len(r.body.get("legs", []))
    elif front == "navigate":
        node, r = call(
            "Navigate", {"position": start, "destination": end, "segments": [0], "map": "other", **terms}, headers
        )
        ms = [r.body["best"].get("durationMs", 0)] if "best" in r.body else []
    else:
        node, r = call(osrm_path(front.split()[1], request, refuse), None, floor_header)
        front, ms = "osrm", osrm_ms(r.body)
    note("call", node, r, **asked, front=front, name=name, version=r.body.get("data_version"), **times(name, ms))
    return r


def times(name, ms):
    summary = {"cells": len(ms), "first": ms[0], "digest": hash(tuple(ms)), "least": min(ms)} if ms else {}
    return {"asked": len(CALLS[name]["sources"]), **summary}


def plain():
    """Stock HTTP/1.1 clients that each keep to one node, wait long and never retry. Half of them send a floor."""

    def keep_to(node, with_floor):
        conn, floor = Connection(URL[node], 12), 0
        while going():
            r = ask(
                lambda *a: (node, conn.call(*a)),
                f'{"floor" if with_floor else "plain"}-{node}',
                random.choice(MIX),
                floor,
            )
            floor = max(floor, r.id) if with_floor else 0
            time.sleep(random.expovariate(20 if r.ok and node in QUERY else 5))

    def push_to(node):
        conn, count = Connection(URL[node], 12), 0
        while going():
            count += 1
            good = {
                "driver": f"parked-{count % 2}",
                "unixMs": str(int(time.time() * 1000)),
                **point(DOWNTOWN),
                "speed": 0,
            }
            r = conn.call(
                "PushProbes",
                {"probes": [good, {**good, "lat": 95}, {**good, "vehicle": STRANGE_VEHICLE}]},
            )
            note(
                "push",
                node,
                r,
                client=f"pusher-{node}",
                receipt=r.body.get("receipt"),
                counts=[
                    r.body.get("accepted", 0),
                    r.body.get("ignored", 0),
                    [x.get("index", 0) for x in r.body.get("rejected", [])],
                ],
            )
            time.sleep(random.expovariate(3))

    return (
        [thread(keep_to, n, False) for n in URL]
        + [thread(keep_to, n, True) for n in QUERY]
        + [thread(push_to, n) for n in URL]
    )


def racers():
    """Clients that hop from node to node as fast as they can, so that a node which lags would be caught."""

    def race(client, names, floors):
        roamer, floor = Roamer(names, 0.5), 0
        while going():
            r = ask(roamer.call, client, random.choice(("near", "near", "far", "town")), floor, in_header=True)
            floor = max(floor, r.id) if floors else 0
            time.sleep((0.004 if r.ok else 0.02) / RUN["load"])

    return [
        thread(race, "racer-a", QUERY, False),
        thread(race, "racer-b", URL, False),
        thread(race, "racer-floor", URL, True),
    ]


def libraries():
    """The Python client, and a gRPC channel to each query node and to one node of each other role."""
    sys.path[:0] = [f"{PROJECT}/clients/python", FOLDER]
    subprocess.run(
        ["protoc", "-I", PROJECT / "proto/kestrel/v1", f"--python_out={FOLDER}", "kestrel.proto"], check=True
    )
    import grpc
    import kestrel_pb2 as pb
    from kestrel_client import Client, KestrelError

    def answered(asked, snapshot, age_ms, ms, **more):
        marks = dict(degraded=snapshot.degraded or None, reason=snapshot.degraded_reason or None)
        named = dict(id=snapshot.id, age=age_ms, map=snapshot.map, **marks)
        log("call", **asked, t1=time.time(), status=200, **named, **times(asked["name"], ms), **more)

    def failed(asked, code, message):
        log("call", **asked, t1=time.time(), status=STATUS_OF.get(code, 500), code=code, error=message[:200])

    def python():
        client, pool = Client([URL[n] for n in QUERY], token=token()), ThreadPoolExecutor(GATHERED)

        def call(caller):
            name = random.choice(MIX)
            asked = dict(client=caller, front="python", node="python", name=name, t0=time.time(), floor=client.floor)
            try:
                m = client.matrix(*([(p["lon"], p["lat"]) for p in side] for side in CALLS[name].values()))
                ms = [round(x * 1000) if x < 1e9 else -1 for x in m.durations.flatten().tolist()]
                answered(asked, m.snapshot, round(m.snapshot.age * 1000), ms, next_floor=client.floor)
            except KestrelError as e:
                failed(asked, e.code, e.message)

        while going():
            call("python")
            if random.random() < 0.05:
                list(pool.map(call, [f"python-{i}" for i in range(GATHERED)]))
            time.sleep(random.expovariate(30))

    def stub(node):
        channel, metadata = None, [("authorization", "Bearer " + token())]
        while going():
            name = random.choice(MIX)
            asked = dict(client=f"grpc-{node}", front="grpc", node=node, name=name, t0=time.time())
            channel = channel or grpc.insecure_channel(URL[node][7:], [("grpc.use_local_subchannel_pool", 1)])
            matrix = channel.unary_unary(
                "/kestrel.v1.Kestrel/Matrix", pb.MatrixRequest.SerializeToString, pb.MatrixResponse.FromString
            )
            try:
                m = matrix(pb.MatrixRequest(**CALLS[name]), timeout=2, metadata=metadata)
                answered(asked, m.snapshot, m.snapshot.age_ms, list(m.durations_ms), no_lease=m.snapshot.no_lease)
            except grpc.RpcError as e:
                failed(asked, e.code().name.lower(), e.details())
                channel = channel.close()  # A new one connects at once, where this one would back off.
                time.sleep(0.2)
            time.sleep(random.expovariate(10))

    others = {node[0]: node for node in reversed(URL) if node not in QUERY}
    return [thread(python)] + [thread(stub, node) for node in [*QUERY, *others.values()]]
