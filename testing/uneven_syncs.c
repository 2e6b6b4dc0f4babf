// Preloaded by `testing/repeat`: each sync first waits for a random time of up to MOST_MS.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <sys/random.h>
#include <time.h>

static int after_a_wait(const char *name, int file) {
    unsigned drawn = 0;
    if (getrandom(&drawn, sizeof drawn, 0) != sizeof drawn) return -1;
    long microseconds = drawn % (MOST_MS * 1000L + 1);
    struct timespec left = {microseconds / 1000000, microseconds % 1000000 * 1000};
    while (nanosleep(&left, &left)) {}
    return ((int (*)(int))dlsym(RTLD_NEXT, name))(file);
}

int fsync(int file) { return after_a_wait("fsync", file); }

int fdatasync(int file) { return after_a_wait("fdatasync", file); }
