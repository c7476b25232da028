"""An office of 0.4 forgets a ledger by `ledger_retention_days`, and is upgraded. Its export for that ledger's day
passes without it. Days pass as if all machines had slept. Control: it is upgraded before it forgets, and the export
fails.
"""

import os
import struct
import time
from pathlib import Path

from rig.deployment import api
from rig.disks import compiled
from rig.mixed import Mixed
from rig.node import configure
from rig.program import PROGRAM, release
from rig.verdict import CONTROL, need, run, say, until

# Adds the seconds in the file `slept` to the wall clock and to the time since boot. The program reads the latter
# from the vDSO, so that is hidden from it, and the system call that it then makes is trapped.
SLEEP = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <ucontext.h>
#include <unistd.h>
static volatile long *slept;
static int (*real)(clockid_t, struct timespec *);
#define GET_AUXV 0x41555856
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = real(id == CLOCK_BOOTTIME ? CLOCK_MONOTONIC : id, time);
    if (id == CLOCK_BOOTTIME || id == CLOCK_REALTIME) time->tv_sec += *slept;
    return result;
}
static void trapped(int number, siginfo_t *info, void *context) {
    greg_t *registers = ((ucontext_t *)context)->uc_mcontext.gregs;
    void *out = (void *)registers[REG_RSI];
    if (info->si_syscall == SYS_clock_gettime) {
        registers[REG_RAX] = clock_gettime(CLOCK_BOOTTIME, out);
        return;
    }
    registers[REG_RAX] = read(open("/proc/self/auxv", O_RDONLY), out, registers[REG_RDX]);
    for (long *entry = out; *entry; entry += 2)
        if (*entry == AT_SYSINFO_EHDR) *entry = AT_IGNORE;
}
__attribute__((constructor)) static void start(void) {
    real = dlsym(RTLD_NEXT, "clock_gettime");
    slept = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("SLEPT"), O_RDONLY), 0);
    sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = trapped, .sa_flags = SA_SIGINFO}, 0);
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),  BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_prctl, 0, 2),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, GET_AUXV, 3, 4),
        BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_clock_gettime, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 16), BPF_JUMP(BPF_JMP | BPF_JEQ, CLOCK_BOOTTIME, 0, 1),
        BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),    BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){9, filter});
}
"""


def test():
    net, library = Mixed(release("0.4")), compiled(SLEEP)
    net.found()
    net.enrol("HQ")
    net.enrol("Goma")
    net.cli("roster", "export", "--dir", "delegate", "agency.roster")
    configure("Goma", "ledger_retention_days = 1")
    slept = os.open("slept", os.O_CREAT | os.O_RDWR)
    os.pwrite(slept, bytes(8), 0)
    os.environ.update(LD_PRELOAD=library, SLEPT=os.path.abspath("slept"))
    net.run("HQ", "Goma")
    day, id = time.strftime("%Y-%m-%d", time.gmtime()), net.send("Goma", "HQ", b"x")
    until(lambda: net.recv("HQ"), 30, "not delivered")
    until(lambda: net.message("Goma", id)["state"] == "collected", 30, "not collected")

    def upgrade():
        net.upgrade(*net.all_relays(), "HQ", "Goma")
        net.ready("Goma")

    CONTROL and upgrade()
    for days in (1, 2, 3, 4):
        os.pwrite(slept, struct.pack("q", days * 86400), 0)
        time.sleep(4)
        net.send("Goma", "HQ", b"stores the running time")
        net.stop("Goma")
        net.start("Goma")
        net.ready("Goma")
    until(lambda: api("Goma", "GET", f"/v1/messages/{id}")[0] == 404, 30, "it was not forgotten", 1)
    CONTROL or upgrade()
    say(api("Goma", "GET", "/v1/audit/coverage"), time.time())
    period = "--from", day, "--until", day
    net.cli("audit", "export", "--dir", "Goma", *period, "--out", "export", show=True)
    need(id not in Path("export").read_text(), "the export has it")
    check = "audit", "check", "export", "--roster", "agency.roster", *period
    if net.cli(*check, program=PROGRAM, must=False, show=True).returncode == 0:
        return "the export of a day whose ledger 0.4 forgot passes"


run(test)
