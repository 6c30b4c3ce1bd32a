"""Runs HAProxy and nginx with the settings in deploy/, changing only their addresses and folders."""

import contextlib
import os
import re
import select
import socket
import socketserver
import subprocess
import threading
from pathlib import Path

DEPLOY = Path(__file__).resolve().parents[2] / "deploy"
EXAMPLE_NODE = re.compile(r"^.*10\.0\.0\.(\d):8470.*\n", re.MULTILINE)


def with_nodes(settings, addresses):
    def list_all(line):
        lines = [
            line[0].replace("10.0.0.1:8470", at).replace("query-0", f"query-{i}") for i, at in enumerate(addresses)
        ]
        return "".join(lines) if line[1] == "1" else ""

    return EXAMPLE_NODE.sub(list_all, settings)


def start_haproxy(programs, folder, port, addresses, settings=None, deploy=DEPLOY, env=None):
    """The process, and the URL for each way of calling."""
    settings = with_nodes(settings or (deploy / "haproxy/haproxy.cfg").read_text(), addresses)
    file = folder / f"haproxy-{port}.cfg"
    file.write_text(settings.replace(":8480", f"127.0.0.1:{port}").replace("abns@kestrel", f"abns@kestrel-{port}"))
    url = f"http://127.0.0.1:{port}"
    return subprocess.Popen([programs / "haproxy", "-f", file], env=env), {"http": url, "grpc": url}


def start_nginx(programs, folder, port, addresses, deploy=DEPLOY):
    """Likewise. It takes the next port too."""
    nodes = (deploy / "nginx/kestrel-nodes.conf").read_text()
    (folder / "kestrel-nodes.conf").write_text(with_nodes(nodes, addresses))
    folders = "".join(f"{kind}_temp_path .;" for kind in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    settings = (deploy / "nginx/nginx.conf").read_text().replace("http {", "http {" + folders)
    settings = settings.replace("worker_processes auto", f"worker_processes {len(os.sched_getaffinity(0))}")
    settings = settings.replace("listen 8480", f"listen 127.0.0.1:{port}")
    (folder / "nginx.conf").write_text(settings.replace("listen 8481", f"listen 127.0.0.1:{port + 1}"))
    as_a_test = f"daemon off; pid nginx.pid; user {folder.owner()};"
    process = subprocess.Popen(
        [programs / "nginx", "-p", folder, "-c", "nginx.conf", "-e", "error.log", "-g", as_a_test]
    )
    return process, {"http": f"http://127.0.0.1:{port}", "grpc": f"http://127.0.0.1:{port + 1}"}


class Relay(socketserver.ThreadingTCPServer):
    """Stands before a node, passes its checks, and can hang up. `on_data` sees all bytes before they are passed on."""

    allow_reuse_address = daemon_threads = True

    def __init__(self, port, node_port, on_data=lambda _: None):
        super().__init__(("127.0.0.1", port), None)
        self.node_port, self.on_data, self.callers = node_port, on_data, []
        threading.Thread(target=self.serve_forever, args=[0.02]).start()

    def server_close(self):
        self.shutdown()
        super().server_close()

    def port_to_call(self):
        return self.node_port

    def finish_request(self, caller, _):
        with contextlib.suppress(OSError):
            first = caller.recv(3, socket.MSG_PEEK)
            if first == b"GET":
                caller.recv(65536)
                return caller.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            if not first:
                return
            self.callers.append(caller)
            with socket.create_connection(("127.0.0.1", self.port_to_call())) as node:
                while data := (ready := select.select([caller, node], [], [])[0][0]).recv(65536):
                    self.on_data(data)
                    (node if ready is caller else caller).sendall(data)

    def hang_up(self):
        for caller in self.callers:
            with contextlib.suppress(OSError):
                caller.shutdown(socket.SHUT_RDWR)
