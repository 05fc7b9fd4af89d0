#pragma once

#include "io/disk.h"

// Bytes and inodes that a node holds while its disk has room, so that it can still take
// checkpoints and delete data after another program has used all others.
namespace vrlog::storage {

// The number of inodes in each reserve.
std::uint64_t get_reserved_inode_count(const io::DiskSpace& space);

// Creates whatever is missing of a shard's reserve, which has size bytes.
Result<> fill_reserve(io::Disk& disk, const std::string& shard_path, std::uint64_t size);
// Releases the inodes, and the bytes beyond kept_size.
void release_reserve(io::Disk& disk, const std::string& shard_path, std::uint64_t kept_size);
// Releases a few more bytes. Returns false if none was left.
bool release_reserve_step(io::Disk& disk, const std::string& shard_path);

// Like replace_file in data_path, but with a reserve of its own, which no shard can use up. A
// deletion frees nothing until the metadata file that orders it has been replaced.
Result<> replace_node_file(io::Disk& disk, const std::string& data_path, const std::string& name,
                           Bytes bytes);

}  // namespace vrlog::storage
