// The input damages a segment and its index. Whatever is then read must be what was written.

#include "environment/world.h"
#include "partition/record_batch.h"
#include "storage/segment/segment_index.h"

namespace vrlog {
namespace {

constexpr Offset kEndOffset{16};
// Small enough that the compact segment has an index file too.
constexpr std::size_t kIndexInterval = 50;

Buffer make_batches() {
  const partition::Record record{.value = "value"};
  const Buffer batch = partition::build_batch({&record, 1});
  BufferBuilder batches;
  for (Offset offset; offset < kEndOffset; ++offset) {
    batches.append(batch);
    storage::batch_field::BaseOffset::store(batches.end() - batch.size(), offset.value);
  }
  return batches.finish();
}

void run_input(Bytes input, storage::SegmentLayout layout) {
  environment::World world;
  environment::Machine& machine = world.add_machine("node");
  machine.get_file_system().create_directories("/segments");
  io::Disk& disk = machine.start_process().get_loop().get_disk();
  const storage::SegmentName name{.directory = "/segments", .layout = layout};
  const Buffer batches = make_batches();
  const auto file =
      disk.open_file(name.get_data_path(), {.is_writable = true, .should_create = true});
  // Each write is one block of the block layout, which needs several for an index file.
  const std::size_t piece_size = batches.size() / 4;
  storage::Cursor end;
  for (std::size_t position = 0; position < batches.size(); position += piece_size) {
    const Buffer piece = batches.slice(position, piece_size);
    end = storage::write_batches(**file, name, end, {&piece, 1}).value();
  }
  CHECK(storage::load_index(disk, name, kEndOffset, kIndexInterval));

  // Each edit is a file selector, a 2-byte position and the new byte.
  for (; input.size() >= 4; input = input.subspan(4)) {
    const std::string path = input[0] % 2 == 0 ? name.get_data_path() : name.get_index_path();
    const std::size_t position = boost::endian::load_big_u16(&input[1]) % batches.size();
    machine.get_file_system().overwrite_bytes(path, position, input.subspan(3, 1));
    if (input[0] >= 250) machine.get_file_system().truncate_file(path, position);
  }

  const storage::SegmentIndex index = *storage::load_index(disk, name, kEndOffset, kIndexInterval);
  for (Offset offset; offset < kEndOffset; ++offset) {
    const storage::Cursor start = index.find_cursor(offset);
    const auto result = storage::read_batches(disk, name, start, kEndOffset, offset.value * 40);
    const std::size_t position = storage::measure_batches_before(batches, start.offset);
    CHECK(result->batches == batches.slice(position, result->batches.size()));
    CHECK(result->is_damaged || !result->batches.empty());
  }
}

}  // namespace
}  // namespace vrlog

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  vrlog::run_input({data, size}, vrlog::storage::kSegmentLayout1);
  vrlog::run_input({data, size}, vrlog::storage::kCompactLayout);
  vrlog::run_input({data, size}, vrlog::storage::kBlockLayout);
  return 0;
}
