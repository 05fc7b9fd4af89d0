#include "cli/archive_dump.h"

#include <absl/strings/escaping.h>

#include <filesystem>

#include "cli/output.h"
#include "format/catalog.h"
#include "format/json.h"
#include "io/linux/linux_event_loop.h"
#include "node/schemas.h"
#include "partition/partition.h"
#include "partition/record_batch.h"
#include "partition/transaction_table.h"
#include "replica/history/replica_archive.h"
#include "replica/transfer/messages.h"
#include "storage/files.h"
#include "storage/replica_files.h"
#include "storage/segment/range_salvage.h"
#include "storage/segment/salvage_reader.h"
#include "storage/segment/segment_log.h"

namespace vrlog::cli {
namespace {

void print_line(const Json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json encode_base64(std::optional<std::string_view> bytes) {
  return bytes ? Json(absl::Base64Escape(std::string(*bytes))) : Json();
}

// Compaction keeps only the records of committed transactions, and no marker decides them.
Result<> print_batch(storage::BatchView batch, bool is_committed, bool is_compacted) {
  if (batch.is_marker()) {
    const bool is_abort = TRY(partition::parse_marker(batch)) == partition::Decision::kAbort;
    print_line({{"type", is_abort ? "abort" : "commit"},
                {"offset", batch.get_base_offset().value},
                {"producer_id", batch.get_producer_id()}});
    return {};
  }
  return partition::for_each_record(batch.get_bytes(), [&](const partition::Record& record) {
    Json headers = Json::array();
    for (const partition::RecordHeader& header : record.headers) {
      headers.push_back(
          {{"key", encode_base64(header.key)}, {"value", encode_base64(header.value)}});
    }
    Json line({{"type", "record"},
               {"offset", record.offset.value},
               {"is_committed", is_committed},
               {"timestamp", record.timestamp},
               {"key", encode_base64(record.key)},
               {"value", encode_base64(record.value)},
               {"headers", headers}});
    if (batch.is_transactional() && !is_compacted) line["producer_id"] = batch.get_producer_id();
    print_line(line);
  });
}

Result<> print_records(Bytes batches, bool is_committed, bool is_compacted = false) {
  while (const auto batch = storage::take_batch(batches))
    TRY(print_batch(*batch, is_committed, is_compacted));
  return {};
}

// Returns the checkpoint's end offset.
Result<Offset> print_checkpoint(const std::string& path) {
  const format::Frame frame =
      TRY(storage::read_frame_file(io::get_linux_disk(), path, format::kSupportedVersions));
  const auto file = TRY(format::decode_frame<storage::CheckpointFile>(frame));
  const auto snapshot =
      TRY(format::decode_value<replica::ReplicaSnapshot>(file.content, frame.envelope.version));
  std::string type_name = file.group == kControlGroup ? "control.Command" : "partition.Snapshot";
  if (file.group.topic == kConsumerGroupTopic) type_name = "kafka.CoordinatorState";
  const format::Catalog catalog = node::make_catalog();
  const Json state = TRY(catalog.get_schemas().at(type_name).dump_body(
      snapshot.machine_state, snapshot.protocol_state.format_version));
  print_line({{"type", "state"}, {"op", file.id.entry.op.value}, {"state", state}});
  return file.id.end_offset;
}

Result<> print_command(const format::Entry& entry) {
  if (entry.kind != format::EntryKind::kCommand) return {};
  static const format::Catalog kCatalog = node::make_catalog();
  const char* type_name =
      entry.group == kControlGroup ? "control.Command" : "kafka.CoordinatorCommand";
  const Json command =
      TRY(kCatalog.get_schemas().at(type_name).dump_body(entry.body, entry.version));
  print_line({{"type", "command"}, {"op", entry.op.value}, {"command", command}});
  return {};
}

// Prints records in offset order, and a line for each range between them that is missing.
class RecordPrinter {
 public:
  // end is INT64_MAX if it is unknown.
  Result<> print_segments(const std::string& directory, GroupId group, Offset end) {
    io::Disk& disk = io::get_linux_disk();
    const std::vector<storage::ListedSegment> segments =
        TRY(storage::list_segments(disk, directory));
    TRY(print_range_files(directory, group,
                          segments.empty() ? Offset{INT64_MAX} : segments.front().base_offset));
    if (!segments.empty() && !position_) position_ = segments.front().base_offset;
    storage::SalvageReader reader(directory, group);
    while (position_) {
      const Buffer batches = TRY(reader.read_range(disk, {*position_, end}));
      if (batches.empty()) break;
      TRY(print_batches(batches, true));
    }
    if (end != Offset{INT64_MAX}) skip_to_offset(end);
    return {};
  }

  // Only its content shows that a part of a checkpoint holds batches.
  Result<> print_parts(std::vector<Buffer> parts) {
    std::erase_if(parts, [](const Buffer& part) {
      return part.empty() || !storage::check_batch_sequence(part);
    });
    std::ranges::sort(
        parts, {}, [](const Buffer& part) { return storage::BatchView(part).get_base_offset(); });
    for (const Buffer& part : parts) TRY(print_batches(part, true));
    return {};
  }

  Result<> print_entries(const Buffer& frames) {
    constexpr std::string_view kFrameMagic = "VRLG";
    for (std::size_t start = 0; start < frames.size();) {
      const Result<format::Entry> entry =
          format::parse_entry(frames.slice(start, frames.size() - start));
      if (entry) {
        TRY(entry->group.topic < kFirstUserTopic
                ? print_command(*entry)
                : print_batches(partition::get_entry_batches(*entry), false));
        skip_to_offset(entry->end_offset);
        start += entry->frame.size();
      } else if (entry.error().code == ErrorCode::kCorruption) {
        print_line({{"type", "damage"}, {"reason", entry.error().message}});
        start = to_string_view(frames).find(kFrameMagic, start + 1);
      } else {
        return tl::make_unexpected(entry.error());
      }
    }
    return {};
  }

 private:
  Result<> print_range_files(const std::string& directory, GroupId group, Offset segment_start) {
    io::Disk& disk = io::get_linux_disk();
    const storage::RecordInventory inventory = TRY(storage::scan_record_inventory(disk, directory));
    if (inventory.stored_files.empty()) return {};
    const Offset start = inventory.find_stored_start().value();
    const Offset end = inventory.find_stored_end().value();
    print_line({{"type", "compacted"}, {"start_offset", start.value}, {"end_offset", end.value}});
    storage::InventoryReader reader(directory, group, inventory);
    for (position_ = std::min(start, segment_start); position_ < end;) {
      const storage::SalvagedRange range = TRY(reader.read_range(disk, {*position_, end}));
      if (range.damage_end) skip_to_offset(*range.damage_end);
      TRY(print_records(range.batches, true, range.compacted_end > *position_));
      position_ = range.get_end();
    }
    return {};
  }

  Result<> print_batches(Bytes batches, bool is_committed) {
    // Without a checkpoint, the segments overlap the other sources.
    if (position_) batches = batches.subspan(storage::measure_batches_before(batches, *position_));
    if (batches.empty()) return {};
    const storage::OffsetInterval range = TRY(storage::check_batch_sequence(batches));
    skip_to_offset(range.start);
    position_ = range.end;
    return print_records(batches, is_committed);
  }

  void skip_to_offset(Offset offset) {
    if (position_ && *position_ < offset)
      print_line(
          {{"type", "damage"}, {"start_offset", position_->value}, {"end_offset", offset.value}});
    position_ = std::max(position_.value_or(offset), offset);
  }

  std::optional<Offset> position_;
};

}  // namespace

Result<> dump_archive(const std::string& path) {
  const Buffer frames = TRY(storage::read_file(io::get_linux_disk(), path + "/entries"));
  std::error_code error;
  const std::string name = std::filesystem::canonical(path, error).filename();
  const std::optional<GroupId> group = storage::parse_replica_name(name.substr(0, name.find('.')));
  if (!group) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name of directory={:?} does not start with <topic ID>-<partition>",
                      path);
  }
  Offset end{INT64_MAX};
  const std::vector<std::string> file_names = TRY(io::get_linux_disk().list_directory(path));
  std::vector<Buffer> parts;
  for (const std::string& file_name : file_names) {
    if (file_name.starts_with(replica::kArchivedPartPrefix))
      parts.push_back(
          TRY(storage::read_file(io::get_linux_disk(), fmt::format("{}/{}", path, file_name))));
    if (!file_name.starts_with(storage::kCheckpointPrefix)) continue;
    const Result<Offset> checkpoint_end = print_checkpoint(fmt::format("{}/{}", path, file_name));
    if (!checkpoint_end) {
      print_line({{"type", "damage"}, {"reason", checkpoint_end.error().message}});
    } else if (end == Offset{INT64_MAX} || *checkpoint_end > end) {
      end = *checkpoint_end;
    }
  }
  RecordPrinter printer;
  TRY(printer.print_segments(storage::get_segment_path(path), *group, end));
  TRY(printer.print_parts(std::move(parts)));
  return printer.print_entries(frames);
}

}  // namespace vrlog::cli
