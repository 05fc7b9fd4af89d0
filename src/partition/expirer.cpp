#include "partition/expirer.h"

namespace vrlog::partition {

void Expirer::handle_tick() {
  if (is_proposed_) return;
  vsr::StateMachineHost& host = context_.host;
  const LogState& log = context_.state.log;
  const LogTime now = context_.get_log_time();
  Offset due_start = log.start_offset;
  if (host.has_current_settings()) {
    due_start = find_retention_start(log, context_.config, now, [this](const OversizedSpan& span) {
      return span_cutter_.find_cut(span);
    });
  }
  const Offset start = find_confirmed_start(due_start);
  const std::optional<ExpireCommand> command =
      plan_expiry(context_.state, context_.config, now, start);
  if (!command || !host.can_propose()) return;
  is_proposed_ = true;
  host.propose_command(format::encode_value(Command(*command), host.get_format_version()), 0,
                       lifetime_.guard_callback([this](vsr::Outcome) { is_proposed_ = false; }));
  if (start == log.start_offset) return;
  // The barrier of the next command runs while this one commits.
  pending_expiry_.reset();
  if (due_start == start) return;
  pending_expiry_ = {due_start, host.start_settings_barrier()};
  host.poll_settings_barrier(pending_expiry_->barrier_id);
}

Offset Expirer::find_confirmed_start(Offset due_start) {
  const Offset log_start = context_.state.log.start_offset;
  if (due_start <= log_start || (pending_expiry_ && pending_expiry_->start_offset <= log_start))
    pending_expiry_.reset();
  if (due_start <= log_start) return log_start;
  if (!pending_expiry_) pending_expiry_ = {due_start, context_.host.start_settings_barrier()};
  if (!context_.host.poll_settings_barrier(pending_expiry_->barrier_id)) return log_start;
  return std::min(due_start, pending_expiry_->start_offset);
}

}  // namespace vrlog::partition
