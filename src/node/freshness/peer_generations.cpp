#include "node/freshness/peer_generations.h"

#include <absl/strings/escaping.h>

#include <cstring>

#include "base/log.h"
#include "control/admin/arguments.h"
#include "storage/files.h"

namespace vrlog::node {
namespace {

constexpr const char* kFileName = "peer-generations";
// The protocol repeats the frames that are dropped beyond this size.
constexpr std::size_t kMaxHeldSize = 1 << 20;
constexpr Duration kRetryDelay = 100ms;

Result<PeerGenerations> decode_report(const std::string& report) {
  const control::Json json = TRY(control::parse_json(report));
  std::string bytes;
  if (!json.is_string() || !absl::Base64Unescape(json.get<std::string>(), &bytes))
    return make_error(ErrorCode::kCorruption, "the report of generations is no Base64 string");
  return format::decode_value<PeerGenerations>(Buffer::copy_from(to_bytes(bytes)),
                                               PeerGenerations::kFirstVersion);
}

// Below format 4, the disk of a release before 1.3.0 looks like one that has lost the file.
bool should_have_file(const storage::DataDirectory& directory) {
  return directory.node.format_level >= PeerGenerations::kFirstVersion ||
         directory.options.support.versions.max >= PeerGenerations::kFirstVersion;
}

// A commit takes a message of a peer, which follows the write of the file.
bool has_heard_peer(const storage::DataDirectory& directory) {
  return should_have_file(directory) &&
         std::ranges::any_of(directory.shards, [](const storage::RecoveredShard& shard) {
           return std::ranges::any_of(shard.replicas, [](const storage::RecoveredReplica& replica) {
             return replica.state && replica.state->membership.members.size() > 1 &&
                    std::max(replica.state->commit, replica.known_commit.op) > Op{};
           });
         });
}

}  // namespace

bool check_peer_generations(std::span<storage::DataDirectory> directories) {
  if (directories.front().files.contains(kFileName) ||
      std::ranges::none_of(directories, has_heard_peer))
    return false;
  storage::discard_proofs(directories, "peer-generations.frame is missing or damaged");
  return true;
}

bool PeerGenerations::needs_merge(NodeId node) const {
  return nodes.contains(NodeId{}) && !find_generation(NodeId{}, DiskId{node.value});
}

std::optional<DiskGeneration> PeerGenerations::find_generation(NodeId node, DiskId disk) const {
  const auto disks = nodes.find(node);
  if (disks == nodes.end()) return std::nullopt;
  const auto found = disks->second.find(disk);
  return found == disks->second.end() ? std::nullopt : std::optional(found->second);
}

std::vector<NodeId> list_unmerged_members(const vsr::Replica& protocol,
                                          const PeerGenerations& generations) {
  const format::Membership& membership = protocol.get_membership();
  std::vector<NodeId> nodes;
  std::size_t merged_count = 0;
  for (const format::Member& member : membership.members) {
    if (member.node == protocol.get_durable_state().identity.node) continue;
    if (generations.needs_merge(member.node)) {
      nodes.push_back(member.node);
    } else {
      ++merged_count;
    }
  }
  // Each member of two has every acknowledged entry.
  if (membership.members.size() <= 2 || merged_count >= membership.get_majority_size()) return {};
  return nodes;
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

PeerGenerationStore::PeerGenerationStore(const storage::DataDirectory& directory, bool is_file_lost,
                                         storage::MirroredNodeStore& store, io::EventLoop& loop,
                                         control::Agent& agent, Publisher publish)
    : store_(store),
      agent_(agent),
      publish_(std::move(publish)),
      generations_(read_peer_generations(directory).value()) {
  if (const auto file = directory.files.find(kFileName); file != directory.files.end())
    store.adopt_unversioned_file(kFileName, file->second);
  if (is_file_lost) generations_.nodes.try_emplace(NodeId{});
  durable_generations_ = std::make_shared<const PeerGenerations>(generations_);
  // The shards then call record_peer for each peer whose frames they still hold.
  retry_timer_ = loop.create_timer([this] {
    is_retry_scheduled_ = false;
    publish_(durable_generations_);
  });
  // Peers without a generation cause no write, and the next boot would find the file missing.
  is_changed_ = directory.node.format_level < PeerGenerations::kFirstVersion &&
                !directory.files.contains(kFileName) &&
                directory.options.support.versions.max >= PeerGenerations::kFirstVersion;
  write_file();
}

std::string PeerGenerationStore::encode_report() const {
  const Buffer content = format::encode_value(generations_, PeerGenerations::kFirstVersion);
  return control::serialize_json(absl::Base64Escape(std::string(to_string_view(content))));
}

void PeerGenerationStore::request_report(NodeId node) {
  if (!requested_nodes_.insert(node).second) return;
  agent_.request_peer_generations(
      node, lifetime_.guard_callback([this, node](const Result<std::string>& report) {
        requested_nodes_.erase(node);
        if (report && merge_report(node, *report)) return;
        if (!std::exchange(is_retry_scheduled_, true)) retry_timer_->start_timer(kRetryDelay);
      }));
}

Result<> PeerGenerationStore::merge_report(NodeId node, const std::string& report) {
  PeerGenerations reported = TRY(decode_report(report));
  reported.nodes.erase(NodeId{});
  for (const auto& [owner, disks] : reported.nodes) {
    for (const auto& [disk, generation] : disks) {
      const auto known = generations_.find_generation(owner, disk);
      if (!known || get_boot_count(*known) < get_boot_count(generation))
        generations_.nodes[owner][disk] = generation;
    }
  }
  generations_.nodes[NodeId{}].try_emplace(DiskId{node.value});
  log_info("event=peer_generations_merged source={}", node);
  is_changed_ = true;
  write_file();
  return {};
}

void PeerGenerationStore::record_peer(const net::PeerIdentity& peer) {
  if (generations_.needs_merge(peer.node_id)) return request_report(peer.node_id);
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
        durable_generations_ = written;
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
  if (generations_->needs_merge(peer.node_id)) return false;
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
