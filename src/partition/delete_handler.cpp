#include "partition/delete_handler.h"

namespace vrlog::partition {

void DeleteHandler::handle_request(const DeleteRecordsRequest& request, Responder responder) {
  const std::uint64_t id = next_id_++;
  deletions_[id].responder = std::move(responder);
  context_.host.confirm_leadership(
      lifetime_.guard_callback([this, id, request](vsr::Outcome outcome) {
        if (outcome != vsr::Outcome::kCompleted) return finish_deletion(id, Status::kRetry);
        find_batch(id, request.offset);
      }));
}

void DeleteHandler::handle_request(const UndeleteRecordsRequest& /*request*/, Responder responder) {
  const std::uint64_t id = next_id_++;
  deletions_[id].responder = std::move(responder);
  set_command(id, UndeleteRecordsCommand{});
}

void DeleteHandler::find_batch(std::uint64_t id, Offset offset) {
  const LogState& log = context_.state.log;
  if (offset < Offset{0} || offset > log.end_offset)
    return finish_deletion(id, Status::kOffsetOutOfRange);
  if (offset <= log.get_low_watermark()) return finish_deletion(id, Status::kOk);
  if (offset == log.end_offset)
    return set_command(id, DeleteRecordsCommand{offset, offset, offset});
  context_.records.read_batch(offset, [this, id, offset](const Result<Buffer>& bytes) {
    if (!bytes) return finish_deletion(id, Status::kStorageError);
    const storage::BatchView batch(*bytes);
    // Compaction has removed the batch that had this offset.
    if (batch.get_base_offset() > offset)
      return set_command(id, DeleteRecordsCommand{offset, offset, offset});
    set_command(id, DeleteRecordsCommand{offset, batch.get_base_offset(), batch.get_end_offset()});
  });
}

void DeleteHandler::set_command(std::uint64_t id, Command command) {
  const auto found = deletions_.find(id);
  if (found == deletions_.end()) return;
  found->second.command = std::move(command);
  context_.loop.defer_task(lifetime_.guard_callback([this] { propose_commands(); }));
}

void DeleteHandler::propose_commands() {
  while (!deletions_.empty() && context_.host.can_propose()) {
    const auto ready = std::ranges::find_if(
        deletions_, [](const auto& item) { return item.second.command.has_value(); });
    if (ready == deletions_.end()) return;
    const std::uint64_t id = ready->first;
    const Command command = *std::exchange(ready->second.command, std::nullopt);
    if (const Status refusal = find_refusal(command); refusal != Status::kOk) {
      finish_deletion(id, refusal);
    } else {
      ready->second.is_proposed = true;
      propose_command(id, delay_command(command));
    }
  }
}

Status DeleteHandler::find_refusal(const Command& command) const {
  const bool is_undelete = std::holds_alternative<UndeleteRecordsCommand>(command);
  if (context_.host.get_format_version() <
      (is_undelete ? UndeleteRecordsCommand::kFirstVersion : DeleteRecordsCommand::kFirstVersion)) {
    return Status::kUnsupportedVersion;
  }
  if (is_undelete)
    return context_.state.log.delayed_deletions.empty() ? Status::kOffsetOutOfRange : Status::kOk;
  return context_.host.is_sealed() ? Status::kSealed : Status::kOk;
}

Command DeleteHandler::delay_command(const Command& command) const {
  const auto* deletion = std::get_if<DeleteRecordsCommand>(&command);
  if (deletion == nullptr || context_.config.deletion_delay_ms == 0 ||
      context_.host.lacks_majority_with_space() ||
      context_.host.get_format_version() < HideRecordsCommand::kFirstVersion) {
    return command;
  }
  return HideRecordsCommand{.log_time = context_.get_log_time(), .deletion = *deletion};
}

void DeleteHandler::propose_command(std::uint64_t id, const Command& command) {
  ++proposal_count_;
  context_.host.propose_command(
      format::encode_value(command, context_.host.get_format_version()), 0,
      lifetime_.guard_callback([this, id](vsr::Outcome outcome) {
        --proposal_count_;
        finish_deletion(id, outcome == vsr::Outcome::kCompleted ? Status::kOk : Status::kRetry);
      }));
}

void DeleteHandler::handle_tick() {
  propose_commands();
  std::optional<DeleteRecordsCommand> due_deletion;
  for (const HideRecordsCommand& delayed : context_.state.log.delayed_deletions) {
    if (context_.host.lacks_majority_with_space() ||
        context_.get_log_time() - delayed.log_time >= context_.config.deletion_delay_ms) {
      due_deletion = delayed.deletion;
    }
  }
  // A proposal that is not applied yet can be an UndeleteRecordsCommand.
  if (due_deletion && !has_proposals() && context_.host.can_propose())
    propose_command(next_id_++, *due_deletion);
}

Duration DeleteHandler::get_idle_duration() const {
  const auto& delayed_deletions = context_.state.log.delayed_deletions;
  if (!deletions_.empty()) return Duration::zero();
  if (delayed_deletions.empty()) return Duration::max();
  if (context_.host.lacks_majority_with_space()) return Duration::zero();
  const std::int64_t age_ms = context_.get_log_time() - delayed_deletions.front().log_time;
  return std::max<std::int64_t>(context_.config.deletion_delay_ms - age_ms, 0) * 1ms;
}

void DeleteHandler::stop_leading() {
  // A proposed command usually commits in the next view, and its callback then answers.
  for (auto next = deletions_.begin(); next != deletions_.end();) {
    const auto current = next++;
    if (!current->second.is_proposed)
      deletions_.extract(current).mapped().responder.send_not_executed();
  }
}

void DeleteHandler::finish_deletion(std::uint64_t id, Status status) {
  DeleteRecordsReply reply{.status = status};
  if (status == Status::kOk) reply.low_watermark = context_.state.log.get_low_watermark();
  if (auto node = deletions_.extract(id)) node.mapped().responder.send_reply(reply);
}

}  // namespace vrlog::partition
