"""Follows a record as it grows, exports the snapshots that it names, and has the same questions answered anew."""

import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import islice

from override_rules import open_road
from record import Call, Export, Log, Scores, Truth, path_of, read_present_nodes
from resnap import score

# By then few more answers will name a snapshot.
SETTLE_S = 12
# This share of the exports repeats an older one through any node, to see that it is still there and still the same.
REPEAT_SHARE = 0.12
REPEAT_WITHIN_S = 800
EXPORT_TIMEOUT_S = 180
# Each round of snapping reads the whole map.
SNAP_EVERY_S = 60


def place(positions):
    return [len(positions), *(n for at in positions for n in (at.get("segment", 0), at.get("offset", 0)))]


def questions_for(call):
    if call.method == "Route":
        start, end = (place([position]) for position in call.reply["positions"])
        segments = call.reply["segments"]
        return [["times", *end, 1, *start], ["path", *start, *end, len(segments), *segments]]
    sources = [n for source in call.reply["sourcePositions"] for n in place(source.get("positions", []))]
    count = len(call.reply["sourcePositions"])
    times = [["times", *place(end.get("positions", [])), count, *sources] for end in call.reply["targetPositions"]]
    road = open_road(call)
    return times + [["close", len(road), *road]] if road else times


def solve(program, folder, calls):
    """The digest of the graph exported to `folder`, the size of its main network, a Truth for each call, and the
    segments outside that network."""
    questions = [[" ".join(map(str, question)) + "\n" for question in questions_for(call)] for call in calls]
    distinct = list(dict.fromkeys(question for some in questions for question in some))
    text = "".join(distinct)
    printed = subprocess.run([program, folder], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout
    summary, *lines = printed.splitlines()
    (digest, connected, *outside), answers, truths = (summary.split(), dict(zip(distinct, lines)), [])
    for call, asked in zip(calls, questions):
        columns = [[int(word) for word in answers[question].split()] for question in asked]
        if call.method == "Route":
            truths.append(Truth(call.id, columns[0], columns[1][0]))
            continue
        closing = {}
        if open_road(call):
            numbers = iter(columns.pop())
            closing["connected"] = next(numbers)
            for name in ("shut_in", "cut_off", "changed", "may_keep"):
                closing[name] = list(islice(numbers, next(numbers)))
        times = [ms for row in zip(*columns) for ms in row]
        truths.append(Truth(call.id, times, **closing))
    return digest, int(connected), truths, set(map(int, outside))


def closures_in(calls):
    """The closures, each on a map, whose effect these calls let Dijkstra work out."""
    return {(call.about["override"], call.reply["snapshot"]["map"]) for call in calls if open_road(call)}


class Recomputer:
    def __init__(self, options, maps):
        """`maps` has for each id what `kestrel map info` says, and the `file`."""
        self._options, self._maps = options, maps
        self._scores, self._unsnapped = Log(options.record, Scores), {}
        self._exports, self._truths = Log(options.record, Export), Log(options.record, Truth)
        self._lock = threading.Lock()
        self._calls = open(path_of(options.record, Call))
        self._partial_line = ""
        self._waiting = {}
        self._exported = []
        self._surveyed = set()
        self._first_outside = {}

    def run(self):
        end = time.time() + self._options.seconds
        with ThreadPoolExecutor(self._options.jobs + 1) as pool:
            for worker in [pool.submit(work, end) for work in [self._snap, *[self._work] * self._options.jobs]]:
                worker.result()

    def _snap(self, end):
        while time.time() < end:
            time.sleep(max(0, min(SNAP_EVERY_S, end - time.time())))
            with self._lock:
                self._read_new_calls()
                unsnapped, self._unsnapped = self._unsnapped, {}
            for map_id, calls in unsnapped.items():
                info = self._maps[map_id]
                for scores in score(self._options.snap, info["file"], info["drivingSide"] == "left", calls):
                    self._scores.add(scores)

    def _work(self, end):
        while time.time() < end:
            with self._lock:
                self._read_new_calls()
                job = self._next_job()
            if job is None or not self._recompute(*job):
                time.sleep(1)

    def _read_new_calls(self):
        *lines, self._partial_line = (self._partial_line + self._calls.read()).split("\n")
        for call in (Call(**json.loads(line)) for line in lines if '"withPositions"' in line):
            if call.ok:
                self._waiting.setdefault(call.snapshot, []).append(call)
                self._unsnapped.setdefault(call.reply["snapshot"]["map"], []).append(call)

    def _next_job(self):
        """A call that names the snapshot to export, and the calls to recompute under it."""
        recent = [call for call in self._exported if call.received > time.time() - REPEAT_WITHIN_S]
        if recent and self._waiting and random.random() < REPEAT_SHARE and self._settled():
            return random.choice(recent), []
        if settled := self._settled():
            with_no_route = [id for id in settled if any("noRoute" in call.about for call in self._waiting[id])]
            with_new_closure = [id for id in settled if not closures_in(self._waiting[id]) <= self._surveyed]
            calls = self._waiting.pop(random.choice(with_new_closure or with_no_route or settled))
            self._surveyed |= closures_in(calls)
            return calls[0], calls
        return None

    def _settled(self):
        return [id for id, calls in self._waiting.items() if calls[0].received < time.time() - SETTLE_S]

    def _recompute(self, naming, calls):
        name, node = random.choice(list(read_present_nodes(self._options.record).items()))
        export = Export(naming.snapshot, name, time.time(), 0)
        with tempfile.TemporaryDirectory(dir=self._options.scratch) as folder:
            export.error = self._export(naming, node["url"], folder)
            export.end = time.time()
            export.warnings = self._ingest_warnings(node["url"]) if export.error else []
            if not export.error:
                export.digest, export.connected, truths, outside = solve(self._options.dijkstra, folder, calls)
                first = self._first_outside.setdefault(naming.reply["snapshot"]["map"], outside)
                export.changed = sorted(outside ^ first)
                for truth in truths:
                    self._truths.add(truth)
        self._exports.add(export)
        with self._lock:
            if not export.error:
                self._exported.append(naming)
            elif calls and naming.received > time.time() - REPEAT_WITHIN_S:
                self._waiting.setdefault(naming.snapshot, []).extend(calls)
        return not export.error

    def _ingest_warnings(self, url):
        done = subprocess.run([self._options.kestrel, "status", "--url", url, "--json"], capture_output=True)
        nodes = [entry for entry in json.loads(done.stdout or "{}").get("nodes", []) if entry.get("alive")]
        return [entry.get("report", {}).get("warning", "") for entry in nodes if entry["node"]["role"] == "INGEST"]

    def _export(self, naming, url, folder):
        """The error, or "" if it worked."""
        map_file = self._maps[naming.reply["snapshot"]["map"]]["file"]
        command = [self._options.kestrel, "snapshot", "export", str(naming.snapshot)]
        command += ["--url", url, "--map", map_file, "--out", folder]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=EXPORT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return f"no end in {EXPORT_TIMEOUT_S} s"
        return f"exit {done.returncode}: {done.stderr.strip()}" if done.returncode else ""
