// Preloaded into a node. Once the file FAIL_IF exists, the next sync of `store.db` that has anything to write removes it
// and fails. The writes since the last good sync are then undone, as when Linux has dropped those pages.
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static struct unsynced {
    struct unsynced *earlier;
    off64_t at;
    size_t len;
    char old_bytes[];
} *latest;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static int is_database(int fd) {
    char link[64], path[512] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    long len = readlink(link, path, sizeof path - 1);
    return len > 9 && !strcmp(path + len - 9, "/store.db");
}

ssize_t pwrite64(int fd, const void *bytes, size_t len, off64_t at) {
    if (is_database(fd)) {
        struct unsynced *write = calloc(1, sizeof *write + len);
        syscall(SYS_pread64, fd, write->old_bytes, len, at);
        pthread_mutex_lock(&lock);
        write->earlier = latest, write->at = at, write->len = len, latest = write;
        pthread_mutex_unlock(&lock);
    }
    return syscall(SYS_pwrite64, fd, bytes, len, at);
}

static int flush(long call, int fd) {
    if (!is_database(fd)) return syscall(call, fd);
    pthread_mutex_lock(&lock);
    int fails = latest && !unlink(getenv("FAIL_IF"));
    for (struct unsynced *write; (write = latest); free(write)) {
        if (fails) syscall(SYS_pwrite64, fd, write->old_bytes, write->len, write->at);
        latest = write->earlier;
    }
    pthread_mutex_unlock(&lock);
    return fails ? (errno = EIO, -1) : syscall(call, fd);
}

int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
