"""Keeps a command from finishing a transfer that a script is to catch halfway, however late the script comes."""

import os
import tempfile
from pathlib import Path

from .disks import compiled
from .office import MIB

HOLDING = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic long taken;

static long take(long call, int fd, void *into, size_t most, long more) {
    while (taken > atol(getenv("HOLD_AFTER")) && !access(getenv("HOLD_WHILE"), F_OK)) usleep(5000);
    long count = syscall(call, fd, into, most, more, 0L, 0L);
    if (count > 0) taken += count;
    return count;
}
ssize_t read(int fd, void *into, size_t most) { return take(SYS_read, fd, into, most, 0); }
ssize_t pread64(int fd, void *into, size_t most, off64_t at) { return take(SYS_pread64, fd, into, most, at); }
ssize_t recv(int fd, void *into, size_t most, int flags) { return take(SYS_recvfrom, fd, into, most, flags); }
"""


def hold_after(mib):
    """The environment of a command that waits once it has read or received so much, and the function that ends that."""
    flag = Path(tempfile.mkdtemp(), "hold")
    flag.touch()
    hold = {"LD_PRELOAD": compiled(HOLDING), "HOLD_AFTER": str(mib * MIB), "HOLD_WHILE": str(flag)}
    return os.environ | hold, flag.unlink
