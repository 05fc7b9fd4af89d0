#include "node/freshness/peer_generations.h"

#include "storage/files.h"

namespace vrlog::node {
namespace {

constexpr const char* kFileName = "peer-generations";
// The protocol repeats the frames that are dropped beyond this size.
constexpr std::size_t kMaxHeldSize = 1 << 20;

// A commit takes a message of a peer, which follows the write of the file.
bool has_heard_peer(const storage::DataDirectory& directory) {
  return directory.node.format_level >= PeerGenerations::kFirstVersion &&
         std::ranges::any_of(directory.shards, [](const storage::RecoveredShard& shard) {
           return std::ranges::any_of(shard.replicas, [](const storage::RecoveredReplica& replica) {
             return replica.state && replica.state->membership.members.size() > 1 &&
                    std::max(replica.state->commit, replica.known_commit.op) > Op{};
           });
         });
}

}  // namespace

void check_peer_generations(std::span<storage::DataDirectory> directories) {
  if (!directories.front().files.contains(kFileName) &&
      std::ranges::any_of(directories, has_heard_peer))
    storage::discard_proofs(directories, "peer-generations.frame is missing or damaged");
}

std::optional<DiskGeneration> PeerGenerations::find_generation(NodeId node, DiskId disk) const {
  const auto disks = nodes.find(node);
  if (disks == nodes.end()) return std::nullopt;
  const auto found = disks->second.find(disk);
  return found == disks->second.end() ? std::nullopt : std::optional(found->second);
}

Result<PeerGenerations> read_peer_generations(const storage::DataDirectory& directory) {
  const auto file = directory.files.find(kFileName);
  if (file == directory.files.end()) return PeerGenerations{};
  auto generations =
      format::decode_value<PeerGenerations>(file->second.content, PeerGenerations::kFirstVersion);
  if (generations) return generations;
  return storage::make_version_error(
      fmt::format("{}/{}{}", directory.options.path, kFileName, storage::kNodeFileSuffix),
      generations.error());
}

PeerGenerationStore::PeerGenerationStore(const storage::DataDirectory& directory,
                                         storage::MirroredNodeStore& store, Publisher publish)
    : store_(store), publish_(std::move(publish)) {
  const auto file = directory.files.find(kFileName);
  if (file == directory.files.end()) return;
  store.adopt_unversioned_file(kFileName, file->second);
  generations_ = read_peer_generations(directory).value();
}

void PeerGenerationStore::record_peer(const net::PeerIdentity& peer) {
  const std::optional<DiskGeneration> generation = net::find_disk_generation(peer);
  const auto known = generations_.find_generation(peer.node_id, peer.disk_id);
  if (!generation || (known && get_boot_count(*known) >= get_boot_count(*generation))) return;
  auto& disks = generations_.nodes[peer.node_id];
  disks[peer.disk_id] = *generation;
  // A copy that detects a restore has another disk ID than its original.
  for (auto& [disk, other] : disks) {
    if (get_boot_count(other) < get_boot_count(*generation)) other = *generation;
  }
  is_changed_ = true;
  write_file();
}

void PeerGenerationStore::write_file() {
  if (is_writing_ || !std::exchange(is_changed_, false)) return;
  is_writing_ = true;
  store_.write_unversioned_file(
      kFileName, format::encode_value(generations_, PeerGenerations::kFirstVersion),
      [this, written = std::make_shared<const PeerGenerations>(generations_)] {
        is_writing_ = false;
        publish_(written);
        write_file();
      });
}

bool PeerGenerationFilter::is_disk_replaced(const net::PeerIdentity& peer,
                                            const control::ClusterMetadata& metadata) const {
  const std::optional<DiskGeneration> generation = net::find_disk_generation(peer);
  const auto is_superseded_by = [&](std::optional<DiskGeneration> known) {
    return generation && known && is_superseded(*generation, *known);
  };
  if (is_superseded_by(generations_->find_generation(peer.node_id, peer.disk_id))) return true;
  const control::NodeInfo* registered = metadata.find_node(peer.node_id);
  if (registered != nullptr && registered->process_id == peer.process_id) return false;
  if (metadata.lineage->is_disk_retired(peer.disk_id)) return true;
  return registered != nullptr && registered->disk_id == peer.disk_id &&
         is_superseded_by(
             net::find_disk_generation(registered->process_id, registered->format_versions));
}

bool PeerGenerationFilter::is_recorded(const net::PeerIdentity& peer) const {
  const std::optional<DiskGeneration> generation = net::find_disk_generation(peer);
  return !generation || generation == generations_->find_generation(peer.node_id, peer.disk_id);
}

bool PeerGenerationFilter::hold_frame(const net::FrameSource& source, const format::Frame& frame) {
  HeldFrames& held = held_[source.peer.node_id];
  const bool is_first = held.frames.empty() || held.peer.process_id != source.peer.process_id;
  if (is_first) held = {.peer = source.peer};
  if (held.size < kMaxHeldSize) {
    held.frames.push_back(frame);
    held.size += frame.envelope.get_frame_size();
  }
  return is_first;
}

void PeerGenerationFilter::set_generations(std::shared_ptr<const PeerGenerations> generations,
                                           FrameHandler handle_frame) {
  generations_ = std::move(generations);
  clear_cache();
  for (const auto& [node, held] : std::exchange(held_, {})) {
    for (const format::Frame& frame : held.frames)
      handle_frame({held.peer, net::Lane::kReplication, {}}, frame);
  }
}

}  // namespace vrlog::node
