// An LD_PRELOAD library that imitates a power cut during one pwrite.
//
// It does nothing until the file $TEAR_TRIGGER exists and holds "PATTERN COUNT PID...". The
// COUNT-th later write to a path that matches PATTERN then stores only half of the bytes that it
// changes. The library removes the trigger file and kills the listed processes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static atomic_int match_count;

static void write_half(const char* path, const char* bytes, size_t size, off_t position) {
  const int descriptor = open(path, O_RDWR | O_DSYNC);
  char* previous = calloc(size, 1);
  if (pread(descriptor, previous, size, position) < 0) abort();
  size_t start = 0;
  while (start < size && previous[start] == bytes[start]) ++start;
  while (size > start && previous[size - 1] == bytes[size - 1]) --size;
  syscall(SYS_pwrite64, descriptor, bytes, (start + size) / 2, position);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t position) {
  FILE* trigger = fopen(getenv("TEAR_TRIGGER"), "re");
  if (trigger != NULL) {
    char link[64];
    char path[PATH_MAX];
    char pattern[PATH_MAX];
    int count = 0;
    snprintf(link, sizeof(link), "/proc/self/fd/%d", descriptor);
    if (realpath(link, path) != NULL && fscanf(trigger, "%4095s %d", pattern, &count) == 2 &&
        fnmatch(pattern, path, 0) == 0 && ++match_count == count &&
        unlink(getenv("TEAR_TRIGGER")) == 0) {
      write_half(path, bytes, size, position);
      for (int pid = 0; fscanf(trigger, "%d", &pid) == 1;) {
        if (pid != getpid()) kill(pid, SIGKILL);
      }
      raise(SIGKILL);
    }
    fclose(trigger);
  }
  return syscall(SYS_pwrite64, descriptor, bytes, size, position);
}
