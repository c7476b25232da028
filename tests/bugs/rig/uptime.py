"""Lets hours of running time pass for one process."""

from .disks import compiled

# While the file AHEAD exists, this one process has been running for HOURS more. The office reads that clock from the
# vDSO, where libfaketime does not reach, so this redirects the process's own copy of it (x86-64 only).
CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int ahead(clockid_t id, struct timespec *t) {
    int r = syscall(SYS_clock_gettime, id, t);
    if (id == CLOCK_BOOTTIME && !access(getenv("AHEAD"), F_OK)) t->tv_sec += 3600 * atoi(getenv("HOURS"));
    return r;
}
__attribute__((constructor)) static void start(void) {
    unsigned char *at = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *to = ahead;
    memcpy(jump + 2, &to, 8);
    if (!at || mprotect((void *)getauxval(AT_SYSINFO_EHDR), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) _exit(99);
    memcpy(at, jump, 12);
}
"""


def ahead(flag, hours):
    """The environment for a process whose clock jumps when `flag` is made."""
    return {"LD_PRELOAD": compiled(CLOCK), "AHEAD": str(flag), "HOURS": str(hours)}
