#include "message_checker.h"

#include "replica/transfer/messages.h"

namespace vrlog::simulation {

void MessageChecker::observe_transmission(Sender sender,
                                          const environment::Transmission& transmission) {
  std::vector<std::uint8_t>& pending =
      pending_bytes_[{transmission.connection_id, transmission.is_from_initiator}];
  pending.insert(pending.end(), transmission.bytes.begin(), transmission.bytes.end());
  Bytes rest = pending;
  while (rest.size() >= format::kEnvelopeSize) {
    const format::Envelope envelope = format::parse_envelope(rest).value();
    if (rest.size() < envelope.get_frame_size()) break;
    check_frame(sender, {envelope, Buffer::copy_from(rest.first(envelope.get_frame_size()))});
    rest = rest.subspan(envelope.get_frame_size());
  }
  pending.erase(pending.begin(), pending.end() - std::ssize(rest));
}

void MessageChecker::check_frame(Sender sender, const format::Frame& frame) {
  if (frame.envelope.type == replica::HeartbeatBundle::kFrameType) {
    const auto bundle = format::decode_frame<replica::HeartbeatBundle>(frame).value();
    for (const vsr::Heartbeat& heartbeat : bundle.heartbeats) check_message(sender, heartbeat);
  } else if (format::get_frame_family(frame.envelope.type) == format::FrameFamily::kVsr) {
    CHECK(format::dispatch_frame<vsr::Message>(frame, [&](const auto& message) {
      if constexpr (requires { this->check_message(sender, message); })
        check_message(sender, message);
    }));
  }
}

void MessageChecker::check_message(Sender sender, const vsr::Heartbeat& heartbeat) {
  logs_.record_commit(heartbeat.group, heartbeat.commit, "a heartbeat");
  if (const auto* start_view_ok = heartbeat.find_message<vsr::StartViewOk>()) {
    check_message(sender, vsr::PrepareOk{.group = heartbeat.group,
                                         .incarnation = heartbeat.incarnation,
                                         .view = heartbeat.view,
                                         .head = start_view_ok->head});
    return;
  }
  if (const auto* vote = heartbeat.find_message<vsr::DoViewChange>())
    check_vote(sender, heartbeat, *vote);
  if (heartbeat.find_message<vsr::StartView>() == nullptr) return;
  const auto* state = check_action(sender, heartbeat.group, heartbeat.incarnation, heartbeat.view);
  CHECK(state == nullptr || state->log_view >= heartbeat.view,
        "node={} sent StartView for view={} of group={} before its log_view was durable",
        sender.node, heartbeat.view, heartbeat.group);
}

void MessageChecker::check_vote(Sender sender, const vsr::Heartbeat& heartbeat,
                                const vsr::DoViewChange& vote) {
  // These votes may have forgotten something, and count only in quorums that allow for it.
  if (vote.is_recovering || (has_rollbacks_ && heartbeat.vote_scope != vsr::VoteScope::kMajority))
    return;
  if (check_action(sender, heartbeat.group, heartbeat.incarnation, heartbeat.view) == nullptr)
    return;
  const Promises& promises = promises_[{heartbeat.group, {sender.node, heartbeat.incarnation}}];
  const auto& [view, head] = promises.acknowledged;
  // A vote can wait for its connection while its view starts.
  if (view >= heartbeat.view) return;
  // A covered vote counts only in a quorum with the partner, which must have the entry instead.
  if (has_rollbacks_ && heartbeat.is_covered &&
      logs_.has_stored_entry(heartbeat.pairing.partner, heartbeat.group, head))
    return;
  CHECK(std::tie(vote.log_view, vote.head.op) >= std::tie(view, head.op) ||
            logs_.is_abandoned(heartbeat.group, head),
        "promise 1: node={} votes with op={} in view={} of group={}, but acknowledged op={} in {}",
        sender.node, vote.head.op, vote.log_view, heartbeat.group, head.op, view);
}

void MessageChecker::check_message(Sender sender, const vsr::Prepare& prepare) {
  const format::EpochView view = format::parse_entry(prepare.entry, {}).value().prepared_in;
  const Sender first = primaries_.try_emplace({prepare.group, view}, sender).first->second;
  CHECK(first == sender,
        "promise 3: node={} boot={} resumed view={} of group={} from node={} boot={}", sender.node,
        sender.boot_number, view, prepare.group, first.node, first.boot_number);
  const format::DurableState* state = logs_.find_state(sender.node, prepare.group);
  CHECK(state != nullptr, "node={} has no record of group={}", sender.node, prepare.group);
  check_action(sender, prepare.group, state->identity.incarnation, view);
}

void MessageChecker::check_message(Sender sender, const vsr::PrepareOk& prepare_ok) {
  const auto* state =
      check_action(sender, prepare_ok.group, prepare_ok.incarnation, prepare_ok.view);
  if (state == nullptr) return;
  CHECK(state->log_view >= prepare_ok.view,
        "node={} acknowledged view={} of group={} with the durable log_view={}", sender.node,
        prepare_ok.view, prepare_ok.group, state->log_view);
  CHECK(logs_.has_stored_entry(sender.node, prepare_ok.group, prepare_ok.head),
        "promise 1: node={} acknowledged op={} of group={} before it was durable", sender.node,
        prepare_ok.head.op, prepare_ok.group);
  auto& acknowledged = promises_[{prepare_ok.group, state->identity}].acknowledged;
  // Entries of later views were fetched after their commit, so this view cannot count them.
  acknowledged = std::max(
      acknowledged, {prepare_ok.view,
                     logs_.find_head_in_view(prepare_ok.group, prepare_ok.head, prepare_ok.view)});
}

const format::DurableState* MessageChecker::check_action(Sender sender, GroupId group,
                                                         Incarnation incarnation,
                                                         format::EpochView view) {
  const format::Member member{.node = sender.node, .incarnation = incarnation};
  const format::DurableState* state = logs_.find_state(sender.node, group);
  if (state == nullptr || state->identity != member || !state->membership.contains(member)) {
    return nullptr;
  }
  const format::EpochView durable_view{.epoch = state->membership.epoch, .view = state->view};
  CHECK(view <= durable_view,
        "promise 3: node={} acted in view={} of group={} above its durable {}", sender.node, view,
        group, durable_view);
  Promises& promises = promises_[{group, member}];
  const Sender previous = std::exchange(promises.sender, sender);
  if (previous != sender) promises.view_before_boot = promises.highest_view;
  if (previous.restore_count != sender.restore_count) {
    // A view that only the replaced disk had stored never started, and nothing can recall it.
    promises.highest_view = promises.view_before_boot =
        std::min(promises.highest_view, logs_.find_highest_view(group));
  }
  CHECK(view >= promises.view_before_boot,
        "promise 3: node={} acted in view={} of group={}, and in view={} before its restart",
        sender.node, view, group, promises.view_before_boot);
  promises.highest_view = std::max(promises.highest_view, view);
  return state;
}

}  // namespace vrlog::simulation
