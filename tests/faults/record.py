#!/usr/bin/env python3
"""Loads a running cluster, and records what its clients see, until SIGTERM or Ctrl-C. It works against any hosts."""

import argparse
import json
import signal
import subprocess
import sys
import time
from pathlib import Path

from plain_clients import PlainClients


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--programs", type=Path, required=True, help="the folder with kestrel and fault_recorder")
    parser.add_argument("--map", type=Path, required=True)
    parser.add_argument("--next-map", type=Path, help="a map that the cluster may switch to")
    parser.add_argument("--secret-file", type=Path, required=True)
    parser.add_argument("--out", type=Path, required=True, help="the history's folder, which holds nodes.json")
    parser.add_argument("--rate", type=float, default=100, help="recorded queries a second")
    parser.add_argument("--audited-share", type=float, default=0.1, help="the share of them that is recomputed")
    parser.add_argument("--scale", type=float, default=0.001, help="for `kestrel load`")
    parser.add_argument("--drivers", type=int, default=2000, help="for `kestrel simulate`")
    parser.add_argument("--deadline", type=float, default=0.3, help="of a query, in seconds")
    parser.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


def start_programs(options: argparse.Namespace, nodes: dict[str, str]) -> list[subprocess.Popen[bytes]]:
    """The library's recorder, and then the tools that supply the load."""
    urls = ",".join(nodes.values())
    common = ["--map", options.map, "--url", urls, "--secret-file", options.secret_file, "--seed", options.seed]
    kestrel = options.programs / "kestrel"
    commands = {
        "recorder": [options.programs / "fault_recorder", "--out", options.out, "--rate", options.rate]
        + ["--audited-share", options.audited_share, "--deadline", options.deadline]
        + ["--next-map", options.next_map or options.map],
        "simulate": [kestrel, "simulate", "--json", "--drivers", options.drivers],
        "load": [kestrel, "load", "--json", "--window", 1, "--scale", options.scale]
        + ["--deadline-ms", 1000 * options.deadline],
    }
    programs = []
    for name, command in commands.items():
        with (options.out / f"{name}.log").open("w") as log:
            programs.append(subprocess.Popen(list(map(str, command + common)), stdin=subprocess.DEVNULL, stdout=log))
    return programs


def main() -> int:
    options = parse_arguments()
    nodes = json.loads((options.out / "nodes.json").read_text())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    recorder, *tools = start_programs(options, nodes)
    try:
        questions = options.out / "questions.json"
        while not questions.exists() and recorder.poll() is None:
            time.sleep(0.1)
        with PlainClients(nodes, questions, options.secret_file, options.out / "plain.jsonl"):
            while all(program.poll() is None for program in [recorder, *tools]):
                time.sleep(0.5)
        print("error: the recorder or one of its tools has ended by itself", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        recorder.terminate()
        return recorder.wait()
    finally:
        for program in [recorder, *tools]:
            program.kill()


if __name__ == "__main__":
    sys.exit(main())
