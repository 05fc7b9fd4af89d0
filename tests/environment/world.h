#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "environment/fabric.h"
#include "environment/machine.h"
#include "environment/scheduler.h"

// A deterministic, single-threaded implementation of the io interfaces. A seed replays exactly.
//
//   World world(seed);
//   Machine& machine = world.add_machine("node-1");
//   machine.get_file_system().create_directories("/data");
//   auto store = std::make_unique<Store>(machine.start_process().get_loop(), "/data");
//   store->write_record(record, [&] { is_durable = true; });
//   ASSERT_TRUE(world.run_until([&] { return is_durable; }));
//   machine.power_off();
//   store = std::make_unique<Store>(machine.start_process().get_loop(), "/data");
//
// Between runs a test may call any object directly. The World must outlive all that uses it.
namespace vrlog::environment {

class World : public Scheduler {
 public:
  explicit World(std::uint64_t seed = 1) : Scheduler(seed), fabric_(*this) {}
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World() {
    for (const auto& machine : machines_) machine->kill_processes();
    discard_events();
  }

  Machine& add_machine(std::string host) {
    machines_.push_back(std::make_unique<Machine>(*this, fabric_, std::move(host)));
    fabric_.add_machine(*machines_.back());
    return *machines_.back();
  }

  Fabric& get_fabric() { return fabric_; }

 private:
  Fabric fabric_;
  std::vector<std::unique_ptr<Machine>> machines_;
};

}  // namespace vrlog::environment
