#include <csignal>
#include <new>

#include "base/allocation_cache.h"
#include "base/memory.h"
#include "cli/commands.h"

#ifdef VRLOG_CACHES_ALLOCATIONS
// The array and nothrow forms call these.
void* operator new(std::size_t size) {
  if (void* block = vrlog::AllocationCache::allocate_block(size)) return block;
  throw std::bad_alloc();
}

void operator delete(void* block) noexcept { vrlog::AllocationCache::free_block(block); }

void operator delete(void* block, std::size_t /*size*/) noexcept {
  vrlog::AllocationCache::free_block(block);
}
#endif

int main(int argument_count, char** arguments) {
  vrlog::configure_heap();
  // An inherited SIG_IGN would discard the exit status of child processes.
  std::signal(SIGCHLD, SIG_DFL);
  return run_command_line(vrlog::cli::make_root_command(), argument_count, arguments);
}
