#include "control/agent/metadata_files.h"

#include "control/stored_types.h"
#include "format/features.h"

namespace vrlog::control {
namespace {

// Encoding this many nodes and assignments takes about 1 ms.
constexpr std::size_t kMaxSmallRecordCount = 1024;

bool is_large(const ClusterMetadata& metadata) {
  std::size_t record_count = metadata.nodes.size();
  for (const auto& [id, topic] : metadata.topics) record_count += topic->partitions.size();
  return record_count > kMaxSmallRecordCount;
}

// Compares sizes, so that a field of a later format is never overlooked.
bool is_mergeable(MetadataDelta delta) {
  delta.roll.reset();
  delta.rebalance.reset();
  delta.nodes.clear();
  delta.assignments.clear();
  const FormatVersion version = format::kSupportedVersions.max;
  return format::get_encoded_size(delta, version) ==
         format::get_encoded_size(MetadataDelta{}, version);
}

Buffer encode_snapshot(const ClusterMetadata& metadata) {
  return format::encode_frame(MetadataFile{metadata.make_snapshot()}, metadata.formats.level);
}

}  // namespace

std::optional<StoredMetadata> decode_metadata_files(const Buffer& file,
                                                    const std::array<Buffer, 2>& base_files,
                                                    format::VersionRange versions) {
  std::optional<MetadataFile> main_file = parse_node_file<MetadataFile>(file, versions);
  if (!main_file) return std::nullopt;
  MetadataDelta& delta = main_file->snapshot;
  const MetadataVersion version = delta.version;
  StoredMetadata stored;
  if (main_file->base_checksum) {
    const auto* content = std::ranges::find_if(base_files, [&](const Buffer& base_file) {
      const Result<format::Envelope> envelope = format::parse_envelope(base_file);
      return envelope && envelope->checksum == *main_file->base_checksum;
    });
    if (content == base_files.end()) return std::nullopt;
    const auto base = parse_node_file<MetadataFile>(*content, versions);
    if (!base || !stored.metadata.apply_delta(base->snapshot)) return std::nullopt;
    stored.base = {.file_index = static_cast<std::size_t>(content - base_files.begin()),
                   .checksum = *main_file->base_checksum,
                   .size = content->size(),
                   .changes = delta};
    delta.version = stored.metadata.version + 1;
  }
  if (!stored.metadata.apply_delta(delta)) return std::nullopt;
  stored.metadata.version = version;
  return stored;
}

MetadataWriter::MetadataWriter(AgentContext& context, std::optional<StoredMetadata::Base> base)
    : context_(context) {
  if (base) {
    base_index_ = base->file_index;
    base_checksum_ = base->checksum;
    remaining_size_ = base->size;
    changes_ = std::move(base->changes);
  }
  const auto files = std::exchange(context.options.metadata_base_files, {});
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (index != base_index_ && !files[index].empty())
      write_file(kMetadataBaseFileNames[index], {}, [] {});
  }
}

void MetadataWriter::record_delta(const MetadataDelta& delta) {
  if (!changes_) return;
  if (!is_mergeable(delta)) return changes_.reset();
  if (delta.roll) changes_->roll = delta.roll;
  if (delta.rebalance) changes_->rebalance = delta.rebalance;
  for (const auto& [group, assignment] : delta.assignments)
    changes_->assignments[group] = assignment;
  std::vector<NodeInfo>& nodes = changes_->nodes;
  for (const NodeInfo& node : delta.nodes) {
    const auto previous = std::ranges::find(nodes, node.id, &NodeInfo::id);
    (previous != nodes.end() ? *previous : nodes.emplace_back()) = node;
  }
}

void MetadataWriter::write_metadata(const std::shared_ptr<const ClusterMetadata>& metadata,
                                    Function<void(std::size_t)> on_durable) {
  on_durable_ = std::move(on_durable);
  written_size_ = 0;
  if (changes_ && remaining_size_ > 0) {
    Buffer content = encode_changes(*metadata, *changes_);
    remaining_size_ -= std::min(remaining_size_, content.size());
    return write_main_file(std::move(content), base_index_);
  }
  changes_.reset();
  if (!is_large(*metadata)) return write_main_file(encode_snapshot(*metadata), std::nullopt);
  const bool has_base = has_feature(metadata->formats.level, Feature::kMetadataBase);
  if (has_base) changes_.emplace();
  encoder_->submit_job([metadata](io::Disk& /*disk*/) { return encode_snapshot(*metadata); },
                       [this, metadata, has_base](Buffer snapshot) {
                         if (has_base) return write_base(*metadata, std::move(snapshot));
                         write_main_file(std::move(snapshot), std::nullopt);
                       });
}

void MetadataWriter::write_base(const ClusterMetadata& metadata, Buffer snapshot) {
  const std::size_t index = base_index_ == std::size_t{0} ? 1 : 0;
  base_checksum_ = format::parse_envelope(snapshot).value().checksum;
  remaining_size_ = snapshot.size();
  write_file(
      kMetadataBaseFileNames[index], std::move(snapshot),
      [this, index, content = encode_changes(metadata, {})] { write_main_file(content, index); });
}

Buffer MetadataWriter::encode_changes(const ClusterMetadata& metadata,
                                      MetadataDelta changes) const {
  changes.version = metadata.version;
  return format::encode_frame(MetadataFile{std::move(changes), base_checksum_},
                              metadata.formats.level);
}

void MetadataWriter::write_main_file(Buffer content, std::optional<std::size_t> base_index) {
  write_file(kMetadataFileName, std::move(content), [this, base_index] {
    const auto finish_write = [this] { std::exchange(on_durable_, nullptr)(written_size_); };
    const std::optional<std::size_t> previous_index = std::exchange(base_index_, base_index);
    if (!previous_index || previous_index == base_index) return finish_write();
    // A revert lowers the floor after this write, and no file of a newer format may remain.
    write_file(kMetadataBaseFileNames[*previous_index], {}, finish_write);
  });
}

void MetadataWriter::write_file(std::string_view name, Buffer content, Task on_durable) {
  if (context_.is_stopped) return;
  written_size_ += content.size();
  context_.host.write_node_file(name, std::move(content),
                                lifetime_.guard_callback(std::move(on_durable)));
}

}  // namespace vrlog::control
