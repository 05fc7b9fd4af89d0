#include "net/connection.h"

namespace vrlog::net {
namespace {

constexpr std::size_t kMaxHelloSize = std::size_t{16} << 10U;

}  // namespace

std::size_t Connection::handle_input(Bytes input) {
  time_since_input = {};
  std::size_t position = 0;
  while (stream && input.size() - position >= format::kEnvelopeSize) {
    const Result<std::size_t> size = consume_frame(input.subspan(position));
    if (!size && stream) owner.handle_invalid_input(*this, size.error());
    if (size.value_or(0) == 0) break;
    position += *size;
  }
  return position;
}

Result<std::size_t> Connection::consume_frame(Bytes input) {
  const format::Envelope envelope = TRY(format::parse_envelope(input));
  const std::size_t size = envelope.get_frame_size();
  if (const std::size_t limit = is_established ? max_frame_size : kMaxHelloSize; size > limit) {
    return make_error(ErrorCode::kCorruption, "frame size={} exceeds the limit={}", size, limit);
  }
  if (size > input.size()) {
    if (is_established) owner.handle_partial_frame(*this);
    return 0;
  }
  // Each frame has its own allocation, so a retained entry does not pin its neighbours.
  const format::Frame frame =
      TRY(format::parse_frame(Buffer::copy_from(input.first(size)), format::VersionRange{}));
  if (is_established) {
    TRY(owner.handle_frame(*this, frame));
    return size;
  }
  if (envelope.version != kHandshakeVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "handshake version={} is not {}",
                      envelope.version, kHandshakeVersion);
  }
  return owner.handle_hello(*this, TRY(format::decode_frame<Hello>(frame))) ? size : 0;
}

Result<> check_cluster(ClusterId local, ClusterId peer) {
  if (local == peer || local == ClusterId{} || peer == ClusterId{}) return {};
  return make_error(ErrorCode::kRefused,
                    "it belongs to cluster {:016x} and this node to cluster {:016x}; check seeds "
                    "and data_directory on both",
                    peer, local);
}

Result<> check_peer(const PeerIdentity& local, const PeerIdentity& peer, NodeId expected_node,
                    const std::optional<std::string>& certificate_name) {
  if (certificate_name && *certificate_name != make_certificate_name(peer.node_id)) {
    return make_error(ErrorCode::kRefused,
                      "its certificate names {:?}, not {:?}; issue one for its node_id",
                      *certificate_name, make_certificate_name(peer.node_id));
  }
  TRY(check_cluster(local.cluster_id, peer.cluster_id));
  if (expected_node != NodeId{} && peer.node_id != expected_node) {
    return make_error(ErrorCode::kNotFound, "node {} was expected at that address", expected_node);
  }
  TRY(format::check_support_window(local.format_support.versions, peer.format_support.versions));
  return format::check_compatibility(local.format_support, peer.format_support);
}

}  // namespace vrlog::net
