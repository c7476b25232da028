"""Lets hours of running time pass for one process."""

from .disks import compiled

# A node reads its clocks from the vDSO, where libfaketime does not reach, so `redirect` patches the process's own copy
# of it (x86-64 only). Whoever uses this defines `shift`, the seconds that are added to a clock.
SHIFTING = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long shift(clockid_t id);
// A thread can be stopped just after its reading. With a later, lower shift its clock would go back.
static int moved(clockid_t id, struct timespec *t) {
    long by, r;
    do by = shift(id), r = syscall(SYS_clock_gettime, id, t);
    while (by != shift(id));
    t->tv_sec += by;
    return r;
}
// The kernel has the true monotonic clock, so a wait until a reading of the moved one is moved back.
long syscall(long number, ...) {
    long a[6], r;
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    struct timespec until;
    if (number == SYS_futex && a[3] && (a[1] & ~FUTEX_PRIVATE_FLAG) == FUTEX_WAIT_BITSET) {
        until = *(struct timespec *)a[3];
        if (until.tv_sec < 1L << 40) until.tv_sec -= shift(CLOCK_MONOTONIC);
        if (until.tv_sec < 0) until.tv_sec = 0;
        a[3] = (long)&until;
    }
    register long r10 __asm__("r10") = a[3], r8 __asm__("r8") = a[4], r9 __asm__("r9") = a[5];
    __asm__ volatile("syscall" : "=a"(r) : "a"(number), "D"(a[0]), "S"(a[1]), "d"(a[2]), "r"(r10), "r"(r8), "r"(r9)
                     : "rcx", "r11", "memory");
    return r < 0 && r > -4096 ? (errno = -r, -1) : r;
}
static void redirect(void) {
    unsigned char *at = dlsym(dlopen("linux-vdso.so.1", RTLD_LAZY | RTLD_NOLOAD), "__vdso_clock_gettime");
    unsigned char jump[12] = {0x48, 0xb8, [10] = 0xff, 0xe0};
    void *to = moved;
    memcpy(jump + 2, &to, 8);
    if (!at || mprotect((void *)getauxval(AT_SYSINFO_EHDR), 8192, PROT_READ | PROT_WRITE | PROT_EXEC)) _exit(99);
    memcpy(at, jump, 12);
}
"""

# While the file AHEAD exists, this one process has been running for HOURS more.
RUNNING = r"""
static long shift(clockid_t id) {
    int error = errno, is_ahead = (id == CLOCK_BOOTTIME || id == CLOCK_MONOTONIC) && !access(getenv("AHEAD"), F_OK);
    errno = error;
    return is_ahead ? 3600 * atoi(getenv("HOURS")) : 0;
}
__attribute__((constructor)) static void start(void) { redirect(); }
"""


def ahead(flag, hours):
    """The environment for a process whose clocks jump when `flag` is made."""
    return {"LD_PRELOAD": compiled(SHIFTING + RUNNING), "AHEAD": str(flag), "HOURS": str(hours)}
