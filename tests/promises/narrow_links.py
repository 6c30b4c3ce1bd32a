#!/usr/bin/python3
"""What shows only where the ingest nodes have narrow links."""

import argparse
import collections
import itertools
import json
import resource
import signal
import sys
import tempfile
import threading
import time

from connection import once
from nodes import Nodes, can_narrow_links, isolate, narrow, widen
from programs import KESTREL, PATIENCE_S, SKIPPED, in_background, sh

# With their replication, they take about two thirds of each link.
BATCHES_PER_S, PROBES = 20, 400
MOST_PROBES = 100_000
FREEZE_S, RECOVERED_WITHIN_S, WATCH_S, QUORUM_TIMEOUT_S = 50, 20, 4, 3
# What a node says of a batch that it has no room for, or that no majority has confirmed in time.
BUSY = {429, 503, 504}


def push(nodes, node, place, size=PROBES):
    probes = [{"driver": str(number), "unixMs": int(time.time() * 1000), **place} for number in range(size)]
    return once(nodes.url(node), "PushProbes", {"probes": probes}, PATIENCE_S)


def await_a_push_to_each(nodes, place):
    end = time.time() + PATIENCE_S
    for node in nodes.members:
        while not (reply := push(nodes, node, place)).ok:
            assert time.time() < end, f"{node} takes no push: {reply.status} {reply.body}"
            time.sleep(0.5)


def backlog(nodes, place):
    """Callers that push straight to the ingest nodes, each on a connection of its own, wait out a long freeze."""
    narrow(nodes.members)
    await_a_push_to_each(nodes, place)
    replies, callers, stop = [], [], threading.Event()

    def send():
        for node in itertools.cycle(nodes.members):
            callers.append(in_background(lambda node=node: replies.append(push(nodes, node, place))))
            if stop.wait(1 / BATCHES_PER_S):
                return

    for node in nodes.members:
        nodes.send(node, signal.SIGSTOP)
    sender = in_background(send)
    time.sleep(FREEZE_S)
    for node in nodes.members:
        nodes.send(node, signal.SIGCONT)
    calm = time.time() + RECOVERED_WITHIN_S
    time.sleep(RECOVERED_WITHIN_S + WATCH_S)
    stop.set()
    sender.join()
    # Pushes that still wait keep their narrow links for as long as a node waits for a majority.
    time.sleep(QUORUM_TIMEOUT_S)
    widen(nodes.members)
    for caller in callers:
        caller.join()
    statuses = collections.Counter(reply.status for reply in replies if reply.t0 > calm)
    assert statuses and BUSY.isdisjoint(statuses), f"{RECOVERED_WITHIN_S} s later: {dict(statuses)}"


def large_batch(nodes, place):
    """One batch takes over four seconds to reach the writer's peers."""
    writer, *peers = nodes.members
    narrow(peers)
    await_a_push_to_each(nodes, place)
    reply = push(nodes, writer, place, MOST_PROBES)
    assert reply.status != 400, reply.body
    time.sleep(RECOVERED_WITHIN_S)
    reply = push(nodes, writer, place)
    assert reply.status not in BUSY, f"{RECOVERED_WITHIN_S} s later: {reply.status} {reply.body}"
    widen(peers)


def check(case, folder):
    sh(f"{KESTREL} map generate --segments 4000 --metros 1 --seed 5 --out {folder}/small.osm.pbf")
    sh(f"{KESTREL} map build {folder}/small.osm.pbf --out {folder}/small.map")
    region = json.loads(sh(f"{KESTREL} map info {folder}/small.map --json"))["regions"][0]
    place = {axis: round(region[axis], 5) for axis in ("lon", "lat")}
    nodes = Nodes(folder, f"{folder}/small.map", ingest=3, traffic=0, query=1, spares=0)
    try:
        case(nodes, place)
        await_a_push_to_each(nodes, place)
    finally:
        nodes.end()


def main():
    cases = {case.__name__: case for case in (backlog, large_batch)}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=cases)
    case = cases[parser.parse_args().case]
    isolate()
    if not can_narrow_links():
        print("A narrow link needs a kernel with the tbf queue. (skipped=1)")
        return SKIPPED
    # Each waiting caller holds a socket.
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory(prefix="kestrel-narrow-") as folder:
        return check(case, folder)


if __name__ == "__main__":
    sys.exit(main())
