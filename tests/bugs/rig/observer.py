"""Naming an observer, and what it sees."""

import json

from .program import PROGRAM, must
from .verdict import until


def name_observer(net, office, *more, program=PROGRAM):
    must(
        "delegate",
        "observer",
        office.name,
        "--dir",
        net.keys / "delegate",
        "--office",
        office.dir,
        *more,
        program=program,
    )


def row_of(observer, office):
    return next((it for it in observer.get("/v1/fleet").get("offices", []) if it["name"] == office.name), {})


def await_reports(observer, *offices):
    for office in offices:
        until(lambda it=office: row_of(observer, it).get("last_contact"), 90, f"{office} has not reported", 0.2)


def ask(observer, verb, office, *args):
    """The command's result, with its JSON in `answer`."""
    done = observer.cli(verb, *args, "--at", office.name, "--json")
    done.answer = json.loads(done.out or "{}")
    return done
