"""An HTTP/1.1 client that never retries, and notes when each call was sent and answered."""

import functools
import http.client
import json
import os
import time
from pathlib import Path

IDLE_S = 5
STATUS_OF = dict(invalid_argument=400, not_found=404, resource_exhausted=429, unavailable=503, deadline_exceeded=504)


@functools.cache
def token():
    return Path(os.environ["KESTREL_TOKEN_FILE"]).read_text().strip()


class Reply:
    """A status of 0 means that none came."""

    def __init__(self, status, body, headers, t0, batch=None):
        self.status, self.body, self.headers, self.t0 = status, body, headers, t0
        self.in_batch, self.t1 = bool(batch), batch.t1 if batch else time.time()
        self.ok = status == 200
        self.snap = body.get("snapshot", {})
        self.id = int(self.snap.get("id", 0))
        self.age = int(self.snap.get("ageMs", 0))
        self.degraded = bool(self.snap.get("degraded"))
        self.ms = [int(ms) for ms in body.get("durationsMs", [])]

    def results(self):
        """Those of a batch, each as the reply to a call of its own."""
        parts = (part for result in self.body.get("results", []) for part in result.items())
        return [
            Reply(STATUS_OF.get(body["code"], 500) if kind == "error" else 200, body, self.headers, self.t0, self)
            for kind, body in parts
        ]


class Connection:
    def __init__(self, url, timeout):
        self.http, self.used = http.client.HTTPConnection(url.removeprefix("http://"), timeout=timeout), 0

    def call(self, method, body=None, headers={}):
        """With no body, `method` is a path to get."""
        self._drop_if_stale()
        t0, headers = time.time(), {"Authorization": f"Bearer {token()}", **headers}
        headers = {name: value for name, value in headers.items() if value}
        try:
            if body is None:
                self.http.request("GET", method, None, headers)
            else:
                headers["Content-Type"] = "application/json"
                self.http.request("POST", f"/kestrel.v1.Kestrel/{method}", json.dumps(body), headers)
            response = self.http.getresponse()
            text = response.read().decode(errors="replace")
        except (OSError, http.client.HTTPException) as error:
            self.http.close()
            return Reply(0, {"error": repr(error)}, {}, t0)
        try:
            return Reply(response.status, json.loads(text), response.headers, t0)
        except ValueError:
            return Reply(response.status, {"text": text}, response.headers, t0)

    def _drop_if_stale(self):
        """As a pool would: if the node has closed it, or it has long been idle."""
        if self.http.sock:
            self.http.sock.setblocking(False)
            try:
                self.http.sock.recv(1)
                self.http.close()
            except BlockingIOError:
                self.http.sock.settimeout(self.http.timeout)
            except OSError:
                self.http.close()
        if time.time() > self.used + IDLE_S:
            self.http.close()
        self.used = time.time()


def once(url, method, body=None, timeout=5, headers={}):
    connection = Connection(url, timeout)
    reply = connection.call(method, body, headers)
    connection.http.close()
    return reply
