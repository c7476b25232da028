"""A deployment with a reception, and offices that join through it."""

import json
import signal
import socket
import subprocess
from pathlib import Path

from .deployment import Deployment
from .program import PROGRAM, cli, spawn
from .verdict import need, until, within

RECEPTION = "127.0.0.1:7380"
# Each sync, each change of a name, and each write to a socket.
STEPS = "fsync", "renameat", "renameat2", "sendto"


def killed_at(call, number):
    """A prefix that kills the command at that call. Each thread counts for itself."""
    return ["strace", "-fqqo", "/dev/null", f"-etrace={call}", f"-einject={call}:signal=KILL:when={number}"]


def was_killed(process):
    return process.returncode in (-signal.SIGKILL, 128 + signal.SIGKILL)


def is_listening(address=RECEPTION):
    with socket.socket() as probe:
        host, port = address.split(":")
        return probe.connect_ex((host, int(port))) == 0


class Agency(Deployment):
    """Headquarters is enrolled, and the reception runs. The relays run only after `run`."""

    def __init__(self):
        super().__init__()
        self.found()
        self.enrol("HQ")
        delegate = self.key("key", "show", "--dir", "delegate")
        self.cli("init", "reception", "--dir", "reception", "--delegate", delegate, "--listen", RECEPTION)
        self.open_reception()
        self.delegate("reception", RECEPTION)

    def open_reception(self, prefix=()):
        with open("reception.log", "ab") as log:
            command = [*prefix, PROGRAM, "reception", "--dir", "reception"]
            process = self.processes["reception"] = spawn(command, stdout=log, stderr=log)
        until(lambda: is_listening() or process.poll() is not None, 30, "the reception does not listen")

    def delegate(self, verb, *args, **options):
        return self.cli("delegate", verb, "--dir", "delegate", *args, **options)

    def invite(self, name, *more):
        line = self.delegate("invite", name, *more).out
        need("\n" not in line, f"an invitation is not one line: {line}")
        return line

    def join(self, folder, line, *more, wait="0s", **options):
        """One run. Its `said` has all that it printed as JSON."""
        done = cli("join", "--dir", folder, "--json", "--wait", wait, *more, given=line.encode(), **options)
        done.said = {name: value for it in done.out.splitlines() for name, value in json.loads(it).items()}
        return done

    def apply(self, folder, line, *more):
        """Gives the code."""
        done = self.join(folder, line, *more)
        need(done.returncode == 5, f"a join that is not approved exited {done.returncode}: {done.err}")
        return done.said["code"]

    def waiting_join(self, folder, line, *more):
        """Gives the process, and its code."""
        command = [PROGRAM, "join", "--dir", folder, *more]
        process = spawn(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        process.stdin.write(f"{line}\n")
        process.stdin.close()
        return process, need(process.stdout.readline().strip(), "join shows no code")

    def admit(self, name, *terms, folder=None):
        """All of it. Gives what the join said."""
        line, folder = self.invite(name, *terms), folder or name
        self.delegate("approve", self.apply(folder, line))
        done = self.join(folder, line, "--api", self.address())
        need(done.returncode == 0, f"an approved join exited {done.returncode}: {done.err}")
        return done.said

    def states(self):
        return {
            it["name"]: it["state"] for it in self.json("delegate", "invitations", "--dir", "delegate")["invitations"]
        }

    def moves_mail(self, sender, to="HQ"):
        self.ready(sender)
        self.send(sender, to, sender.encode())
        return within(lambda: self.recv(to), 90, 0.3) == sender.encode()


def bytes_in(folder):
    return b"".join(path.read_bytes() for path in Path(folder).rglob("*") if path.is_file())
