"""What a run leaves in its folder, and all that the checker knows of it.

nodes.json    {name: URL}. A name starts with its role, as in "ingest-0"
*.jsonl       events, as recorder/history.proto defines them
faults.log    one Fault as JSON on each line
load.log      the reports of `kestrel load --json`
"""

import json
import math
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Iterable, Iterator

QUERIES = ("matching", "across", "route", "look", "fixed")
# The client of every call that carries no floor.
NO_FLOOR = "a client with no floor"


@dataclass(slots=True)
class Event:
    kind: str
    client: str
    sent: float
    received: float
    error: str = ""
    message: str = ""
    node: str = ""
    snapshot: int = 0
    notInService: bool = False
    ageS: float = 0
    degraded: bool = False
    degradedReason: str = ""
    refuseDegraded: bool = False
    asked: int = 0
    answered: int = 0
    batch: int = 0
    slow: list[int] = field(default_factory=list)
    slowControls: int = 0
    subject: str = ""
    digest: str = ""

    def __post_init__(self) -> None:
        self.snapshot = int(self.snapshot)

    @property
    def ok(self) -> bool:
        """Whether the call did its job. "No route" is an answer too."""
        return not self.error or (self.kind == "route" and self.error == "not_found")


@dataclass
class Fault:
    kind: str
    # Unix seconds on the recorder's machine. The fault was in force at no other time.
    start: float
    end: float
    # The nodes that could not be expected to work: dead, paused, on the small side of a cut, or catching up.
    impaired: list[str] = field(default_factory=list)
    # What shows that it fired. Without this, the recorder must have seen every impaired node fall silent.
    evidence: str = ""
    # For a change of ingest nodes: who they are from its end on.
    members: list[str] = field(default_factory=list)


def role_of(name: str) -> str:
    return name.split("-")[0]


def json_lines(file: Path) -> Iterator[Any]:
    """Skips a last line that is still being written."""
    with file.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


class History:
    def __init__(self, members: list[str], events: Iterable[Event], faults: list[Fault], load: list[Any]) -> None:
        self.first_members = members
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self.load = load
        self._by_kind: dict[str, list[Event]] = defaultdict(list)
        # A node that has been replaced need not answer. Whatever it does answer is checked.
        retired = {name: fault.end for fault in faults if fault.members for name in fault.impaired}
        for event in sorted(events, key=lambda event: event.sent):
            if not event.error or event.sent < retired.get(event.node, math.inf):
                self._by_kind[event.kind].append(event)
        matching = self.of("matching")
        self.start, self.end = matching[0].sent, matching[-1].sent

    @staticmethod
    def read(folder: Path) -> "History":
        members = [name for name in json.loads((folder / "nodes.json").read_text()) if role_of(name) == "ingest"]
        events = (Event(**line) for file in folder.glob("*.jsonl") for line in json_lines(file))
        faults = [Fault(**line) for line in json_lines(folder / "faults.log")]
        return History(members, events, faults, list(json_lines(folder / "load.log")))

    def of(self, *kinds: str) -> list[Event]:
        return [event for kind in kinds for event in self._by_kind[kind]]

    def answers(self) -> list[Event]:
        return [event for event in self.of(*QUERIES) if not event.error]

    def faults_in(self, start: float, end: float) -> list[Fault]:
        return [fault for fault in self.faults if fault.start <= end and fault.end >= start]

    def impaired_in(self, start: float, end: float) -> set[str]:
        return {name for fault in self.faults_in(start, end) for name in fault.impaired}

    def has_majority(self, start: float, end: float) -> bool:
        """Whether one majority of ingest nodes was well for all this time."""
        members = self.first_members
        for fault in self.faults:
            if fault.members and fault.end <= start:
                members = fault.members
        return 2 * len(self.impaired_in(start, end) & set(members)) < len(members)

    def time_with_majority(self, start: float, end: float) -> float:
        inner = {
            time for fault in self.faults_in(start, end) for time in (fault.start, fault.end) if start < time < end
        }
        edges = sorted(inner | {start, end})
        return sum(b - a for a, b in zip(edges, edges[1:]) if self.has_majority((a + b) / 2, (a + b) / 2))

    def when(self, time: float) -> str:
        """A moment as the report names it."""
        recent = [f"{fault.kind} {','.join(fault.impaired)}".strip() for fault in self.faults_in(time - 20, time)]
        return f"at {time - self.start:.1f} s" + (f" [{'; '.join(recent)}]" if recent else "")
