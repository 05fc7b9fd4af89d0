// The appends of a mirror target.
#include "partition/append_handler.h"

namespace vrlog::partition {

void AppendHandler::handle_mirrored_append(const vsr::Request& request, Responder responder) {
  if (const Status refusal = find_mirror_refusal(request); refusal != Status::kOk)
    return responder.send_reply(AppendReply{.status = refusal});
  if (is_skip_batch(request.body)) return skip_offsets(request.offset_count, std::move(responder));
  for (Bytes batches = request.body; const auto batch = storage::take_batch(batches);) {
    if (has_mirrored_gap(*batch)) accepted_gap_end_ = batch->get_end_offset();
  }
  // The batches can span several entries, of which a prefix commits. Only the last one is answered.
  Bytes rest = request.body;
  while (BatchView(rest).get_size() < rest.size())
    accept_batch(*storage::take_batch(rest), {responder.version, [](const vsr::Reply&) {}});
  accept_batch(BatchView(rest), std::move(responder));
}

Status AppendHandler::find_mirror_refusal(const vsr::Request& request) const {
  if (!context_.config.is_mirror_target || !is_mirrored(request.body) || context_.host.is_sealed())
    return Status::kSealed;
  if (request.offset_count == 0 || count_mirrored_offsets(request.body) != request.offset_count)
    return Status::kInvalidRequest;
  if (context_.config.is_deleted || context_.is_disk_full()) return get_refusal_status();
  if (BatchView(request.body).get_base_offset() != next_offset_) return Status::kOffsetOutOfRange;
  if (!is_skip_batch(request.body)) {
    // The sender's metadata can be behind a revert.
    const bool takes_gaps = has_feature(context_.host.get_format_version(), Feature::kCompaction);
    for (Bytes rest = request.body; const auto batch = storage::take_batch(rest);) {
      if (!takes_gaps && has_mirrored_gap(*batch)) return Status::kSealed;
    }
    return Status::kOk;
  }
  // An AppendReply has format 1, which lacks kUnsupportedVersion.
  if (context_.host.get_format_version() < SkipOffsetsCommand::kFirstVersion)
    return Status::kSealed;
  return context_.state.log.start_offset == next_offset_ ? Status::kOk : Status::kInvalidRequest;
}

void AppendHandler::skip_offsets(std::uint32_t offset_count, Responder responder) {
  const AppendReply reply{.base_offset = next_offset_, .start_offset = next_offset_ + offset_count};
  next_offset_ = reply.start_offset;
  segment_size_ = 0;
  context_.host.propose_command(
      format::encode_value(Command(SkipOffsetsCommand{next_offset_}),
                           context_.host.get_format_version()),
      offset_count, [reply, responder = std::move(responder)](vsr::Outcome outcome) mutable {
        if (outcome == vsr::Outcome::kCompleted) return responder.send_reply(reply);
        responder.on_reply({.outcome = outcome});
      });
}

}  // namespace vrlog::partition
