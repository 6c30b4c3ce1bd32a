"""A network that can be cut, for processes on one machine and without privileges.

Nodes are known by the ports of TCP proxies. A proxy finds out which process is at the far end of a connection, and
holds back the bytes that would cross a cut. They arrive late when it is mended, as retransmissions would.
"""

import asyncio
import contextlib
import functools
import os
import threading
from pathlib import Path
from typing import Callable

HOST = "127.0.0.1"
OUTSIDE = "clients"
POLL_S = 0.05


def socket_inodes() -> dict[tuple[int, int], str]:
    """By local and remote port."""
    rows = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
    return {(int(row[1][-4:], 16), int(row[2][-4:], 16)): row[9] for row in rows}


def open_files(pid: int) -> set[str]:
    """Of a process and its children."""
    files = set()
    with contextlib.suppress(OSError):
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            files |= open_files(int(child))
        for file in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                files.add(os.readlink(file))
    return files


class Links:
    def __init__(self, pids: Callable[[], dict[str, int]]) -> None:
        self._pids = pids
        # Each cut in force, as pairs of a sender and a receiver, with the bytes that it has held back.
        self._cuts: dict[frozenset[tuple[str, str]], int] = {}
        self._callers: dict[tuple[int, int], str] = {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def forward(self, name: str, public_port: int, port: int) -> None:
        serve = functools.partial(self._serve, name, public_port, port)
        asyncio.run_coroutine_threadsafe(asyncio.start_server(serve, HOST, public_port), self._loop).result()

    def cut(self, pairs: frozenset[tuple[str, str]]) -> None:
        self._cuts[pairs] = 0

    def mend(self, pairs: frozenset[tuple[str, str]]) -> int:
        return self._cuts.pop(pairs)

    def _caller(self, ports: tuple[int, int]) -> str:
        if ports not in self._callers:
            owners = {file: name for name, pid in self._pids().items() for file in open_files(pid)}
            self._callers = {key: owners.get(f"socket:[{inode}]", OUTSIDE) for key, inode in socket_inodes().items()}
        return self._callers.setdefault(ports, OUTSIDE)

    async def _serve(
        self, name: str, public_port: int, port: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        ports = (writer.get_extra_info("peername")[1], public_port)
        self._callers.pop(ports, None)
        caller = functools.cache(lambda: self._caller(ports))
        with contextlib.suppress(OSError), contextlib.closing(writer):
            node_reader, node_writer = await asyncio.open_connection(HOST, port)
            await asyncio.gather(
                self._pump(reader, node_writer, lambda: (caller(), name)),
                self._pump(node_reader, writer, lambda: (name, caller())),
            )

    async def _pump(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter, pair: Callable[[], tuple[str, str]]
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                for cut in [cut for cut in list(self._cuts) if pair() in cut]:
                    with contextlib.suppress(KeyError):
                        self._cuts[cut] += len(data)
                    while cut in self._cuts:
                        await asyncio.sleep(POLL_S)
                writer.write(data)
                await writer.drain()
