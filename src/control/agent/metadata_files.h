#pragma once

#include "control/agent/context.h"

namespace vrlog::control {

// What a node's metadata files hold.
struct StoredMetadata {
  struct Base {
    // Into kMetadataBaseFileNames.
    std::size_t file_index = 0;
    Checksum checksum;
    std::size_t size = 0;
    // The nodes and assignments that were replaced since the base was written.
    MetadataDelta changes;
  };

  ClusterMetadata metadata;
  std::optional<Base> base;
};

// Returns nothing if file, or the base that it names, is missing or damaged.
std::optional<StoredMetadata> decode_metadata_files(const Buffer& file,
                                                    const std::array<Buffer, 2>& base_files,
                                                    format::VersionRange versions);

// Writes a node's metadata. From format 5, large metadata is a base file, and a main file with the
// checksum of that base and the records that have changed since. Replacing the main file commits
// every write, and damage to either file loses the whole copy, so no boot sees an older version.
class MetadataWriter {
 public:
  // Removes the base files other than base.
  MetadataWriter(AgentContext& context, std::optional<StoredMetadata::Base> base);

  // Call it for each delta that is applied to the metadata of the next write.
  void record_delta(const MetadataDelta& delta);
  // One write at a time. on_durable receives the number of bytes written.
  void write_metadata(const std::shared_ptr<const ClusterMetadata>& metadata,
                      Function<void(std::size_t)> on_durable);

 private:
  void write_base(const ClusterMetadata& metadata, Buffer snapshot);
  Buffer encode_changes(const ClusterMetadata& metadata, MetadataDelta changes) const;
  // content names the base file at base_index, or none.
  void write_main_file(Buffer content, std::optional<std::size_t> base_index);
  void write_file(std::string_view name, Buffer content, Task on_durable);

  AgentContext& context_;
  // The base that the main file names.
  std::optional<std::size_t> base_index_;
  Checksum base_checksum_;
  // A new base is cheaper once the writes of changes add up to the size of the last one.
  std::size_t remaining_size_ = 0;
  // Since the last snapshot was taken. Absent if the next write must be a snapshot.
  std::optional<MetadataDelta> changes_;
  std::size_t written_size_ = 0;
  Function<void(std::size_t)> on_durable_;
  std::unique_ptr<io::DiskQueue> encoder_ =
      context_.loop.create_disk_queue(io::DiskPriority::kRead);
  Lifetime lifetime_;
};

}  // namespace vrlog::control
