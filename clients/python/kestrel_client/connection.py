"""An HTTP connection on which one deadline bounds an exchange. A socket's timeout starts anew with each packet."""

import http.client
import io
import socket
import ssl
import time
from typing import Any
from urllib.parse import SplitResult


def _time_until(deadline: float) -> float:
    if (left := deadline - time.monotonic()) <= 0:
        raise TimeoutError("timed out")
    return left


class _Reader(io.RawIOBase):
    def __init__(self, sock: socket.socket, deadline: float) -> None:
        self._socket = sock
        self._deadline = deadline

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        self._socket.settimeout(_time_until(self._deadline))
        return self._socket.recv_into(buffer)


class _TimedSocket:
    """What http.client needs of a socket. It leaves closing to Connection, as a reply may outlast the request to."""

    def __init__(self, sock: socket.socket, deadline: float) -> None:
        self._socket = sock
        self._deadline = deadline

    def sendall(self, data: bytes) -> None:
        rest = memoryview(data)
        while rest:
            self._socket.settimeout(_time_until(self._deadline))
            rest = rest[self._socket.send(rest) :]

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(_Reader(self._socket, self._deadline))

    def close(self) -> None:
        pass


def _connect(url: SplitResult, tls: ssl.SSLContext | None, deadline: float) -> socket.socket:
    port = url.port or (443 if url.scheme == "https" else 80)
    sock = socket.create_connection((url.hostname, port), _time_until(deadline))
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    return tls.wrap_socket(sock, server_hostname=url.hostname) if tls and url.scheme == "https" else sock


class Connection:
    """For one thread at a time. Close it after any exception."""

    def __init__(self, url: SplitResult, tls: ssl.SSLContext | None, deadline: float) -> None:
        self._socket = _connect(url, tls, deadline)
        self._host = url.netloc

    def post(
        self, path: str, body: bytes, headers: dict[str, str], deadline: float
    ) -> tuple[http.client.HTTPResponse, bytes]:
        exchange = http.client.HTTPConnection(self._host)
        exchange.sock = _TimedSocket(self._socket, deadline)
        exchange.request("POST", path, body, headers | {"Host": self._host})
        response = exchange.getresponse()
        return response, response.read()

    def close(self) -> None:
        self._socket.close()
