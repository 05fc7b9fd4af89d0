#pragma once

#include <map>
#include <set>

#include "../partition/manual_host.h"
#include "base/epoch_clock.h"
#include "format/decoder.h"
#include "kafka/coordinator/coordinator.h"
#include "kafka/coordinator/state.h"

namespace vrlog::kafka {

// Delivers requests to real, unreplicated state machines, which it creates on first use.
class LocalRouter : public vsr::RequestRouter {
 public:
  struct Submission {
    GroupId group;
    vsr::Request request;
    vsr::ReplyCallback on_reply;
  };

  explicit LocalRouter(io::EventLoop& loop) : loop_(loop) { tick_replicas(); }

  void submit_request(GroupId group, vsr::Request request, vsr::ReplyCallback on_reply) override {
    Submission submission{group, std::move(request), std::move(on_reply)};
    submission_times.push_back(loop_.get_monotonic_time());
    if (held_groups.contains(group)) return held_requests.push_back(std::move(submission));
    submission.on_reply = observe_reply(group, std::move(submission.on_reply));
    loop_.defer_task([this, submission = std::move(submission)]() mutable {
      Replica& replica = get_replica(submission.group);
      replica.machine->handle_request(std::move(submission.request),
                                      std::move(submission.on_reply));
      replica.machine->flush_requests();
      replica.commit_proposals();
    });
  }

  void release_requests() {
    held_groups.clear();
    for (Submission& held : std::exchange(held_requests, {})) {
      submit_request(held.group, std::move(held.request), std::move(held.on_reply));
    }
  }

  void fail_requests(vsr::Outcome outcome) {
    held_groups.clear();
    for (Submission& held : std::exchange(held_requests, {})) held.on_reply({.outcome = outcome});
  }

  // Replaces the coordinator with one that has only its snapshot.
  void fail_over_coordinator() {
    Replica& replica = get_replica({kConsumerGroupTopic, 0});
    replica.machine->stop_leading();
    const Buffer snapshot = replica.machine->save_snapshot(format_version);
    replica.machine = make_coordinator(replica);
    CHECK(replica.machine->load_snapshot(snapshot, format_version));
    ++replica.host.leader_epoch;
    replica.start_view();
  }

  // As the confirmation of a loss does. The next failover starts that view.
  void skip_coordinator_views() { get_replica({kConsumerGroupTopic, 0}).view += kLostEpochMargin; }

  void start_leader_epoch(GroupId group, LeaderEpoch epoch) {
    Replica& replica = get_replica(group);
    while (replica.machine->find_client_epoch() < epoch) {
      replica.machine->stop_leading();
      replica.start_view();
    }
  }

  void set_coordinator_format(FormatVersion version) {
    Replica& replica = get_replica({kConsumerGroupTopic, 0});
    replica.host.propose_format(version);
    replica.commit_proposals();
  }

  // Replaces the stored record of transactional_id, and fails over.
  void change_transaction(const std::string& transactional_id, auto change) {
    change_transactions([&](TransactionSnapshot& snapshot) {
      change(snapshot.records.at(transactional_id).value);
    });
  }

  void change_transactions(auto change) {
    Replica& replica = get_replica({kConsumerGroupTopic, 0});
    auto snapshot = format::decode_value<CoordinatorSnapshot>(
        replica.machine->save_snapshot(format_version), format_version);
    change(snapshot.value().transactions);
    CHECK(replica.machine->load_snapshot(format::encode_value(*snapshot, format_version),
                                         format_version));
    fail_over_coordinator();
  }

  partition::ManualHost& get_host(GroupId group) { return get_replica(group).host; }
  vsr::StateMachine& get_machine(GroupId group) { return *get_replica(group).machine; }

  // That of the groups that start from now on.
  FormatVersion format_version = format::kFormat1;
  std::size_t max_coordinator_size = kMaxCoordinatorSize;
  std::set<TopicId> deleted_topics;
  // Deleted, but not purged.
  std::set<TopicId> restorable_topics;
  std::set<GroupId> sealed_groups;
  std::set<GroupId> held_groups;
  std::vector<Submission> held_requests;
  std::map<GroupId, Duration> reply_delays;
  std::vector<MonotonicTime> submission_times;
  // The bytes of records in all replies.
  std::size_t read_size = 0;
  std::size_t max_reply_body_size = 0;

 private:
  struct Replica {
    partition::ManualHost host;
    std::unique_ptr<vsr::StateMachine> machine;
    format::Entry head;
    std::uint32_t view = 0;

    void commit_proposals() {
      for (; !host.proposals.empty(); host.proposals.pop_front()) {
        head = make_next_entry(head, host.proposals.front());
        head.prepared_in.view = View{view};
        CHECK(machine->apply_entry(head));
        host.proposals.front().on_outcome(vsr::Outcome::kCompleted);
      }
    }

    void start_view() {
      ++view;
      host.proposals.push_back({.kind = format::EntryKind::kViewStart,
                                .on_outcome = [this](vsr::Outcome) { machine->start_leading(); }});
      commit_proposals();
    }
  };

  vsr::ReplyCallback observe_reply(GroupId group, vsr::ReplyCallback on_reply) {
    return [this, group, on_reply = std::move(on_reply)](vsr::Reply reply) mutable {
      read_size += reply.data.size();
      max_reply_body_size = std::max(max_reply_body_size, reply.body.size());
      if (!reply_delays.contains(group)) return on_reply(std::move(reply));
      reply_timers_.push_back(loop_.create_timer(
          [on_reply = std::move(on_reply), reply]() mutable { on_reply(std::move(reply)); }));
      reply_timers_.back()->start_timer(reply_delays.at(group));
    };
  }

  std::unique_ptr<vsr::StateMachine> make_coordinator(Replica& replica) {
    return create_coordinator(
        loop_, replica.host, *this,
        [this](TopicId topic) {
          if (restorable_topics.contains(topic)) return TopicStatus::kDeleted;
          return deleted_topics.contains(topic) ? TopicStatus::kRemoved : TopicStatus::kLive;
        },
        [this](GroupId group) { return sealed_groups.contains(group); }, max_coordinator_size);
  }

  Replica& get_replica(GroupId group) {
    Replica& replica = replicas_[group];
    if (replica.machine) return replica;
    const std::string directory = fmt::format("/{}", group);
    CHECK(loop_.get_disk().create_directory(directory));
    replica.machine =
        group.topic == kConsumerGroupTopic
            ? make_coordinator(replica)
            : partition::create_partition(group, directory, replica.host, cache_, loop_);
    if (format_version != format::kFormat1) replica.host.propose_format(format_version);
    replica.start_view();
    return replica;
  }

  void tick_replicas() {
    for (auto& [group, replica] : replicas_) {
      replica.machine->handle_tick();
      replica.commit_proposals();
    }
    timer_->start_timer(100ms);
  }

  io::EventLoop& loop_;
  storage::SegmentCache cache_{loop_, {}};
  std::map<GroupId, Replica> replicas_;
  std::vector<std::unique_ptr<io::Timer>> reply_timers_;
  std::unique_ptr<io::Timer> timer_ = loop_.create_timer([this] { tick_replicas(); });
};

}  // namespace vrlog::kafka
