"""Follows a record as it grows, exports the snapshots that it names, and has Dijkstra answer the same questions."""

import json
import random
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from record import Call, Export, Log, Truth, path_of, read_setup

# By then few more answers will name a snapshot.
SETTLE_S = 12
# This share of the exports repeats an older one through any node, to see that it is still there and still the same.
REPEAT_SHARE = 0.12
REPEAT_WITHIN_S = 800
EXPORT_TIMEOUT_S = 180


def place(positions):
    return [len(positions), *(n for at in positions for n in (at.get("segment", 0), at.get("offset", 0)))]


def questions_for(call):
    if call.method == "Route":
        start, end = (place([position]) for position in call.reply["positions"])
        segments = call.reply["segments"]
        return [["times", *end, 1, *start], ["path", *start, *end, len(segments), *segments]]
    sources = [n for source in call.reply["sourcePositions"] for n in place(source.get("positions", []))]
    count = len(call.reply["sourcePositions"])
    return [["times", *place(target.get("positions", [])), count, *sources] for target in call.reply["targetPositions"]]


def solve(program, folder, calls):
    """The digest of the graph exported to `folder`, and a Truth for each call."""
    questions = [questions_for(call) for call in calls]
    text = "".join(" ".join(map(str, question)) + "\n" for some in questions for question in some)
    printed = subprocess.run([program, folder], input=text, stdout=subprocess.PIPE, text=True, check=True).stdout
    lines = iter(printed.splitlines())
    digest, truths = next(lines), []
    for call, asked in zip(calls, questions):
        columns = [[int(word) for word in next(lines).split()] for _ in asked]
        if call.method == "Route":
            truths.append(Truth(call.id, columns[0], columns[1][0]))
        else:
            truths.append(Truth(call.id, [ms for row in zip(*columns) for ms in row]))
    return digest, truths


class Recomputer:
    def __init__(self, options, map_files):
        self._options, self._map_files = options, map_files
        self._nodes = read_setup(options.record).nodes
        self._exports, self._truths = Log(options.record, Export), Log(options.record, Truth)
        self._lock = threading.Lock()
        self._calls = open(path_of(options.record, Call))
        self._partial_line = ""
        self._waiting = {}
        self._exported = []

    def run(self):
        end = time.time() + self._options.seconds
        with ThreadPoolExecutor(self._options.jobs) as pool:
            for worker in [pool.submit(self._work, end) for _ in range(self._options.jobs)]:
                worker.result()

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

    def _next_job(self):
        """A call that names the snapshot to export, and the calls to recompute under it."""
        recent = [call for call in self._exported if call.received > time.time() - REPEAT_WITHIN_S]
        if recent and self._waiting and random.random() < REPEAT_SHARE and self._settled():
            return random.choice(recent), []
        if settled := self._settled():
            calls = self._waiting.pop(random.choice(settled))
            return calls[0], calls
        return None

    def _settled(self):
        return [id for id, calls in self._waiting.items() if calls[0].received < time.time() - SETTLE_S]

    def _recompute(self, naming, calls):
        export = Export(naming.snapshot, random.choice(list(self._nodes)), time.time(), 0)
        with tempfile.TemporaryDirectory(dir=self._options.scratch) as folder:
            export.error = self._export(naming, export.node, folder)
            export.end = time.time()
            if not export.error:
                export.digest, truths = solve(self._options.dijkstra, folder, calls)
                for truth in truths:
                    self._truths.add(truth)
        self._exports.add(export)
        with self._lock:
            if not export.error:
                self._exported.append(naming)
            elif calls and naming.received > time.time() - REPEAT_WITHIN_S:
                self._waiting.setdefault(naming.snapshot, []).extend(calls)
        return not export.error

    def _export(self, naming, node, folder):
        """The error, or "" if it worked."""
        map_file = self._map_files[naming.reply["snapshot"]["map"]]
        command = [self._options.kestrel, "snapshot", "export", str(naming.snapshot)]
        command += ["--url", self._nodes[node]["url"], "--map", map_file, "--out", folder]
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=EXPORT_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            return f"no end in {EXPORT_TIMEOUT_S} s"
        return f"exit {done.returncode}: {done.stderr.strip()}" if done.returncode else ""
