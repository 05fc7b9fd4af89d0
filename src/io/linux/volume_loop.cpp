#include "io/linux/volume_loop.h"

#include "io/linux/disk_pools.h"
#include "io/linux/linux_event_loop.h"

namespace vrlog::io {
namespace {

class VolumeLoop final : public EventLoop {
 public:
  explicit VolumeLoop(LinuxEventLoop& loop) : loop_(loop) {}

  Result<> reserve_threads() {
    TRY(write_pool_.reserve_thread());
    return pools_.reserve_threads();
  }

  std::unique_ptr<DiskQueue> create_disk_queue(DiskPriority priority) override {
    return pools_.create_queue(priority, loop_);
  }

  MonotonicTime get_monotonic_time() const override { return loop_.get_monotonic_time(); }
  WallTime get_wall_time() const override { return loop_.get_wall_time(); }
  void post_task(Task task) override { loop_.post_task(std::move(task)); }
  void defer_task(Task task) override { loop_.defer_task(std::move(task)); }
  void start_background_job(Function<bool()> run_step) override {
    loop_.start_background_job(std::move(run_step));
  }
  std::unique_ptr<Timer> create_timer(Task on_expiry) override {
    return loop_.create_timer(std::move(on_expiry));
  }
  void start_write(std::shared_ptr<File> file, std::uint64_t position, Buffer bytes,
                   Function<void(Result<>)> on_done) override {
    loop_.start_pooled_write(write_pool_, std::move(file), position, std::move(bytes),
                             std::move(on_done));
  }
  Disk& get_disk() override { return loop_.get_disk(); }
  Network& get_network() override { return loop_.get_network(); }
  std::uint64_t generate_random() override { return loop_.generate_random(); }

 private:
  LinuxEventLoop& loop_;
  WorkerPool write_pool_{"vrlog-wal", 8, ThreadClass::kDurableWriter};
  DiskPools pools_;
};

}  // namespace

Result<std::unique_ptr<EventLoop>> create_volume_loop(EventLoop& loop) {
  auto volume_loop = std::make_unique<VolumeLoop>(dynamic_cast<LinuxEventLoop&>(loop));
  TRY(volume_loop->reserve_threads());
  return volume_loop;
}

}  // namespace vrlog::io
