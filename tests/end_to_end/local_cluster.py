"""A cluster of real processes on this machine, run as an operator would, behind links that can be cut."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable, Iterator

from links import HOST, Links

# A node's own port and its proxy's.
PORTS_OF_NODE = 2
PATIENCE_S = 120
# The machine's disk may have no journal. Earlier releases would refuse the flag that says the same.
os.environ["KESTREL_ACCEPT_UNSAFE_DISK"] = "1"


@dataclass
class Node:
    name: str
    port: int
    data: Path
    process: subprocess.Popen[bytes] | None = None

    @property
    def public_port(self) -> int:
        return self.port + PORTS_OF_NODE // 2

    @property
    def url(self) -> str:
        return f"http://{HOST}:{self.public_port}"


def role_of(name: str) -> str:
    return name.split("-")[0]


def wait_until(what: str, is_met: Callable[[], object]) -> None:
    give_up = time.monotonic() + PATIENCE_S
    while not is_met():
        if time.monotonic() > give_up:
            raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
        time.sleep(0.25)


class LocalCluster:
    def __init__(self, programs: Path, map_file: Path, folder: Path, ports: Iterator[int], flags: list[str]) -> None:
        self.kestrel = programs / "kestrel"
        self.map_file = map_file
        self.folder = folder
        self.secret_file = folder / "secret"
        self.nodes: dict[str, Node] = {}
        self.members: list[str] = []
        self.crashes: list[str] = []
        self.anchored_roles: tuple[str, ...] = ()
        self.links = Links(lambda: {name: node.process.pid for name, node in list(self.nodes.items()) if node.process})
        self._node_flags = flags
        self._ports = ports
        (folder / "logs").mkdir(parents=True)
        self.secret_file.write_text(secrets.token_hex(16))

    def named(self, role: str) -> list[str]:
        return list(self.members) if role == "ingest" else [name for name in self.nodes if role_of(name) == role]

    def everyone(self) -> list[str]:
        return [name for role in ("ingest", "traffic", "query") for name in self.named(role)]

    def urls(self, names: list[str]) -> str:
        return ",".join(self.nodes[name].url for name in names)

    def add(self, role: str) -> str:
        name = f"{role}-{sum(role_of(name) == role for name in self.nodes)}"
        port = next(self._ports)
        node = self.nodes[name] = Node(name, port, self.folder / name)
        self.links.forward(name, node.public_port, port)
        return name

    def bring_up(self, counts: dict[str, int]) -> None:
        names = [self.add(role) for role, count in counts.items() for _ in range(count)]
        self.members = [name for name in names if role_of(name) == "ingest"]
        self.start(names)
        self.init()
        wait_until("the nodes to be ready", lambda: all(map(self.is_ready, self.named("query"))))

    def init(self) -> None:
        self.command("init", "--ingest", self.urls(self.members)).check_returncode()

    def start(self, names: list[str]) -> None:
        for node in map(self.nodes.__getitem__, names):
            node.data.mkdir(exist_ok=True)
            with (self.folder / "logs" / f"{node.name}.log").open("a") as log:
                # In our session, a paused node would get SIGHUP if the shell that started us ended.
                node.process = subprocess.Popen(
                    self._argv(node), stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True
                )

    def send(self, names: list[str], number: int) -> None:
        for name in names:
            if process := self.nodes[name].process:
                process.send_signal(number)

    def stop(self, names: list[str], number: int = signal.SIGKILL) -> None:
        """Notes any node that had died by itself, or that does not end as it was told to."""
        self.send(names, number)
        for node in map(self.nodes.__getitem__, names):
            if not node.process:
                continue
            with contextlib.suppress(subprocess.TimeoutExpired):
                node.process.wait(PATIENCE_S)
            if node.process.returncode != (-number if number == signal.SIGKILL else 0):
                self.crashes.append(f"{node.name} ended with {node.process.returncode}")
            node.process.kill()
            node.process = None

    def command_line(self, *words: object) -> list[str]:
        return list(map(str, [self.kestrel, *words, "--secret-file", self.secret_file]))

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        argv = self.command_line(*words)
        return subprocess.run(argv, stdin=subprocess.DEVNULL, capture_output=True, text=True)

    def member_states(self) -> list[Any]:
        listed = self.command("members", "list", "--json", "--url", self.urls(self.members))
        return list(json.loads(listed.stdout)["members"]) if listed.returncode == 0 else []

    def is_ready(self, name: str) -> bool:
        with contextlib.suppress(OSError), urllib.request.urlopen(f"{self.nodes[name].url}/ready", timeout=2):
            return True
        return False

    def _argv(self, node: Node) -> list[str]:
        argv: list[object] = ["node", "--role", role_of(node.name), "--name", node.name, "--machine", node.name]
        argv += ["--map", self.map_file, "--ingest", self.urls(self.members), "--threads", 2, *self._node_flags]
        argv += ["--data", node.data, "--listen", f"{HOST}:{node.port}", "--advertise", node.url]
        if role_of(node.name) in self.anchored_roles:
            argv += ["--anchor", self.folder / "anchors" / node.name]
        return self.command_line(*argv)
