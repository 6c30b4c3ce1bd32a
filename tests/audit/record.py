"""The record of an audit: a folder of JSON Lines files, which several programs append to.

All times are Unix seconds on the recording machine, whose clock must not be stepped.
"""

import json
import threading
from dataclasses import asdict, dataclass, field
from pathlib import Path

VERSION = 2
CONNECT_QUERIES = ("Matrix", "Route", "Navigate")
OSRM_QUERIES = ("table", "route")
LIBRARY = "library route"
NO_ROUTE = ("not_found", "NoRoute")


@dataclass
class Setup:
    """What was audited. `nodes` gives each name's `role` and `url`."""

    nodes: dict
    degraded_after_s: float
    version: int = VERSION


@dataclass
class Call:
    """One request and what came back. `code` is "ok", a Connect or OSRM error's code, or "no_reply"."""

    id: int
    client: str
    node: str
    method: str
    request: dict
    sent: float
    received: float
    code: str
    reply: dict
    header: int | None = None
    # Calls with the same `floor` are one client in the sense of the promise that snapshots never go back.
    floor: str | None = None
    # What the client was doing, such as the name of the jam or the override that the call looks for.
    about: dict = field(default_factory=dict)

    @property
    def ok(self):
        return self.code == "ok"

    @property
    def snapshot(self):
        """The id that the answer names, or None."""
        return int(self.reply["snapshot"].get("id", 0)) if self.ok and "snapshot" in self.reply else None

    @property
    def question(self):
        """The same for calls that ask for the same times."""
        return ("trip", self.about["trip"]) if "trip" in self.about else ("call", self.about.get("twin", self.id))

    @property
    def age_s(self):
        return int(self.reply["snapshot"].get("ageMs", 0)) / 1000

    @property
    def degraded(self):
        return self.snapshot is not None and self.reply["snapshot"].get("degraded", False)

    def __str__(self):
        outcome = f"snapshot {self.snapshot}" if self.snapshot else f"{self.code} {self.reply.get('message', '')}"
        return f"call {self.id} ({self.method} by {self.client} to {self.node}: {outcome.strip()})"


@dataclass
class Fault:
    """Something done to the cluster. `nodes` are those that it put out of action."""

    kind: str
    nodes: list
    begin: float
    end: float
    # For a change of members: the URL of each ingest node that it added, and the names of those that it removed.
    joined: dict = field(default_factory=dict)
    left: list = field(default_factory=list)
    # A command for it exited with an error.
    failed: bool = False


@dataclass
class Export:
    """One `snapshot export` through `node`: the digest of its files, or else its error."""

    snapshot: int
    node: str
    begin: float
    end: float
    digest: str = ""
    error: str = ""
    # How many segments the main network has, within which a car can get from any to any other.
    connected: int = 0
    # After an error: each ingest node's warning in `kestrel status`.
    warnings: list = field(default_factory=list)
    # The segments that have left the main network or joined it since the first export of this map.
    changed: list = field(default_factory=list)


@dataclass
class Truth:
    """What Dijkstra finds for a call on the exported files, with -1 for no way."""

    call: int
    durations_ms: list
    # For a route: the time along its own segments, or -1 if they are not joined by allowed turns.
    path_ms: int | None = None
    # For a look at a road to be closed, while it is open. With the road closed: how many segments the main network
    # keeps, and those that no longer lead to it, and that are no longer reached from it.
    connected: int | None = None
    shut_in: list = field(default_factory=list)
    cut_off: list = field(default_factory=list)
    # Those that leave it or join it, and those that it may have besides, by detours or a shut-in town's exit.
    changed: list = field(default_factory=list)
    may_keep: list = field(default_factory=list)


@dataclass
class Scores:
    """What `audit_snap` finds for each point of a call."""

    call: int
    keeps_left: bool
    candidates: list
    # For each point that is a moved target: the segments that take pickups up to there, with their distances.
    nearer: list = field(default_factory=list)


@dataclass
class Disk:
    """The bytes that were free for an ingest node's data, as measured on its machine and not by Kestrel."""

    node: str
    at: float
    free: int


class Log:
    """Appends entries of one type to their file. Threads may share it."""

    def __init__(self, folder, kind):
        self._file = open(path_of(folder, kind), "a", buffering=1)
        self._lock = threading.Lock()

    def add(self, entry):
        line = json.dumps(asdict(entry), separators=(",", ":")) + "\n"
        with self._lock:
            self._file.write(line)


def path_of(folder, kind):
    return Path(folder) / f"{kind.__name__.lower().removesuffix('s')}s.jsonl"


def whole_lines(path):
    """The objects of a JSON Lines file, less a last line that is still being written."""
    with open(path) as lines:
        return [json.loads(line) for line in lines if line.endswith("\n")]


def read(folder, kind):
    path = path_of(folder, kind)
    return [kind(**fields) for fields in whole_lines(path)] if path.exists() else []


def read_setup(folder):
    """With the nodes that have joined since."""
    setups = read(folder, Setup)
    if [setup.version for setup in setups] != [VERSION]:
        raise SystemExit(f"{folder} does not hold one record of version {VERSION}")
    for fault in read(folder, Fault):
        setups[0].nodes |= {name: {"role": "ingest", "url": url} for name, url in fault.joined.items()}
    return setups[0]


def read_present_nodes(folder):
    left = {name for fault in read(folder, Fault) for name in fault.left}
    return {name: node for name, node in read_setup(folder).nodes.items() if name not in left}


@dataclass
class Window:
    """One stream's figures in one report of `kestrel load --json` or `kestrel simulate --json`."""

    source: str
    stream: str
    begin: float
    end: float
    count: int
    failed: int
    slowest_ms: float


def read_windows(path):
    windows, last_second = [], 0
    for report in whole_lines(path):
        if "timings" not in report or report.get("summary"):
            continue
        end = int(report["unixMs"]) / 1000
        begin, last_second = end - (report["second"] - last_second), report["second"]
        for timing in report["timings"]:
            figures = (int(timing["count"]), int(timing["failed"]), float(timing.get("maxMs", 0)))
            windows.append(Window(str(path), timing["name"], begin, end, *figures))
    return windows


@dataclass
class Record:
    setup: Setup
    calls: list
    faults: list
    exports: list
    truths: list
    windows: list
    scores: list = field(default_factory=list)
    disks: list = field(default_factory=list)

    @staticmethod
    def load(folder, reports):
        # Read before the calls that they refer to, as the record may still be growing.
        faults, exports, truths, scores = (read(folder, kind) for kind in (Fault, Export, Truth, Scores))
        calls = sorted(read(folder, Call), key=lambda call: call.sent)
        if not calls:
            raise SystemExit(f"{folder} holds no calls yet")
        windows = [window for path in reports for window in read_windows(path)]
        return Record(read_setup(folder), calls, faults, exports, truths, windows, scores, read(folder, Disk))

    def answers(self):
        return [call for call in self.calls if call.snapshot is not None]

    def grouped(self, subject):
        """The calls about each jam, batch or override, in the order of sending."""
        groups = {}
        for call in self.calls:
            if subject in call.about:
                groups.setdefault(call.about[subject], []).append(call)
        return groups
