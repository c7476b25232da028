"""One node's process and folder."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path
from signal import SIGKILL, SIGTERM

from .program import PROGRAM, cli, spawn
from .verdict import until, within


def configure(folder, *lines):
    """Sets top-level lines of a node's settings, for its next start."""
    path, keys = Path(folder, "settings.toml"), {line.split()[0] for line in lines}
    kept = [old for old in path.read_text().splitlines() if keys.isdisjoint(old.split()[:1])]
    path.write_text("\n".join([*lines, *kept]) + "\n")


class Node:
    """A relay, and what offices have in common with it."""

    verb = "relay"

    def __init__(self, folder, logs, pid=None):
        self.dir, self.pid = Path(folder), pid
        self.data, self.log = self.dir / "data", logs / f"{self.dir.name}.log"
        # These apply at each start. A firewall rule can tell processes apart by their group.
        self.program, self.env, self.group = PROGRAM, {}, None

    def command(self, verb, *args):
        return [PROGRAM, *verb.split(), "--dir", self.dir, *args]

    def cli(self, verb, *args, **options):
        return cli(*self.command(verb, *args)[1:], **options)

    def configure(self, *lines):
        configure(self.dir, *lines)

    def launch(self, program=None, **env):
        """Starts it without waiting, and gives its process."""
        command, env = [program or self.program, self.verb, "--dir", self.dir], os.environ | self.env | env
        with self.log.open("ab") as log:
            process = spawn(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=env, group=self.group)
        self.pid = process.pid
        return process

    def proc(self, name):
        return Path(f"/proc/{self.pid}/{name}").read_text()

    def is_dead(self):
        """Gone, or a zombie with no thread left to hold a lock."""
        try:
            status = self.proc("status")
        except OSError:
            return True
        return "State:\tZ" in status and "Threads:\t1\n" in status

    def memory_mb(self, field):
        return next(int(line.split()[1]) >> 10 for line in self.proc("status").splitlines() if line.startswith(field))

    def processor_seconds(self):
        return sum(map(int, self.proc("stat").rsplit(")")[1].split()[11:13])) / os.sysconf("SC_CLK_TCK")

    def signal(self, number):
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, number)

    def stop(self, how=SIGTERM):
        self.signal(how)
        until(self.is_dead, 30, f"{self.dir.name} did not stop")

    def kill(self):
        self.stop(SIGKILL)

    def wipe(self):
        """Kills it, erases its data and starts it."""
        self.kill()
        shutil.rmtree(self.data)
        self.launch()

    def has_lines_to_write(self):
        """A thread of its own writes the log, and sleeps only when no line waits."""
        with contextlib.suppress(OSError):
            return any("(log) R" in it.read_text() for it in Path(f"/proc/{self.pid}/task").glob("*/stat"))

    def logged(self):
        """All that it has said so far. A kill loses the lines that wait, so ask before one."""
        within(lambda: not self.has_lines_to_write(), 10, 0.005)
        return self.log.read_text(errors="replace") if self.log.exists() else ""

    def said(self, words):
        return self.logged().count(words)

    def last_words(self):
        return "".join(self.logged().splitlines()[-1:])
