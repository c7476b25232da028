// Adds the seconds in the file $SLEPT to the wall clock and to the time since boot. The program reads the latter
// from the vDSO, so that is hidden from it, and the system call that it then makes is trapped.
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
