#include "environment/process.h"

#include "environment/endpoint.h"
#include "environment/fabric.h"
#include "environment/machine.h"
#include "environment/process_disk.h"
#include "environment/simulated_loop.h"

namespace vrlog::environment {

Process::Process(Machine& machine, std::size_t loop_count)
    : machine_(machine), disk_(std::make_unique<ProcessDisk>(*this)) {
  while (loops_.size() < loop_count) {
    loops_.push_back(std::make_unique<SimulatedLoop>(*this, *disk_));
  }
}

Process::~Process() { destroy_objects(); }

io::EventLoop& Process::get_loop(std::size_t index) const { return *loops_.at(index); }

std::vector<io::EventLoop*> Process::get_loops() const {
  std::vector<io::EventLoop*> loops(loops_.size());
  std::ranges::transform(loops_, loops.begin(), [](const auto& loop) { return loop.get(); });
  return loops;
}

void Process::interrupt_process() {
  if (!std::exchange(is_alive_, false)) return;
  disk_->interrupt_writes();
  machine_.get_fabric().close_sockets_of(*this);
  machine_.get_scheduler().schedule_event({}, [this] { destroy_objects(); });
}

void Process::kill_process() {
  interrupt_process();
  if (std::ranges::none_of(loops_, &SimulatedLoop::is_running)) destroy_objects();
}

void Process::destroy_objects() {
  while (!objects_.empty()) objects_.pop_back();
  for (const auto& loop : loops_) loop->discard_tasks();
}

void Process::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  for (const auto& loop : loops_) loop->request_iteration();
}

void Process::adopt_socket(io::Socket& socket) { get_socket_endpoint(socket).process = this; }

}  // namespace vrlog::environment
