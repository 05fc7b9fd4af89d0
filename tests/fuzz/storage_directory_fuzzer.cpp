// Boots a data directory after changing bytes of its node record, record table, WAL, checkpoint or
// node file. A change can get valid checksums, which reaches the logic behind the decoders.
#include "base/checksum.h"
#include "base/log.h"
#include "environment/world.h"
#include "storage/node_store.h"
#include "storage/shard_recovery.h"
#include "storage/shard_store.h"

namespace vrlog::storage {
namespace {

namespace endian = boost::endian;

// file u8 | flags u8 | sector u8 | position in the sector u16 | xor mask u8
constexpr std::size_t kChangeSize = 6;
constexpr unsigned kSealFrame = 1;
constexpr unsigned kSealSectorOrCopies = 2;

struct NullListener final : ShardListener {
  void handle_entries_durable(WalSequence /*sequence*/) override {}
  void handle_checkpoint_needed(GroupId /*group*/) override {}
  void handle_disk_full_changed(bool /*is_full*/) override {}
  void handle_backlog_cleared(GroupId /*group*/) override {}
  void handle_fatal_error(const Error& error) override { CHECK(false, "{}", error.message); }
};

DirectoryOptions make_options() {
  DirectoryOptions options;
  options.path = "/data";
  options.storage = {.wal_size = kMinWalSize, .reserve_file_size = 0};
  return options;
}

struct Sample {
  environment::DiskImage image;
  std::uint32_t salt = 0;
};

Sample make_sample() {
  set_log_level(LogLevel::kOff);
  environment::World world;
  environment::Machine& machine = world.add_machine("node");
  machine.get_file_system().create_directories("/data");
  io::EventLoop& loop = machine.start_process().get_loop();
  DataDirectory directory = inspect_directory(loop.get_disk(), make_options()).value();
  CHECK(start_directory(loop, directory));
  const std::uint32_t salt = directory.shards[0].image->record.wal.salt;
  NullListener listener;
  NodeStore node_store(loop, directory, nullptr);
  ShardStore store(loop, directory.shards[0], listener);
  const VersionedContent content{Buffer::copy_from(to_bytes(std::string(300, 'x'))),
                                 format::kFormat1};
  node_store.write_file("metadata", content, nullptr);
  store.create_replica({}, nullptr);
  for (Op op{1}; op < Op{40}; ++op) {
    if (std::has_single_bit(op.value)) world.run_for(80ms);
    store.append_entry(format::make_entry({.op = op, .body = content.content}, format::kFormat1));
  }
  store.write_checkpoint({}, {.op = Op{1}}, {}, content, [&](format::CheckpointId id) {
    store.write_state({.checkpoint = id}, nullptr);
  });
  world.run_for(1s);
  return {machine.get_file_system().capture_image(), salt};
}

void seal_frame(MutableBytes bytes) {
  const Result<format::Envelope> envelope = format::parse_envelope(bytes);
  if (!envelope || envelope->get_frame_size() > bytes.size()) return;
  format::write_envelope(bytes.first(envelope->get_frame_size()), envelope->type,
                         envelope->version);
}

void apply_change(environment::FileSystem& files, Bytes change, std::uint32_t salt) {
  const std::vector<std::string> paths = files.list_files();
  std::string path = paths[change[0] % paths.size()];
  const Buffer content = files.read_file(path);
  const std::size_t start = change[2] * kSectorSize % content.size() / kSectorSize * kSectorSize;
  std::vector<std::uint8_t> sector(content.begin() + start,
                                   content.begin() + std::min(start + kSectorSize, content.size()));
  sector[endian::load_little_u16(&change[3]) % sector.size()] ^= change[5];
  const bool is_wal = path.ends_with("wal");
  if ((change[1] & kSealFrame) != 0) {
    seal_frame(MutableBytes(sector).subspan(is_wal ? kSectorHeaderSize : 0));
  }
  const bool is_sealed = (change[1] & kSealSectorOrCopies) != 0;
  if (is_sealed && is_wal) {
    endian::store_little_u32(sector.data(), compute_crc32c(Bytes(sector).subspan(4)) ^ salt);
  }
  files.overwrite_bytes(path, start, sector);
  if (!is_sealed || path[path.size() - 2] != '-') return;
  for (path.back() = '0'; files.has_path(path); ++path.back())
    files.overwrite_bytes(path, start, sector);
}

void boot_changed_directory(Bytes input) {
  static const Sample sample = make_sample();
  environment::World world(2);
  environment::Machine& machine = world.add_machine("node");
  machine.get_file_system().restore_image(sample.image, environment::RestoreLevel::kBlock);
  for (; input.size() >= kChangeSize; input = input.subspan(kChangeSize)) {
    apply_change(machine.get_file_system(), input, sample.salt);
  }
  io::EventLoop& loop = machine.start_process().get_loop();
  // This bounds the repair of a record that declares a huge ring or many shards.
  machine.get_file_system().set_capacity(4 << 20);
  const std::uint64_t mutation_count = machine.get_mutation_count();
  Result<DataDirectory> directory = inspect_directory(loop.get_disk(), make_options());
  CHECK(machine.get_mutation_count() == mutation_count, "the inspection changed the disk");
  if (!directory || !start_directory(loop, *directory)) return;
  NullListener listener;
  const ShardStore store(loop, directory->shards[0], listener);
  world.run_for(1s);
}

}  // namespace
}  // namespace vrlog::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::storage::boot_changed_directory({data, size});
  return 0;
}
