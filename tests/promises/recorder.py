"""Puts a running cluster under load, and records what its clients send and get back."""
import json
import os
import random
import re
import shutil
import sys
import time
from pathlib import Path

from connection import once
from nodes import ZONES, Tools
from programs import BUILD, PATIENCE_S, PROJECT, cli, wait_until, zone_flag
from record import Log
from world import along, free_fixes

GROUPS = "plain racers libraries probes overrides exact watch".split()


class Recorder:
    def __init__(self, folder, urls, world, options, **shape):
        """`shape` has what the rules must know of the cluster: `teams`, `zones` and `degraded_after`."""
        self.folder, self.urls, self.world, self.options = folder, urls, world, options
        self.query = [node for node in urls if node[0] == "q"]
        self.log, self.tools, self.rnd = Log(folder, "faults"), Tools(folder), random.Random(options.seed)
        asked = {
            name: getattr(options, name)
            for name in ("seed", "seconds", "feeds_fail", "timing", "load", "trips", "dispatch")
        }
        Path(folder, "run.json").write_text(
            json.dumps(dict(urls=urls, query=self.query, world=world, **asked, **shape))
        )

    def url_list(self, names):
        return ",".join(self.urls[node] for node in names)

    def start_tool(self, name, command, urls, *more):
        common = ["--map", self.world["country"], "--json", "--window", 1, "--threads", 1, "--seed", self.options.seed]
        self.tools.start(name, command, *common, "--url", urls, *more)

    def start_feed(self, running):
        self.start_tool(
            "simulate", "simulate", self.url_list(running), "--drivers", 20000, *zone_flag("simulate", ZONES[0])
        )
        ingest = self.url_list(node for node in self.urls if node[0] == "i")
        self.tools.start("archive", "snapshot", "archive", "--url", ingest, "--out", f"{self.folder}/archive")
        # No place has had probes yet, which the cluster may take as long to get over as any fault.
        self.log("fault", kind="start", **dict.fromkeys(("t0", "begun", "ending", "t1"), time.time()))
        time.sleep(12)

    def start_balancer(self):
        """The shipped HAProxy settings, with this cluster's query nodes."""

        def servers(found):
            return "".join(
                found[0].replace("query-0", q).replace("10.0.0.1:8470", self.urls[q][7:]) for q in self.query
            )

        text = re.sub(r" +server query-[12] .*\n", "", (PROJECT / "deploy/haproxy/haproxy.cfg").read_text())
        text = "global\n    maxconn 400\n" + re.sub(r" +server query-0 .*\n", servers, text)
        Path(self.folder, "haproxy.cfg").write_text(text)
        self.tools.start("haproxy", "-db", "-f", f"{self.folder}/haproxy.cfg", program=BUILD / "haproxy")
        wait_until(lambda: once("http://127.0.0.1:8480", "/ready").ok)

    def start_clients(self, running):
        def load(name, urls, rates, *more):
            for flag, rate in zip(("--matching", "--travel-times", "--routes"), rates):
                more += flag, rate * self.options.load
            self.start_tool(
                name, "load", urls, "--deadline-ms", 300 if self.options.timing == "strict" else 5000, *more
            )

        known = self.rnd.choice([node for node in running if node[0] != "i"])
        sample = "--record", f"{self.folder}/library.record", "--record-rate", 1
        load("library", self.urls[known], (400, 400, 300), *sample, *zone_flag("load", ZONES[0]))
        self.start_balancer()
        direct = self.url_list(self.query)
        for name, urls, via in (
            ("http", direct, "http"),
            ("grpc", direct, "grpc"),
            ("balanced", "http://127.0.0.1:8480", "http"),
        ):
            load(name, urls, (100, 50, 50), "--via", via, "--clients", 20)
        if has_profiles := self.world.get("has_profiles", False):
            self.start_tool("riders", "simulate", self.url_list(running), "--drivers", 3000, "--profile", "motorbike")
        more = {"metrics": has_profiles, "facts": "yard" in self.world, "batches": self.options.batches}
        more |= {"gateways": "gateways" in self.world, "trips": self.options.trips, "dispatch": self.options.dispatch}
        more["named"] = os.path.exists(f"{self.folder}/callers.toml")
        for group in GROUPS + list(filter(more.get, more)):
            self.tools.start(f"clients-{group}", "-B", "-m", "clients", self.folder, group, program=sys.executable)
        time.sleep(3)
        self.log("begin", t=time.time())

    def await_recovery(self, running):
        """However slow the machine, each node must at last take a push, and answer from a snapshot that covers it."""
        end, street = time.time() + PATIENCE_S, self.world["parks"][0][0]

        def until_ok(node, method, body, is_enough=bool):
            while not ((r := once(self.urls[node], method, body)).ok and is_enough(r.body)) and time.time() < end:
                time.sleep(0.5)
            status = r.status if not r.ok or is_enough(r.body) else 0
            self.log(
                "recovered", node=node, method=method, t0=r.t0, t1=r.t1, status=status, error=r.body.get("message")
            )
            return r.body

        batch = {"probes": free_fixes("last", street, time.time())}
        receipts = {node: until_ok(node, "PushProbes", batch).get("receipt") for node in running}
        for node, receipt in receipts.items():
            floor = until_ok(node, "CheckReceipt", {"receipt": receipt}, lambda x: "snapshotId" in x).get(
                "snapshotId", 0
            )
            until_ok(node, "Matrix", along(street), lambda x: int(x["snapshot"]["id"]) >= int(floor))

    def explain(self):
        """Asks the archive about one fixed trip, under some of the snapshots that answered it."""
        calls = map(json.loads, open(f"{self.folder}/racers.jsonl"))
        ids = sorted({call["id"] for call in calls if call.get("name") == "near" and "id" in call})[:-2]
        start, end = (f'{p["lon"]},{p["lat"]}' for (p,) in self.world["calls"]["near"].values())
        for id in self.rnd.sample(ids, min(len(ids), 60)):
            r = cli("explain", id, "--archive", f"{self.folder}/archive", "--from", start, "--to", end)
            ms = int(r.stdout.split()[0]) if r.returncode == 0 else None
            self.log("explained", t=time.time(), of=id, ms=ms, error=r.stderr[-200:] or None)

    def verify(self, running):
        """Recomputes a sample of the answers that came through the C++ library."""
        r = cli("verify", "--url", self.url_list(running), "--record", f"{self.folder}/library.record", "--json")
        self.log("verified", t=time.time(), code=r.returncode, log=r.stderr[-200:], **json.loads(r.stdout or "{}"))

    def finish(self, running):
        """Goes on until calm has been seen, and every marked batch has had its two minutes or has shown."""
        Path(self.folder, "wind-down").touch()
        calm = time.time() + 30
        self.await_recovery(running)
        wait_until(lambda: os.path.exists(f"{self.folder}/settled") and time.time() > calm)
        self.log("end", t=time.time())
        for name, process in self.tools.running.items():
            if process.poll() is not None:
                self.log("recorder-error", t=time.time(), text=f"{name} ended with {process.returncode}")
        Path(self.folder, "stop").touch()
        time.sleep(3)
        self.explain()
        self.tools.end()
        self.verify(running)
        for name in "archive", "export", "metric", "legs":
            shutil.rmtree(f"{self.folder}/{name}", ignore_errors=True)


def add_options(parser):
    add = parser.add_argument
    add(
        "--seed",
        type=int,
        default=random.randrange(10**6),
        help="decides the cluster and the faults; by default a new one",
    )
    add("--seconds", type=float, default=900, help="for how long new faults begin")
    add(
        "--feeds-fail", type=float, default=150, help="the second at which the towns' feeds become thin, late or silent"
    )
    add("--load", type=float, default=1, help="multiplies the rates of the background load and of the racing clients")
    # This judges how the library splits batches, which it does in teams of several. It is off so that old seeds keep
    # their load. Turn it on in the runs before a release. See journal/audit.md.
    add("--batches", action="store_true", help="adds large batches through the C++ library")
    # This judges `progress`, and that all metrics have the same closures and jams. It is off for the same reason. See
    # journal/promises-of-0.11.md.
    add("--trips", action="store_true", help="adds drivers who navigate, and calls that compare metrics")
    # This judges `Place`, distances, `via`, tours, and `Navigate` in a `Batch`. It is off for the same reason. See
    # journal/last-promises-of-0.11.md.
    add("--dispatch", action="store_true", help="adds the calls of a dispatcher that follows its fleet")
    # Anything but strict keeps a slow machine from failing the run. It is off, as time limits are promises too. Turn it
    # on beside other work, as in CI. See journal/one-harness.md.
    add("--timing", choices=("strict", "loose", "none"), default="strict", help="which time limits can fail the run")
