#include "cli/archive_dump.h"

#include <absl/strings/escaping.h>

#include <filesystem>

#include "cli/output.h"
#include "format/catalog.h"
#include "format/json.h"
#include "io/linux/linux_event_loop.h"
#include "node/replica/messages.h"
#include "node/schemas.h"
#include "partition/partition.h"
#include "partition/record_batch.h"
#include "storage/files.h"
#include "storage/segment/segment_file.h"

namespace vrlog::cli {
namespace {

void print_line(const Json& value) {
  fmt::print("{}\n", value.dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json encode_base64(std::optional<std::string_view> bytes) {
  return bytes ? Json(absl::Base64Escape(std::string(*bytes))) : Json();
}

Result<> print_records(Bytes batches, bool is_committed) {
  return partition::for_each_record(batches, [&](const partition::Record& record) {
    Json headers = Json::array();
    for (const partition::RecordHeader& header : record.headers) {
      headers.push_back(
          {{"key", encode_base64(header.key)}, {"value", encode_base64(header.value)}});
    }
    print_line({{"type", "record"},
                {"offset", record.offset.value},
                {"is_committed", is_committed},
                {"timestamp", record.timestamp},
                {"key", encode_base64(record.key)},
                {"value", encode_base64(record.value)},
                {"headers", headers}});
  });
}

// Returns the checkpoint's end offset.
Result<Offset> print_checkpoint(const std::string& path) {
  const format::Frame frame =
      TRY(storage::read_frame_file(io::get_linux_disk(), path, format::kSupportedVersions));
  const auto file = TRY(format::decode_frame<storage::CheckpointFile>(frame));
  const FormatVersion version = frame.envelope.version;
  const auto snapshot = TRY(format::decode_value<node::ReplicaSnapshot>(file.content, version));
  std::string type_name = file.group == kControlGroup ? "control.Command" : "partition.Snapshot";
  if (file.group.topic == kConsumerGroupTopic) type_name = "kafka.CoordinatorState";
  const format::Catalog catalog = node::make_catalog();
  const Json state =
      TRY(catalog.get_schemas().at(type_name).dump_body(snapshot.machine_state, version));
  print_line({{"type", "state"}, {"op", file.id.entry.op.value}, {"state", state}});
  return file.id.end_offset;
}

Result<> print_segments(const std::string& directory, GroupId group, Offset end) {
  io::Disk& disk = io::get_linux_disk();
  const std::vector<storage::ListedSegment> segments = TRY(storage::list_segments(disk, directory));
  Result<> result;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const storage::SegmentName name{directory, group, segments[index].base_offset,
                                    segments[index].layout};
    TRY(storage::check_segment_layout(name.layout, name.get_data_path()));
    const Offset limit =
        index + 1 < segments.size() ? std::min(segments[index + 1].base_offset, end) : end;
    const auto print_batch = [&](storage::BatchView batch) {
      if (result) result = print_records(batch.get_bytes(), true);
    };
    const Offset offset =
        TRY(storage::scan_batches(disk, name, {.offset = name.base_offset}, limit, print_batch))
            .offset;
    if (offset < limit && limit != Offset{INT64_MAX}) {
      print_line({{"type", "damage"}, {"start_offset", offset.value}, {"end_offset", limit.value}});
    }
  }
  return result;
}

}  // namespace

Result<> dump_archive(const std::string& path) {
  Buffer frames = TRY(storage::read_file(io::get_linux_disk(), path + "/entries"));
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
  for (const std::string& file_name : file_names) {
    if (!file_name.starts_with(storage::kCheckpointPrefix)) continue;
    const Result<Offset> checkpoint_end = print_checkpoint(fmt::format("{}/{}", path, file_name));
    if (!checkpoint_end) {
      print_line({{"type", "damage"}, {"reason", checkpoint_end.error().message}});
    } else if (end == Offset{INT64_MAX} || *checkpoint_end > end) {
      end = *checkpoint_end;
    }
  }
  TRY(print_segments(storage::get_segment_path(path), *group, end));
  while (!frames.empty()) {
    const format::Entry entry = TRY(format::parse_entry(frames));
    TRY(print_records(partition::get_entry_batches(entry), false));
    frames = frames.slice(entry.frame.size(), frames.size() - entry.frame.size());
  }
  return {};
}

}  // namespace vrlog::cli
