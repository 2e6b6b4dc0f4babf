// Delays each fsync and fdatasync of a node or cosigner into which it is preloaded, so that the binary needs no such switch.
// $SLOW_SYNCS names a folder. While that has a file with the name of the process's home, such as `3` or `cosigner-3`,
// each sync takes as many microseconds longer as the file says.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static char delay_file[PATH_MAX];

// glibc gives a constructor the program's arguments.
__attribute__((constructor)) static void find_delay_file(int count, char **words) {
    const char *folder = getenv("SLOW_SYNCS");
    if (folder && count > 3 && strcmp(words[2], "--home") == 0) {
        snprintf(delay_file, sizeof delay_file, "%s/%s", folder, basename(words[3]));
    }
}

static long delay_us(void) {
    long us = 0;
    FILE *file = fopen(delay_file, "re");
    if (!file) return 0;
    if (fscanf(file, "%ld", &us) != 1) us = 0;
    fclose(file);
    return us;
}

static int sync_slowly(long call, int file) {
    long us = delay_us();
    if (us > 0) {
        struct timespec left = {us / 1000000, us % 1000000 * 1000};
        // The usual slack of 50 µs would be a sixth of a fast disk's sync.
        prctl(PR_SET_TIMERSLACK, 1L);
        while (clock_nanosleep(CLOCK_MONOTONIC, 0, &left, &left) == EINTR) {}
        prctl(PR_SET_TIMERSLACK, 0L);
    }
    return syscall(call, file);
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
