"""Clients that know nothing of Kestrel but its documented HTTP API."""

import hashlib
import json
import random
import threading
import time
from http.client import HTTPConnection, HTTPException, HTTPResponse
from pathlib import Path
from typing import Any, Callable
from urllib.parse import urlsplit

from history import NO_FLOOR

MATRIX = "/kestrel.v1.Kestrel/Matrix"
PAUSE_S = 0.2
WATCH_TIMEOUT_S = 1
# Long enough that a call sent to a paused node is often answered when it wakes.
CALL_TIMEOUT_S = 30


class PlainClients:
    """Runs while it is entered: a watcher and a keep-alive client for each node, and clients that roam over all."""

    def __init__(self, nodes: dict[str, str], questions: Path, secret_file: Path, out: Path) -> None:
        self._nodes = nodes
        self._servers = list(nodes)
        self._questions = [json.loads(line) for line in questions.read_text().splitlines()]
        self._authorization = f"Bearer {secret_file.read_text().strip()}"
        self._out = out.open("w", buffering=1)
        self._lock = threading.Lock()
        self._stopped = threading.Event()
        self._origin = time.time() - time.monotonic()

    def __enter__(self) -> None:
        def start(work: Callable[..., None], *arguments: Any) -> None:
            threading.Thread(target=work, args=arguments, daemon=True).start()

        for name in self._nodes:
            start(self._watch, name)
        for name in self._servers:
            start(self._keep_alive, name)
        for _ in range(3):
            start(self._with_no_floor)
        start(self._with_header)

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._stopped.set()
            self._out.close()

    def _now(self) -> float:
        return self._origin + time.monotonic()

    def _write(self, event: dict[str, Any]) -> None:
        with self._lock:
            if not self._stopped.is_set():
                self._out.write(json.dumps(event) + "\n")

    def _connect(self, name: str, timeout_s: float) -> HTTPConnection:
        return HTTPConnection(urlsplit(self._nodes[name]).netloc, timeout=timeout_s)

    def _watch(self, name: str) -> None:
        """Notes each time that a node gives no reply at all."""
        connection = self._connect(name, WATCH_TIMEOUT_S)
        while not self._stopped.wait(PAUSE_S):
            event = {"kind": "watch", "client": "watcher", "node": name, "sent": self._now()}
            try:
                connection.request("GET", "/live")
                connection.getresponse().read()
            except (OSError, HTTPException) as problem:
                connection.close()
                self._write(event | {"received": self._now(), "error": "unknown", "message": repr(problem)})

    def _keep_alive(self, name: str) -> None:
        connection = self._connect(name, CALL_TIMEOUT_S)
        while not self._stopped.wait(PAUSE_S):
            self._ask(NO_FLOOR, name, connection, {})

    def _with_no_floor(self) -> None:
        """As if behind a load balancer."""
        while not self._stopped.wait(PAUSE_S / 4):
            self._roam(NO_FLOOR, {}, self._now(), lambda _: None)

    def _with_header(self) -> None:
        floor = {}

        def keep_floor(response: HTTPResponse) -> None:
            if response.status == 200:
                floor["Kestrel-Snapshot"] = response.headers["Kestrel-Snapshot"]

        while not self._stopped.wait(PAUSE_S):
            self._roam("header", floor, self._now(), keep_floor)

    def _roam(self, client: str, headers: dict[str, str], sent: float, take: Callable[[HTTPResponse], None]) -> None:
        name = random.choice(self._servers)
        connection = self._connect(name, 2 * WATCH_TIMEOUT_S)
        self._ask(client, name, connection, headers, sent, take)
        connection.close()

    def _ask(
        self,
        client: str,
        name: str,
        connection: HTTPConnection,
        headers: dict[str, str],
        sent: float | None = None,
        take: Callable[[HTTPResponse], None] = lambda _: None,
    ) -> None:
        """Asks one of the fixed questions. The reply counts as received once `take` has had it."""
        number = random.randrange(len(self._questions))
        question = self._questions[number] | {"refuseDegraded": random.random() < 0.25}
        event = {"kind": "fixed", "client": client, "node": name, "sent": sent or self._now(), "subject": str(number)}
        headers = headers | {"Content-Type": "application/json", "Authorization": self._authorization}
        try:
            connection.request("POST", MATRIX, json.dumps(question).encode(), headers)
            response = connection.getresponse()
            reply = json.load(response)
            take(response)
            event |= describe_answer(question, reply) if response.status == 200 else describe_error(reply)
        except (OSError, HTTPException) as problem:
            connection.close()
            event |= {"error": "unknown", "message": repr(problem)}
        self._write(event | {"received": self._now()})


def describe_error(reply: dict[str, Any]) -> dict[str, Any]:
    return {"error": reply["code"], "message": reply["message"]}


def describe_answer(question: dict[str, Any], reply: dict[str, Any]) -> dict[str, Any]:
    snapshot, durations = reply.get("snapshot", {}), reply.get("durationsMs", [])
    return {
        "snapshot": snapshot.get("id", 0),
        "ageS": int(snapshot.get("ageMs", 0)) / 1000,
        "degraded": snapshot.get("degraded", False),
        "degradedReason": snapshot.get("degradedReason", ""),
        "refuseDegraded": question["refuseDegraded"],
        "asked": len(question["sources"]) * len(question["targets"]),
        "answered": len(durations),
        "digest": hashlib.sha256(str(durations).encode()).hexdigest()[:16],
    }
