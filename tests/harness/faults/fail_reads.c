// An LD_PRELOAD library that makes reads fail.
//
// While the file $READ_FAULTS exists, each of its lines is "START END PATTERN". A pread fails with
// EIO if its path matches PATTERN and it overlaps the bytes [START, END).
#define _GNU_SOURCE
#include <errno.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool should_fail(FILE* faults, int descriptor, long long start, long long end) {
  char link[64];
  char path[PATH_MAX];
  char pattern[PATH_MAX];
  snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
  if (realpath(link, path) == NULL) return false;
  long long fault_start = 0;
  long long fault_end = 0;
  while (fscanf(faults, "%lld %lld %4095s", &fault_start, &fault_end, pattern) == 3) {
    if (start < fault_end && fault_start < end && fnmatch(pattern, path, 0) == 0) return true;
  }
  return false;
}

ssize_t pread(int descriptor, void* bytes, size_t size, off_t position) {
  FILE* faults = fopen(getenv("READ_FAULTS"), "re");
  if (faults != NULL) {
    const bool has_failed = should_fail(faults, descriptor, position, position + (long long)size);
    fclose(faults);
    if (has_failed) {
      errno = EIO;
      return -1;
    }
  }
  return syscall(SYS_pread64, descriptor, bytes, size, position);
}
