#!/usr/bin/env python3
"""A hub's CPU for each note that it receives: alone, and beside long polls of lists or claims on idle channels."""

import argparse
import http.client
import json
import os
import resource
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests"))
from harness import local_network

POLLS = {"none": None, "lists": ("GET", "/v1/inbox"), "claims": ("POST", "/v1/inbox/claim")}


def begin(office: dict[str, Any], method: str, path: str, body: bytes | None = None) -> http.client.HTTPConnection:
    link = http.client.HTTPConnection(office["api"].removeprefix("http://").rstrip("/"))
    link.request(method, path, body, {"Authorization": f"Bearer {office['token']}"})
    return link


def cpu_seconds(pid: int) -> float:
    return sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir()) / 1e9


def cpu_for_a_note(hub: dict[str, Any], field: dict[str, Any], notes: int) -> float:
    before = cpu_seconds(hub["pid"])
    for _ in range(notes):
        begin(field, "POST", f"/v1/messages?to={hub['name']}", os.urandom(4096)).getresponse().read()
        (entry,) = json.load(begin(hub, "GET", "/v1/inbox?channel=default&wait_s=60").getresponse())["messages"]
        begin(hub, "DELETE", f"/v1/inbox/{entry['id']}").getresponse().read()
    return (cpu_seconds(hub["pid"]) - before) / notes


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--splitmesh", type=Path, required=True, help="the splitmesh program")
    parser.add_argument("--polls", type=int, default=2000)
    parser.add_argument("--notes", type=int, default=200, help="sent, read and collected one at a time")
    args = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with (
        tempfile.TemporaryDirectory() as folder,
        local_network(args.splitmesh, Path(folder) / "net", offices=2, relays=60) as nodes,
    ):
        (hub, field), costs = nodes["offices"], {}
        cpu_for_a_note(hub, field, args.notes // 4)
        for kind, poll in POLLS.items():
            links = [begin(hub, poll[0], f"{poll[1]}?channel=idle{n}&wait_s=300") for n in range(args.polls) if poll]
            time.sleep(2)
            costs[kind] = cpu_for_a_note(hub, field, args.notes)
            print(f"beside {kind}: {1e3 * costs[kind]:.2f} ms a note, ratio {costs[kind] / costs['none']:.2f}")
            for link in links:
                link.close()


if __name__ == "__main__":
    main()
