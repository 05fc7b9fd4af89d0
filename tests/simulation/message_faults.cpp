#include "message_faults.h"

#include "base/probe.h"
#include "replica/transfer/messages.h"

namespace vrlog::simulation {

std::optional<Buffer> MessageFaults::filter_transmission(
    const environment::Transmission& transmission) {
  const std::pair stream(transmission.connection_id, transmission.is_from_initiator);
  if (transmission.kind == io::StreamKind::kClient || unaligned_streams_.contains(stream))
    return std::nullopt;
  BufferBuilder output;
  for (Bytes rest = transmission.bytes; !rest.empty();) {
    const std::size_t size = rest.size() < format::kEnvelopeSize
                                 ? SIZE_MAX
                                 : format::parse_envelope(rest).value().get_frame_size();
    if (size > rest.size()) {
      unaligned_streams_.insert(stream);
      return std::nullopt;
    }
    if (probability_ > 0) {
      filter_frame(rest.first(size),
                   held_frames_[{transmission.source.host, transmission.destination.host}], output);
    }
    rest = rest.subspan(size);
  }
  return probability_ > 0 ? std::optional(output.finish()) : std::nullopt;
}

void MessageFaults::filter_frame(Bytes frame, std::vector<Buffer>& held_frames,
                                 BufferBuilder& output) {
  const format::FrameType type = format::parse_envelope(frame).value().type;
  const bool is_protocol_frame = format::get_frame_family(type) == format::FrameFamily::kVsr;
  // A bundle describes the process at its connection's end, so it is only ever lost.
  const bool can_lose = is_protocol_frame || type == replica::HeartbeatBundle::kFrameType;
  const bool is_lost = can_lose && random_.generate_bool(2 * probability_);
  if (!is_lost) output.append(frame);
  if (!is_protocol_frame) return;
  if (!held_frames.empty() && random_.generate_bool(2 * probability_)) {
    hit_probe<"simulator.held_message_delivered">();
    std::swap(random_.choose_element(held_frames), held_frames.back());
    output.append(held_frames.back());
    held_frames.pop_back();
  }
  // Holding a lost frame delays it, and holding a delivered one duplicates it.
  if (random_.generate_bool(is_lost ? 0.5 : probability_))
    held_frames.push_back(Buffer::copy_from(frame));
}

}  // namespace vrlog::simulation
