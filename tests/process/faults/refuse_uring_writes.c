// Makes the kernel complete each IORING_OP_WRITE with EINVAL, as Linux 5.1 to 5.5 do. x86-64 only.
// liburing makes its system calls inline, so a seccomp filter traps them.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/filter.h>
#include <linux/io_uring.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

// kRepeatMarker is passed in the unused argument argsz of the repeated io_uring_enter.
enum { kRepeatMarker = 0x5a5a, kUndefinedOpcode = 250, kQueueDepth = 16 };

static void repeat_enter(int signal_number, siginfo_t* info, void* context) {
  greg_t* registers = ((ucontext_t*)context)->uc_mcontext.gregs;
  const size_t size = kQueueDepth * sizeof(struct io_uring_sqe);
  struct io_uring_sqe* entries =
      mmap(0, size, PROT_READ | PROT_WRITE, MAP_SHARED, registers[REG_RDI], IORING_OFF_SQES);
  for (int index = 0; index < kQueueDepth; ++index) {
    if (entries[index].opcode == IORING_OP_WRITE) entries[index].opcode = kUndefinedOpcode;
  }
  munmap(entries, size);
  const long result = syscall(SYS_io_uring_enter, registers[REG_RDI], registers[REG_RSI],
                              registers[REG_RDX], registers[REG_R10], 0, kRepeatMarker);
  registers[REG_RAX] = result < 0 ? -errno : result;
}

__attribute__((constructor)) static void install_filter(void) {
  sigaction(SIGSYS, &(struct sigaction){.sa_sigaction = repeat_enter, .sa_flags = SA_SIGINFO}, 0);
  struct sock_filter code[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ, SYS_io_uring_enter, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[5])),
      BPF_JUMP(BPF_JMP | BPF_JEQ, kRepeatMarker, 1, 0),
      BPF_STMT(BPF_RET, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)};
  prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
  prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER,
        &(struct sock_fprog){sizeof(code) / sizeof(*code), code});
}
