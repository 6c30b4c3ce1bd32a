"""Connect calls over HTTP, retried on other nodes within one deadline."""

import http.client
import json
import random
import ssl
import threading
import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

RETRIED_CODES = {"unavailable", "deadline_exceeded", "aborted"}
FIRST_PAUSE_S = 0.01
# Retries after a refusal may add a tenth to the calls, so that they cannot keep an overload going.
BUDGET_PER_CALL = 0.1
MAX_BUDGET = 20.0


class KestrelError(Exception):
    """A failed call. `code` is a Connect code such as "not_found", and `retry_after` is in seconds."""

    def __init__(self, code: str, message: str, retry_after: float | None = None) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after = retry_after


class Transport:
    """Keeps idle connections to each node. Safe to share between threads."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None) -> None:
        self._nodes = [urlsplit(url if "://" in url else f"http://{url}") for url in urls]
        if not self._nodes or any(node.scheme not in ("http", "https") or not node.hostname for node in self._nodes):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:8470, not {list(urls)}")
        self._headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        uses_tls = any(node.scheme == "https" for node in self._nodes)
        self._tls = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self._lock = threading.Lock()
        self._idle: list[list[http.client.HTTPConnection]] = [[] for _ in self._nodes]
        self._preferred = random.randrange(len(self._nodes))
        self._budget = MAX_BUDGET

    def call(self, method: str, request: Json, timeout: float) -> Json:
        body = json.dumps(request, separators=(",", ":"), allow_nan=False).encode()
        deadline = time.monotonic() + timeout
        with self._lock:
            self._budget = min(MAX_BUDGET, self._budget + BUDGET_PER_CALL)
        node, attempts, pause = self._preferred, 0, FIRST_PAUSE_S
        while True:
            left = max(deadline - time.monotonic(), 0.001)
            # While there are other nodes to try, one gets half of the time left, in case it is frozen.
            patience = left / 2 if attempts + 1 < len(self._nodes) else left
            try:
                return self._attempt(node, method, body, patience)
            except KestrelError as failure:
                attempts += 1
                wait = 0.0
                if attempts % len(self._nodes) == 0:
                    wait, pause = max(pause * random.uniform(1, 1.5), failure.retry_after or 0), pause * 2
                if not self._may_retry(failure) or time.monotonic() + wait >= deadline:
                    raise
                node = self._preferred = (node + 1) % len(self._nodes)
                time.sleep(wait)

    def close(self) -> None:
        with self._lock:
            for connections in self._idle:
                while connections:
                    connections.pop().close()

    def _may_retry(self, failure: KestrelError) -> bool:
        if failure.retry_after is None:
            return failure.code in RETRIED_CODES
        with self._lock:
            allowed = self._budget >= 1
            self._budget -= allowed
            return allowed

    def _connection(self, node: int) -> http.client.HTTPConnection:
        with self._lock:
            if self._idle[node]:
                return self._idle[node].pop()
        url = self._nodes[node]
        if url.scheme == "https":
            return http.client.HTTPSConnection(url.netloc, context=self._tls)
        return http.client.HTTPConnection(url.netloc)

    def _attempt(self, node: int, method: str, body: bytes, patience: float) -> Json:
        connection = self._connection(node)
        connection.timeout = patience
        if connection.sock is not None:
            connection.sock.settimeout(patience)
        # The node is told to give up a little sooner, so that its reason arrives in time.
        headers = self._headers | {"Connect-Timeout-Ms": str(max(1, int(patience * 900)))}
        try:
            connection.request("POST", f"/kestrel.v1.Kestrel/{method}", body, headers)
            response = connection.getresponse()
            reply: Json = json.loads(response.read())
        except (OSError, http.client.HTTPException, ValueError) as cause:
            connection.close()
            code = "deadline_exceeded" if isinstance(cause, TimeoutError) else "unavailable"
            raise KestrelError(code, f"no answer from {self._nodes[node].geturl()}: {cause}") from cause
        with self._lock:
            self._idle[node].append(connection)
        if response.status == 200:
            return reply
        wait = response.getheader("Retry-After", "")
        code, message = reply.get("code", "unknown"), reply.get("message", response.reason)
        raise KestrelError(code, message, float(wait) if wait.isdigit() else None)
