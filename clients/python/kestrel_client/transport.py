"""Connect calls over HTTP, retried on other nodes within one deadline."""

import contextlib
import http.client
import json
import os
import random
import ssl
import threading
import time
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlsplit

Json = dict[str, Any]

CODES = """canceled unknown invalid_argument deadline_exceeded not_found already_exists permission_denied
    resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable data_loss
    unauthenticated""".split()
# What Connect makes of an error that has none of those, as from a proxy.
CODE_OF_STATUS = {400: "internal", 401: "unauthenticated", 403: "permission_denied", 404: "unimplemented"}
CODE_OF_STATUS |= dict.fromkeys((429, 502, 503, 504), "unavailable")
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


def _error_in(response: http.client.HTTPResponse, body: bytes) -> KestrelError:
    wait = response.getheader("Retry-After", "")
    retry_after = float(wait) if wait.isdigit() else None
    with contextlib.suppress(ValueError):
        reply = json.loads(body)
        if isinstance(reply, dict) and reply.get("code") in CODES:
            return KestrelError(reply["code"], reply.get("message", response.reason), retry_after)
    message = f"HTTP {response.status}: {body[:200].decode(errors='replace') or response.reason}"
    return KestrelError(CODE_OF_STATUS.get(response.status, "unknown"), message, retry_after)


class Transport:
    """Keeps idle connections to each node. Safe to share between threads, and to inherit through a fork."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_file: str | None) -> None:
        self._nodes = [urlsplit(url if "://" in url else f"http://{url}") for url in urls]
        if not self._nodes or any(node.scheme not in ("http", "https") or not node.hostname for node in self._nodes):
            raise ValueError(f"give one or more URLs such as http://127.0.0.1:8470, not {list(urls)}")
        self._headers = {"Content-Type": "application/json"} | ({"Authorization": f"Bearer {token}"} if token else {})
        uses_tls = any(node.scheme == "https" for node in self._nodes)
        self._tls = ssl.create_default_context(cafile=ca_file) if uses_tls else None
        self._lock = threading.Lock()
        self._idle: list[list[http.client.HTTPConnection]] = [[] for _ in self._nodes]
        self._process = os.getpid()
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
        for node in range(len(self._nodes)):
            self._close_idle(node)

    def _close_idle(self, node: int) -> None:
        with self._lock:
            while self._idle[node]:
                self._idle[node].pop().close()

    def _may_retry(self, failure: KestrelError) -> bool:
        if failure.retry_after is None:
            return failure.code in RETRIED_CODES
        with self._lock:
            allowed = self._budget >= 1
            self._budget -= allowed
            return allowed

    def _connection(self, node: int) -> http.client.HTTPConnection:
        # Two processes on one connection would read each other's answers.
        if self._process != os.getpid():
            self.close()
            self._process = os.getpid()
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
            content = response.read()
            reply: Json | None = json.loads(content) if response.status == 200 else None
        except (OSError, http.client.HTTPException, ValueError) as cause:
            connection.close()
            timed_out = isinstance(cause, TimeoutError)
            # After a restart or a long silence the node has closed the others too, and each would cost a retry.
            if not timed_out:
                self._close_idle(node)
            code = "deadline_exceeded" if timed_out else "unavailable"
            raise KestrelError(code, f"no answer from {self._nodes[node].geturl()}: {cause}") from cause
        with self._lock:
            self._idle[node].append(connection)
        if reply is None:
            raise _error_in(response, content)
        return reply
