"""Makes calls over plain HTTP, as any user's program would, and records each one."""

import http.client
import itertools
import json
import select
import time
from urllib.parse import urlsplit

from osrm import path_for
from record import OSRM_QUERIES, Call

# A node gives up on a call after 3 s.
TIMEOUT_S = 4
# A connection that has been idle for longer is not used again: its node may have lost power and started anew.
IDLE_S = 10

call_ids = itertools.count()
# Nodes whose latest call got no reply. Clients that choose their node pass them over, or a frozen one would stall all.
silent_nodes = set()
# Nodes that are no longer members.
left_nodes = set()


class Caller:
    """One client, with a keep-alive connection to each node. Use one for each thread.

    `carrier` is how it passes its floor from node to node: "minSnapshot" or "header". With None it carries no
    floor. With no `log` it records nothing.
    """

    def __init__(self, name, nodes, log, token, random, carrier=None):
        self.name, self._nodes, self.random = name, nodes, random
        self._log, self._token, self._carrier = log, token, carrier
        self._connections, self._last_used = {}, {}
        self._newest = 0

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in list(self._connections):
            self._hang_up(node)

    def any_node(self, role=None):
        names = [
            name for name, node in self._nodes.copy().items() if role in (None, node["role"]) and name not in left_nodes
        ]
        return self.random.choice([name for name in names if name not in silent_nodes] or names)

    def call(self, method, request, node=None, about=None, recorded_request=None):
        """`method` is a Connect method, or an OSRM service to put a Matrix or Route request to."""
        node = node or self.any_node()
        if self._carrier == "minSnapshot":
            request = {**request, "minSnapshot": str(self._newest)}
        self._drop_stale_connection(node)
        call_id, sent = next(call_ids), time.time()
        floor = self.name if self._carrier else None
        code, reply, header = self._exchange(node, method, request)
        request = recorded_request or request
        call = Call(
            call_id, self.name, node, method, request, sent, time.time(), code, reply, header, floor, about or {}
        )
        self._newest = max(self._newest, call.snapshot or 0)
        if self._log:
            self._log.add(call)
        return call

    def _drop_stale_connection(self, node):
        """As HTTP libraries do, so that a restart which is long over does not fail the next call."""
        if connection := self._connections.get(node):
            closed = select.poll()
            closed.register(connection.sock, select.POLLIN)
            if closed.poll(0) or time.time() > self._last_used[node] + IDLE_S:
                self._hang_up(node)
        self._last_used[node] = time.time()

    def _headers(self):
        headers = {"Content-Type": "application/json"}
        if self._token:
            headers["Authorization"] = f"Bearer {self._token}"
        if self._carrier == "header" and self._newest:
            headers["Kestrel-Snapshot"] = str(self._newest)
        return headers

    def _send(self, connection, method, request):
        if method in OSRM_QUERIES:
            floor = {"Kestrel-Snapshot": request["minSnapshot"]} if int(request.get("minSnapshot", 0)) else {}
            connection.request("GET", path_for(method, request), headers=self._headers() | floor)
        else:
            connection.request("POST", f"/kestrel.v1.Kestrel/{method}", json.dumps(request).encode(), self._headers())

    def _exchange(self, node, method, request):
        if node not in self._connections:
            address = urlsplit(self._nodes[node]["url"]).netloc
            self._connections[node] = http.client.HTTPConnection(address, timeout=TIMEOUT_S)
        try:
            self._send(self._connections[node], method, request)
            response = self._connections[node].getresponse()
            reply = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            self._hang_up(node)
            silent_nodes.add(node)
            return "no_reply", {"message": repr(error)}, None
        silent_nodes.discard(node)
        if response.will_close:
            self._hang_up(node)
        if response.status != 200:
            return reply["code"], {**reply, "retryAfter": response.getheader("Retry-After")}, None
        header = response.getheader("Kestrel-Snapshot")
        return "ok", reply, header and int(header)

    def _hang_up(self, node):
        self._connections.pop(node).close()
