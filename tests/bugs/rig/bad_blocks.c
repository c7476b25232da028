// Preloaded into a node. While the file $BAD_BLOCK has an inode and an offset, reads that touch the 4 KiB there give EIO.
// As on a real disk, a write there cures it.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int touches(int fd, size_t count, off64_t at) {
    char text[64] = {0};
    struct stat it;
    long inode, bad;
    if (fstat(fd, &it) || !S_ISREG(it.st_mode)) return 0;
    int flag = open(getenv("BAD_BLOCK"), O_RDONLY | O_CLOEXEC);
    if (flag < 0) return 0;
    syscall(SYS_read, flag, text, sizeof text - 1), close(flag);
    if (at < 0) at = lseek(fd, 0, SEEK_CUR);
    return sscanf(text, "%ld %ld", &inode, &bad) == 2 && it.st_ino == inode && at < bad + 4096 && at + (long)count > bad;
}

ssize_t read(int fd, void *into, size_t count) {
    return touches(fd, count, -1) ? (errno = EIO, -1) : syscall(SYS_read, fd, into, count);
}

ssize_t pread64(int fd, void *into, size_t count, off64_t at) {
    return touches(fd, count, at) ? (errno = EIO, -1) : syscall(SYS_pread64, fd, into, count, at);
}

ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
    if (touches(fd, count, at)) unlink(getenv("BAD_BLOCK"));
    return syscall(SYS_pwrite64, fd, from, count, at);
}
