// Makes each fsync and fdatasync of a node or cosigner last at least $SLOW_SYNC_US microseconds. Preload it into the lab,
// whose children inherit it. $SLOW_VALIDATORS, numbers with spaces between, limits it to those validators.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long least_us;

// The lab names a home `N`, and a cosigner's folder `cosigner-N`.
static int is_chosen(const char *home) {
    const char *list = getenv("SLOW_VALIDATORS"), *number = home + strlen(home);
    if (!list || !*list) return 1;
    while (number > home && number[-1] >= '0' && number[-1] <= '9') number--;
    for (char *end;; list = end) {
        long chosen = strtol(list, &end, 10);
        if (end == list) return 0;
        if (chosen == atol(number)) return 1;
    }
}

// glibc gives a constructor the program's arguments.
__attribute__((constructor)) static void choose(int count, char **words) {
    const char *us = getenv("SLOW_SYNC_US");
    if (us && count > 3 && strcmp(words[2], "--home") == 0 && is_chosen(words[3])) least_us = atol(us);
}

static int sync_slowly(long call, int file) {
    struct timespec until;
    clock_gettime(CLOCK_MONOTONIC, &until);
    int result = syscall(call, file), error = errno;
    if (least_us > 0) {
        long ns = until.tv_nsec + 1000 * least_us;
        until.tv_sec += ns / 1000000000;
        until.tv_nsec = ns % 1000000000;
        // The usual slack of 50 µs would be a sixth of a fast disk's sync.
        prctl(PR_SET_TIMERSLACK, 1L);
        while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL) == EINTR) {}
        prctl(PR_SET_TIMERSLACK, 0L);
    }
    errno = error;
    return result;
}

int fsync(int file) { return sync_slowly(SYS_fsync, file); }

int fdatasync(int file) { return sync_slowly(SYS_fdatasync, file); }
