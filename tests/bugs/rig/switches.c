// Preloaded into a node. While a file named $SWITCHES.<fault> exists, that fault is in force.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int is_on(const char *fault) {
    char path[512];
    int before = errno;
    snprintf(path, sizeof path, "%s.%s", getenv("SWITCHES"), fault);
    int found = access(path, F_OK) == 0;
    errno = before;
    return found;
}

static void before_sync(void) {
    while (is_on("stall_sync")) usleep(20000);
    if (is_on("slow_sync")) usleep(200000);
}

int fsync(int fd) { return before_sync(), REAL(fsync)(fd); }
int fdatasync(int fd) { return before_sync(), REAL(fdatasync)(fd); }

ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    while (is_on("stall_read")) usleep(20000);
    if (is_on("fail_read") || (is_on("fail_some_reads") && random() % 10 < 3)) return errno = EIO, -1;
    return REAL(pread64)(fd, into, count, at);
}
