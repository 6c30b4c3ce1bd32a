#!/usr/bin/env python3
"""Runs a cluster on this machine under load and faults, and checks what its clients saw against every promise."""

import argparse
import json
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, contextmanager
from pathlib import Path
from random import Random
from typing import Iterator

from check import report
from checks import SETTLE_S, WINDOW_S, Conditions
from local_cluster import LocalCluster, free_ports, wait_until
from nemesis import Nemesis

# A driver's id, or the report of a sanitizer or of a failed check.
NOT_FOR_LOGS = re.compile(r"planted-driver|Sanitizer|runtime error:|kestrel: bug at")
# Of random rounds.
SWITCH_SHARE = 0.25


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--programs", type=Path, default="build/release", help="has kestrel and fault_recorder")
    parser.add_argument("--map", type=Path, help="by default a small one is generated")
    parser.add_argument("--next-map", type=Path, help="what switch-map goes to, if --map is given")
    parser.add_argument("--out", type=Path, help="a new folder; by default a temporary one, kept if the run fails")
    parser.add_argument("--port", type=int, default=18000, help="the first of up to 1,000")
    parser.add_argument("--ingest", type=int, default=3, choices=(3, 5))
    parser.add_argument("--seconds", type=float, default=300, help="how long to draw faults at random")
    parser.add_argument("--faults", help="in place of that, rounds such as kill-all,wipe+pause-query")
    parser.add_argument("--hold", type=float, help="seconds that a round lasts; by default random")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=float, default=50, help="recorded queries a second")
    parser.add_argument("--audited-share", type=float, default=0.1, help="the share of them that is recomputed")
    parser.add_argument("--degraded-after", type=float, default=20, help="short, so that faults outlast it")
    # Judges the 300 ms too. Off, as a busy machine breaks that by itself. Turn it on where cores are idle. The gain is
    # not measured. See journal/fault-testing.md.
    parser.add_argument("--timed", action="store_true", help="hold matching calls to 300 ms; needs an idle machine")
    parser.add_argument("--expect-broken", metavar="CHECK", help="succeed only if this check fails")
    return parser.parse_args()


def generate_maps(kestrel: Path, folder: Path) -> tuple[Path, Path]:
    """This week's, and next week's with other regions."""
    roads, next_roads = folder / "roads.osm.pbf", folder / "next.osm.pbf"
    maps = folder / "roads.map", folder / "next.map"
    subprocess.run([kestrel, "map", "generate", "--segments", "100000", "--out", roads], check=True)
    subprocess.run([kestrel, "map", "revise", roads, "--out", next_roads], check=True)
    subprocess.run([kestrel, "map", "build", roads, "--out", maps[0]], check=True)
    subprocess.run([kestrel, "map", "build", next_roads, "--region-segments", "30000", "--out", maps[1]], check=True)
    return maps


def make_foreign_disk(options: argparse.Namespace, folder: Path, ports: Iterator[int]) -> Path:
    """The disk of an ingest node that has served another cluster."""
    other = LocalCluster(options.programs, options.map, folder / "other", ports, [])
    other.members = [other.add("ingest")]
    try:
        other.start(other.members)
        other.init()
    finally:
        other.stop(other.members)
    return other.nodes[other.members[0]].data


@contextmanager
def recording(options: argparse.Namespace, cluster: LocalCluster, history: Path) -> Iterator[None]:
    (history / "nodes.json").write_text(json.dumps({name: node.url for name, node in cluster.nodes.items()}))
    argv = [sys.executable, Path(__file__).with_name("record.py"), "--programs", options.programs, "--out", history]
    argv += ["--map", options.map, "--secret-file", cluster.secret_file, "--seed", options.seed, "--rate", options.rate]
    argv += ["--audited-share", options.audited_share, "--deadline", 0.3 if options.timed else 5]
    argv += ["--next-map", options.next_map or options.map]
    with subprocess.Popen(list(map(str, argv))) as recorder:
        try:
            wait_until("the recorder to start", (history / "plain.jsonl").exists)
            yield
        finally:
            recorder.terminate()
    if recorder.returncode != 0:
        cluster.crashes.append(f"the recorder ended with {recorder.returncode}")


def random_rounds(nemesis: Nemesis, seconds: float) -> Iterator[list[str]]:
    """A switch or a disk fault comes first in its round, and so ends last, when the nodes that it needs are back."""
    random, end = nemesis.random, time.monotonic() + seconds
    while time.monotonic() < end:
        disk = random.sample(sorted(nemesis.disk_faults()), random.choice((0, 0, 1)))
        plain = random.sample(sorted(nemesis.plain_faults()), random.choice((1, 1, 2, 3)) - len(disk))
        switch = list(nemesis.map_faults()) if random.random() < SWITCH_SHARE else []
        # The overload's load needs a cluster to start on.
        yield switch + disk + sorted(plain, key=lambda name: name != "overload")


def inflict(options: argparse.Namespace, nemesis: Nemesis) -> None:
    faults, random = nemesis.plain_faults() | nemesis.disk_faults() | nemesis.map_faults(), nemesis.random
    listed = [names.split("+") for names in options.faults.split(",")] if options.faults else None
    for names in listed or random_rounds(nemesis, options.seconds):
        hold_s = options.hold or random.choice((3, 6, 12, 25, 45))
        print(f"{time.strftime('%T')} {'+'.join(names)} for {hold_s} s", flush=True)
        with ExitStack() as in_force:
            for name in names:
                in_force.enter_context(faults[name]())
            time.sleep(hold_s)
        time.sleep(8 if listed else random.choice((2, 8, 20, SETTLE_S + WINDOW_S + 5)))


def run(options: argparse.Namespace, folder: Path) -> list[str]:
    """Returns the names of the checks that failed."""
    if not options.map:
        options.map, options.next_map = generate_maps(options.programs / "kestrel", folder)
    history = folder / "history"
    history.mkdir()
    ports = free_ports(options.port)
    foreign_disk = make_foreign_disk(options, folder, ports)
    flags = ["--degraded-after", str(options.degraded_after), "--stop-delay", "2"]
    cluster = LocalCluster(options.programs, options.map, folder / "cluster", ports, flags)
    nemesis = Nemesis(cluster, history / "faults.log", foreign_disk, options.next_map, Random(options.seed))
    try:
        cluster.bring_up({"ingest": options.ingest, "traffic": 2, "query": 3})
        with recording(options, cluster, history):
            with nemesis.logged("start", []) as start:
                start.evidence = "no region has had probes yet"
            time.sleep(10)
            inflict(options, nemesis)
            time.sleep(SETTLE_S + WINDOW_S)
        cluster.stop(list(cluster.nodes), signal.SIGTERM)
    finally:
        cluster.stop(list(cluster.nodes))

    failed = report(history, Conditions(options.degraded_after, options.timed))
    for log in (cluster.folder / "logs").iterdir():
        lines = log.read_text(errors="replace").splitlines()
        cluster.crashes += [f"{log.name}: {line}" for line in lines if NOT_FOR_LOGS.search(line)][:3]
    print(f"{'processes':12} {'BROKEN' if cluster.crashes else 'ok'}", *cluster.crashes, sep="\n    ")
    return failed + ["processes"] * bool(cluster.crashes)


def main() -> int:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = options.out or Path(tempfile.mkdtemp(prefix="kestrel-faults-"))
    folder.mkdir(parents=True, exist_ok=True)
    print(f"Seed {options.seed}; the history and the logs are in {folder}", flush=True)
    failed = run(options, folder.resolve())
    passed = options.expect_broken in failed if options.expect_broken else not failed
    if passed and not options.out:
        shutil.rmtree(folder)
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
