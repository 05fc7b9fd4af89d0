#include "kafka/coordinator/coordinator.h"

#include <absl/strings/ascii.h>

#include <list>
#include <ranges>
#include <set>

#include "base/log.h"
#include "base/probe.h"
#include "format/features.h"
#include "io/running_clock.h"
#include "kafka/coordinator/offset_deletion.h"
#include "kafka/coordinator/query_fence.h"
#include "kafka/transaction/offset_participant.h"
#include "kafka/transaction/transaction_coordinator.h"
#include "vsr/protocol_entry.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// Longer than the default retention of records.
constexpr std::uint32_t kOffsetRetentionHours = 35 * 24;
constexpr std::size_t kMaxGroupCount = 20'000;
// The transactional IDs and the pending offsets may each take this share of the maximum size.
constexpr std::size_t kTransactionSizeDivisor = 4;
// These bound the work of a tick. The remaining groups wait for the next one.
constexpr std::size_t kMaxVisitedGroupCount = 64;
constexpr std::size_t kMaxTimeoutCheckCount = 512;
constexpr std::size_t kMaxTimeoutChangeCount = 64;

// Takes at most one lookup for each element of offsets.
OffsetMap select_offsets(const OffsetMap& offsets, const std::set<std::uint32_t>& indexes) {
  if (indexes.empty()) return offsets;
  OffsetMap selected;
  for (auto next = offsets.begin(); next != offsets.end();) {
    const auto [topic, partition] = next->first;
    const auto index = indexes.lower_bound(partition);
    if (index == indexes.end()) {
      next = offsets.upper_bound({topic, UINT32_MAX});
    } else if (*index == partition) {
      selected.insert(selected.end(), *next++);
    } else {
      next = offsets.lower_bound({topic, *index});
    }
  }
  return selected;
}

// Requests change the primary's ConsumerGroup objects at once, and their responses wait until the
// resulting changes are applied. Reads are answered from the applied state at that same point.
class Coordinator final : public vsr::StateMachine {
 public:
  Coordinator(const io::Clock& clock, vsr::StateMachineHost& host, vsr::RequestRouter& router,
              Function<TopicStatus(TopicId)> get_topic_status,
              Function<bool(GroupId)> is_partition_sealed, std::size_t max_size)
      : clock_(clock, 1s),
        host_(host),
        get_topic_status_(std::move(get_topic_status)),
        is_partition_sealed_(std::move(is_partition_sealed)),
        max_size_(max_size),
        fence_(clock, host, state_, groups_),
        transactions_({clock_, host, router, get_topic_status_, is_partition_sealed_,
                       state_.get_transactions(), changes_, replies_,
                       max_size / kTransactionSizeDivisor}),
        offset_participant_(host, state_, changes_, replies_, max_size / kTransactionSizeDivisor) {}

  Result<> apply_entry(const format::Entry& entry) override {
    if (has_feature(entry.version, Feature::kMemberSyncState) &&
        !has_feature(vsr::get_next_format_version(entry), Feature::kMemberSyncState))
      state_.clear_pending_syncs();
    if (entry.version >= partition::kTransactionVersion &&
        vsr::get_next_format_version(entry) < partition::kTransactionVersion)
      state_.clear_transactions();
    state_.record_view(entry);
    if (entry.kind != format::EntryKind::kCommand) return {};
    // Records keep slices of their input, and entry.body may be part of a much larger allocation.
    CoordinatorCommand command =
        TRY(format::decode_value<CoordinatorCommand>(Buffer::copy_from(entry.body), entry.version));
    for (CoordinatorChange& change : command) {
      std::visit([this](auto& value) { state_.apply_change(std::move(value)); }, change);
    }
    return {};
  }

  Buffer save_snapshot(FormatVersion version) const override {
    return state_.encode_snapshot(version, {});
  }

  std::shared_ptr<const vsr::FrozenState> freeze_state() override { return state_.freeze_state(); }

  std::size_t estimate_snapshot_size(FormatVersion /*version*/) const override {
    return state_.get_content_size() + state_.get_transactions().get_size();
  }

  std::optional<Checksum> find_incremental_digest(FormatVersion /*version*/) const override {
    return state_.get_checksum();
  }

  Result<> load_snapshot(const Buffer& snapshot, FormatVersion version) override {
    return make_load_job({snapshot}, version)().map([](Task adopt) { adopt(); });
  }

  LoadJob make_load_job(const std::vector<Buffer>& chain, FormatVersion version) override {
    return [this, chain, version]() -> Result<Task> {
      CoordinatorState state = TRY(CoordinatorState::decode_snapshots(chain, version));
      return Task([this, state = std::move(state)]() mutable { state_ = std::move(state); });
    };
  }

  std::string find_revert_blocker(FormatVersion version) const override {
    const bool is_idle = transactions_.is_idle() && offset_participant_.is_idle();
    if (version >= partition::kTransactionVersion || is_idle) return {};
    return "an open transaction; stop the transactional producers";
  }

  void start_leading() override {
    transactions_.start_leading();
    fence_.start_leading();
    hour_end_time_ = clock_.get_monotonic_time() + 1h;
    next_activation_id_.emplace();
    activate_groups();
  }

  void stop_leading() override {
    transactions_.stop_leading();
    offset_participant_.stop_leading();
    changes_.clear();
    touched_groups_.clear();
    for (const std::string& group_id : std::exchange(groups_with_requesters_, {}))
      groups_.at(group_id).release_requesters();
    auto unused = std::pair(std::exchange(groups_, {}), std::exchange(checks_, {}));
    host_.release_in_background(std::make_shared<decltype(unused)>(std::move(unused)));
    take_replies()(vsr::Outcome::kNotExecuted);
  }

  void handle_request(vsr::Request request, vsr::ReplyCallback on_reply) override {
    Requester requester{std::move(on_reply), request.version};
    auto decoded =
        format::decode_value<CoordinatorRequest>(Buffer::copy_from(request.body), request.version);
    // An empty body decodes as no response, so the sender reports an error.
    if (!decoded) return requester.on_reply({});
    requester.token = decoded->token;
    std::visit(
        [&]<typename Query>(Query& query) {
          if constexpr (!format::type_exists_in<Query>(partition::kTransactionVersion - 1)) {
            if (host_.get_format_version() < partition::kTransactionVersion)
              return requester.send_response(refuse_below_format(query));
          }
          if (!would_undo_change(query, requester.token.latest_version)) {
            return handle_query(query, requester);
          }
          hit_probe<"kafka.outdated_fencing_token">();
          typename Query::Response response;
          response.error = kOutdatedToken;
          requester.send_response(response);
        },
        decoded->query);
  }

  void flush_requests() override {
    for (const std::string& group_id : std::exchange(touched_groups_, {})) {
      record_group_change(group_id, groups_.at(group_id));
    }
    propose_changes();
  }

  void handle_tick() override {
    const bool is_empty =
        groups_.empty() && state_.get_group_count() == 0 && state_.get_transactions().is_empty();
    if (is_empty || !host_.can_propose()) return;
    transactions_.handle_tick();
    const MonotonicTime now = clock_.get_monotonic_time();
    activate_groups();
    for (std::size_t count = 0; count < kMaxTimeoutCheckCount; ++count) {
      if (checks_.empty() || checks_.begin()->first > now) break;
      if (changes_.size() >= kMaxTimeoutChangeCount) break;
      check_group(checks_.extract(checks_.begin()).value().second, now);
    }
    if (now >= hour_end_time_) {
      hour_end_time_ = now + 1h;
      record_elapsed_hour();
    }
    delete_expired_offsets();
    flush_requests();
  }

 private:
  template <typename Query>
  static typename Query::Response refuse_below_format(const Query& query) {
    typename Query::Response response;
    response.error = kCoordinatorLoadInProgress;
    // A group of an older format has no transaction to end.
    if constexpr (std::same_as<Query, UpdateQuery>) {
      if (!query.position.is_open) response.error = kNoError;
    }
    return response;
  }

  template <typename Query>
  bool would_undo_change(const Query& query, CoordinatorVersion known_version) const {
    if constexpr (std::same_as<Query, CommitQuery>) {
      if (offset_participant_.has_later_offset(query, known_version)) return true;
    }
    return fence_.would_undo_change(query, known_version);
  }

  // A change has at most two parts of this size, so it fits in an entry.
  std::size_t get_max_part_size() const { return host_.get_max_command_size() / 3; }

  ActiveGroup& get_group(const std::string& group_id) {
    touched_groups_.insert(group_id);
    if (const auto active = groups_.find(group_id); active != groups_.end()) return active->second;
    const GroupContent* stored = state_.find_group(group_id);
    GroupRecord record = stored == nullptr ? GroupRecord{} : stored->record;
    ActiveGroup& group =
        groups_.try_emplace(group_id, std::move(record), get_max_part_size(), clock_, replies_)
            .first->second;
    schedule_check(group_id, clock_.get_monotonic_time());
    return group;
  }

  // For the requests that can wait in the group, or bring its next deadline forward.
  ActiveGroup& get_changing_group(const std::string& group_id) {
    ActiveGroup& group = get_group(group_id);
    groups_with_requesters_.insert(group_id);
    schedule_check(group_id, std::min(group.check_time, clock_.get_monotonic_time()));
    return group;
  }

  // Starts the session timeouts of groups whose members may never send a request to this primary.
  void activate_groups() {
    if (!next_activation_id_) return;
    next_activation_id_ =
        state_.visit_groups(*next_activation_id_, kMaxVisitedGroupCount,
                            [this](const std::string& group_id, const GroupContent& group) {
                              if (!group.record.members.empty()) get_group(group_id);
                            });
  }

  void record_elapsed_hour() {
    deleted_topics_ = state_.list_topics();
    std::erase_if(deleted_topics_, [this](TopicId topic) {
      return get_topic_status_(topic) != TopicStatus::kRemoved;
    });
    HourElapsed change{kOffsetRetentionHours};
    if (host_.get_format_version() < OffsetsDeleted::kFirstVersion) {
      change.deleted_topics = std::exchange(deleted_topics_, {});
    }
    next_cleanup_id_.emplace();
    changes_.emplace_back(std::move(change));
  }

  void delete_expired_offsets() {
    if (!next_cleanup_id_) return;
    next_cleanup_id_ = state_.visit_groups(
        *next_cleanup_id_, kMaxVisitedGroupCount,
        [this](const std::string& group_id, const GroupContent& group) {
          if (is_expired_copy(group_id)) changes_.emplace_back(GroupDeleted{group_id});
          OffsetsDeleted change{group_id, find_committed_topics(group, deleted_topics_)};
          if (!change.topics.empty()) changes_.emplace_back(std::move(change));
        });
  }

  // An unapplied change of the original may be a deletion, which renews the copy.
  bool is_expired_copy(const std::string& group_id) const {
    return is_deleted_copy(group_id) && state_.get_idle_hours(group_id) > kDeletedCopyHours &&
           !has_unapplied_change(group_id.substr(kDeletedCopyPrefix.size()));
  }

  bool has_unapplied_change(const std::string& group_id) const {
    const auto group = groups_.find(group_id);
    return group != groups_.end() && group->second.last_proposal > *finished_proposal_count_;
  }

  void schedule_check(const std::string& group_id, MonotonicTime time) {
    checks_.erase({std::exchange(groups_.at(group_id).check_time, time), group_id});
    checks_.emplace(time, group_id);
  }

  void check_group(const std::string& group_id, MonotonicTime now) {
    ActiveGroup& group = groups_.at(group_id);
    group.check_timeouts();
    record_group_change(group_id, group);
    touched_groups_.erase(group_id);
    if (!group.has_requesters()) groups_with_requesters_.erase(group_id);
    if (!group.is_idle()) {
      schedule_check(group_id, std::max(group.get_next_deadline(), now + 1ns));
    } else if (has_unapplied_change(group_id)) {
      schedule_check(group_id, now + 1ns);
    } else {
      groups_.erase(group_id);
    }
  }

  KafkaError check_creation(const std::string& group_id) const {
    if (state_.find_group(group_id) != nullptr) return kNoError;
    if (host_.is_disk_full()) return kCoordinatorNotAvailable;
    const auto& committing_ids = state_.get_transactions().get_committing_ids();
    std::size_t group_count = state_.get_group_count() - state_.get_deleted_copy_count();
    if (group_count + committing_ids.size() < kMaxGroupCount || committing_ids.contains(group_id))
      return kNoError;
    // The commit of a transaction cannot be refused, so the groups that it would create count too.
    for (auto next = committing_ids.begin();
         next != committing_ids.end() && group_count < kMaxGroupCount; ++next)
      group_count += state_.find_group(next->first) == nullptr;
    return group_count < kMaxGroupCount ? kNoError : kPolicyViolation;
  }

  // Pending offsets count, because their transactions can still store them.
  bool exceeds_max_size(const OffsetsCommitted& commit) const {
    const std::size_t pending_size = state_.get_transactions().get_offset_producers().get_size();
    return state_.get_content_size() + pending_size >= max_size_ && state_.adds_content(commit);
  }

  void handle_query(const JoinQuery& query, Requester& requester) {
    KafkaError error = check_creation(query.group_id);
    if (state_.get_content_size() >= max_size_ && state_.find_group(query.group_id) == nullptr) {
      error = kPolicyViolation;
    }
    // The groups that exist can replace their members, within a further allowance.
    if (state_.get_content_size() >= 2 * max_size_) error = kPolicyViolation;
    if (error != kNoError)
      return replies_.add_response(requester, JoinGroupResponse{.error = error});
    ConsumerGroup& group = get_changing_group(query.group_id);
    group.join_member(query, std::move(requester));
    group.set_join_version(query.new_member_id, fence_.assign_version());
  }

  void handle_query(const SyncGroupRequest& request, Requester& requester) {
    ConsumerGroup& group = get_changing_group(request.group_id);
    const bool was_pending = group.is_sync_pending(request.member_id);
    group.sync_member(request, std::move(requester));
    if (was_pending && !group.is_sync_pending(request.member_id))
      changes_.emplace_back(MemberSynced{request.group_id, request.member_id});
  }

  void handle_query(const HeartbeatRequest& request, Requester& requester) {
    const HeartbeatResponse response{.error =
                                         get_group(request.group_id).record_heartbeat(request)};
    // Success promises nothing, but an error from a deposed primary would cause a rebalance.
    response.error == kNoError ? requester.send_response(response)
                               : replies_.add_response(requester, response);
  }

  void handle_query(const LeaveGroupRequest& request, Requester& requester) {
    ConsumerGroup& group = get_changing_group(request.group_id);
    LeaveGroupResponse response;
    if (request.members.empty()) response.error = group.remove_leaving_member({request.member_id});
    for (const LeavingMember& member : request.members) {
      response.members.push_back(
          {member.member_id, member.instance_id, group.remove_leaving_member(member)});
    }
    replies_.add_response(requester, std::move(response));
  }

  void handle_query(const VersionQuery& /*query*/, Requester& requester) {
    requester.send_response(VersionResponse{.version = fence_.assign_version()});
  }

  KafkaError admit_commit(const CommitQuery& query, FormatVersion version) {
    if (format::get_encoded_size(query, version) > get_max_part_size()) {
      return kInvalidCommitOffsetSize;
    }
    if (exceeds_max_size(query)) return kPolicyViolation;
    if (query.generation >= 0 && state_.find_group(query.group_id) == nullptr)
      return kIllegalGeneration;
    KafkaError error = check_creation(query.group_id);
    if (error == kNoError) error = get_group(query.group_id).admit_commit(query);
    if (error != kNoError) return error;
    if (fence_.is_superseded(query)) return kSupersededConnection;
    return list_deleted_topics(query.offsets).empty() ? kNoError : kDeletedTopicId;
  }

  std::vector<TopicId> list_deleted_topics(const OffsetMap& offsets) {
    std::vector<TopicId> topics;
    for (auto next = offsets.begin(); next != offsets.end();
         next = offsets.upper_bound({next->first.topic, UINT32_MAX})) {
      if (get_topic_status_(next->first.topic) != TopicStatus::kLive)
        topics.push_back(next->first.topic);
    }
    return topics;
  }

  // arrival is the origin that query had on the network.
  bool has_unproven_order(const CommitQuery& query, const CommitOrigin& arrival) const {
    if (arrival.connection_version == CoordinatorVersion{}) return false;
    if (arrival.version >= arrival.connection_version)
      return fence_.has_concurrent_commit(query, arrival.version);
    // The node has computed the version from the age of the connection. That is trusted only for a
    // member that continues forward.
    if (!fence_.has_concurrent_commit(query, {})) return false;
    if (arrival.version < fence_.get_start_version() ||
        fence_.has_concurrent_commit(query, arrival.version))
      return true;
    OffsetMap latest = find_latest_offsets(query.group_id).value_or(OffsetMap{});
    return std::ranges::any_of(query.offsets, [&](const auto& entry) {
      return entry.second.offset < latest[entry.first].offset;
    });
  }

  void handle_query(CommitQuery& query, Requester& requester) {
    const CommitOrigin arrival = query.origin;
    query.origin = {fence_.assign_version(), requester.token.connection_version};
    if (!query.member_id.empty()) {
      query.origin.member_checksum =
          compute_checksum(to_bytes(query.member_id), Checksum(query.generation));
    }
    KafkaError error = admit_commit(query, requester.version);
    if (error == kNoError && has_unproven_order(query, arrival)) error = kUnprovenOrder;
    replies_.add_response(requester, VersionResponse{error, query.origin.version});
    if (error != kNoError || query.offsets.empty()) return;
    record_proposed_offsets(query.group_id, query.offsets, query.origin, /*is_deletion=*/false);
    changes_.emplace_back(OffsetsCommitted{query.group_id, std::move(query.offsets), query.origin});
  }

  template <typename Query>
    requires requires(TransactionCoordinator& target, Query& query, Requester& requester) {
      target.handle_query(query, requester);
    }
  void handle_query(Query& query, Requester& requester) {
    transactions_.handle_query(query, requester);
  }

  void handle_query(TransactionalCommitQuery& query, Requester& requester) {
    CommitQuery& commit = query.commit;
    commit.origin = {fence_.assign_version()};
    TransactionResponse response = offset_participant_.admit_commit(query, get_max_part_size());
    if (response.error == kNoError) response.error = admit_transactional_commit(commit);
    replies_.add_response(requester, response);
    if (response.error == kNoError) offset_participant_.store_commit(query);
  }

  KafkaError admit_transactional_commit(const CommitQuery& query) {
    if (exceeds_max_size(query)) return kPolicyViolation;
    if (!list_deleted_topics(query.offsets).empty()) return kDeletedTopicId;
    if (state_.find_group(query.group_id) == nullptr)
      return query.generation < 0 ? check_creation(query.group_id) : kIllegalGeneration;
    if (query.generation < 0 && query.member_id.empty() && !query.instance_id) return kNoError;
    const KafkaError error = get_group(query.group_id).admit_commit(query);
    // As in Kafka, a rebalance refuses nothing. The new owners wait for the transaction's end.
    return error == kRebalanceInProgress ? kNoError : error;
  }

  void handle_query(const UpdateQuery& query, Requester& requester) {
    const auto publish_commit = [this](OffsetsCommitted commit) {
      absl::erase_if(commit.offsets, [&](const auto& entry) {
        return fence_.has_later_change(commit.group_id, entry.first, commit.origin.version);
      });
      if (commit.offsets.empty()) return;
      // The update is its sender's first query. This version fences the requests that were
      // abandoned before it, while origin.version still orders the offsets of transactions.
      commit.origin.connection_version = fence_.assign_version();
      get_group(commit.group_id);
      record_proposed_offsets(commit.group_id, commit.offsets, commit.origin,
                              /*is_deletion=*/false);
      changes_.emplace_back(std::move(commit));
    };
    replies_.add_response(
        requester, TransactionResponse{offset_participant_.execute_update(query, publish_commit)});
  }

  void record_proposed_offsets(const std::string& group_id, const OffsetMap& offsets,
                               CommitOrigin origin, bool is_deletion) {
    ActiveGroup& group = groups_.at(group_id);
    if (!has_unapplied_change(group_id)) group.proposed_offsets.clear();
    for (const auto& [partition, offset] : offsets) {
      group.origins[partition] = origin;
      group.proposed_offsets[partition] = is_deletion ? std::nullopt : std::optional(offset);
    }
    group.last_proposal = proposal_count_ + 1;
  }

  // Returns the offsets that the next change will be applied to, or nothing for an unknown group.
  std::optional<OffsetMap> find_latest_offsets(const std::string& group_id) const {
    const GroupContent* stored = state_.find_group(group_id);
    std::optional offsets = stored != nullptr ? std::optional(stored->offsets) : std::nullopt;
    if (!has_unapplied_change(group_id)) return offsets;
    if (!offsets) offsets.emplace();
    for (const auto& [partition, offset] : groups_.at(group_id).proposed_offsets) {
      if (offset) {
        (*offsets)[partition] = *offset;
      } else {
        offsets->erase(partition);
      }
    }
    return offsets;
  }

  void handle_query(OffsetsQuery& query, Requester& requester) {
    const bool knows_transactions = requester.version >= partition::kTransactionVersion;
    replies_.add_read(std::move(requester), [this, query = std::move(query), knows_transactions] {
      OffsetsResponse response{.unstable_partitions =
                                   offset_participant_.list_unstable_partitions(query.group_id)};
      if (!knows_transactions && !response.unstable_partitions.empty())
        return OffsetsResponse{.error = kCoordinatorLoadInProgress};
      const GroupContent* group = state_.find_group(resolve_copy_id(state_, query.group_id));
      if (group == nullptr) return response;
      response.offsets = select_offsets(group->offsets, query.partition_indexes);
      for (const TopicId topic : list_deleted_topics(group->offsets))
        response.offsets.try_emplace(make_deletion_marker(topic));
      return response;
    });
  }

  void handle_query(const DescribeQuery& query, Requester& requester) {
    // The members that join during a rebalance are otherwise recorded only at its end.
    const GroupContent* stored = state_.find_group(query.group_id);
    if (const auto active = groups_.find(query.group_id);
        active != groups_.end() && stored != nullptr &&
        active->second.get_record().members.size() > stored->record.members.size())
      get_group(query.group_id).mark_changed();
    replies_.add_read(std::move(requester),
                      [this, query] { return state_.describe_group(query.group_id); });
  }

  void handle_query(const DeleteQuery& query, Requester& requester) {
    DeletedGroup response;
    ActiveGroup& group = get_group(query.group_id);
    // A session may have expired since the last tick.
    group.check_timeouts();
    const std::optional<OffsetMap> offsets = find_latest_offsets(query.group_id);
    if (!group.get_record().members.empty() ||
        !offset_participant_.list_pending_partitions(query.group_id, fence_).empty()) {
      response.error = kNonEmptyGroup;
    } else if (!offsets) {
      response.error = kGroupIdNotFound;
    } else {
      // An unrecorded change must not recreate the group after its deletion.
      record_group_change(query.group_id, group);
      prepare_deletion(query.group_id, *offsets);
      offset_participant_.discard_offsets(query.group_id, nullptr);
      changes_.emplace_back(GroupDeleted{query.group_id});
    }
    replies_.add_response(requester, response);
  }

  void handle_query(const DeleteOffsetsQuery& query, Requester& requester) {
    for (const auto& [name, partitions] : query.partitions) {
      if (!partitions.empty() && get_topic_status_(partitions.front().topic) != TopicStatus::kLive)
        return replies_.add_response(requester, DeleteOffsetsResponse{.error = kDeletedTopicId});
    }
    OffsetDeletion deletion = plan_offset_deletion(
        query, get_group(query.group_id).get_record(), find_latest_offsets(query.group_id),
        offset_participant_.list_pending_partitions(query.group_id, fence_));
    if (!deletion.offsets.empty()) {
      offset_participant_.discard_offsets(query.group_id, &deletion.offsets);
      for (const OffsetMap& part : prepare_deletion(query.group_id, deletion.offsets)) {
        const auto partitions = std::views::keys(part);
        changes_.emplace_back(
            OffsetsDeleted{query.group_id, {}, {partitions.begin(), partitions.end()}});
      }
    }
    replies_.add_read(std::move(requester), [this, response = std::move(deletion.response)] {
      const bool is_reverted = host_.get_format_version() < OffsetsDeleted::kFirstVersion;
      return is_reverted ? DeleteOffsetsResponse{.error = kUnsupportedVersion} : response;
    });
  }

  // Fences earlier commits of offsets, and copies them unless the state is nearly full. Returns
  // them in parts that fit in a change.
  std::vector<OffsetMap> prepare_deletion(const std::string& group_id, const OffsetMap& offsets) {
    log_deleted_offsets(group_id, offsets);
    const CoordinatorVersion version = fence_.record_deletion();
    record_proposed_offsets(group_id, offsets, {version}, /*is_deletion=*/true);
    if (!offsets.empty() && state_.get_content_size() < max_size_ / 2 &&
        state_.get_deleted_copy_count() < kMaxGroupCount) {
      const std::string copy_id = make_deleted_copy_id(group_id);
      const OffsetMap copy = find_latest_offsets(copy_id).value_or(OffsetMap{});
      if (would_replace_offset(copy, offsets))
        store_copy(make_archived_copy_id(group_id, version), copy);
      store_copy(copy_id, offsets);
    }
    return split_offsets(offsets, get_max_part_size());
  }

  void store_copy(const std::string& copy_id, const OffsetMap& offsets) {
    get_group(copy_id);
    record_proposed_offsets(copy_id, offsets, {}, /*is_deletion=*/false);
    for (OffsetMap& part : split_offsets(offsets, get_max_part_size()))
      changes_.emplace_back(OffsetsCommitted{copy_id, std::move(part)});
  }

  void handle_query(const ListGroupsRequest& request, Requester& requester) {
    std::set<std::string> states;
    for (const std::string& state : request.states) {
      states.insert(absl::AsciiStrToLower(absl::StripAsciiWhitespace(state)));
    }
    replies_.add_read(std::move(requester), [this, states] {
      ListGroupsResponse response{.groups = state_.list_groups()};
      std::erase_if(response.groups, [&](const ListedGroup& group) {
        return !states.empty() && !states.contains(absl::AsciiStrToLower(group.state));
      });
      return response;
    });
  }

  void record_group_change(const std::string& group_id, ActiveGroup& group) {
    if (!group.take_change()) return;
    const GroupRecord& record = group.get_record();
    log_info("event=consumer_group_changed group_id={:?} phase={} generation={} member_count={}",
             group_id, get_phase_name(record.phase), record.generation, record.members.size());
    GroupChanged change{group_id, record};
    // The host's limit can decrease. The members then have to rejoin after the next failover.
    if (format::get_encoded_size(change, host_.get_format_version()) >
        get_max_part_size() * 5 / 2) {
      change.record = {.generation = record.generation};
    }
    changes_.emplace_back(std::move(change));
    group.last_proposal = proposal_count_ + 1;
  }

  // Removes and encodes the first changes, as many as fit in an entry.
  Buffer take_command() {
    const FormatVersion version = host_.get_format_version();
    CoordinatorCommand command;
    for (std::size_t size = 0; !changes_.empty(); changes_.pop_front()) {
      // A revert has intervened. The requester gets an error, or HourElapsed does the deletion.
      if (version < OffsetsDeleted::kFirstVersion &&
          std::holds_alternative<OffsetsDeleted>(changes_.front()))
        continue;
      if (!has_feature(version, Feature::kMemberSyncState)) {
        if (std::holds_alternative<MemberSynced>(changes_.front())) continue;
        if (auto* change = std::get_if<GroupChanged>(&changes_.front()))
          change->record.clear_pending_syncs();
      }
      size += format::get_encoded_size(changes_.front(), version);
      if (!command.empty() && size > get_max_part_size()) break;
      command.push_back(std::move(changes_.front()));
    }
    return format::encode_value(command, version);
  }

  // Proposes the changes, and sends the queued replies once the last of them is applied. If the
  // host takes only some, the next flush or tick continues.
  void propose_changes() {
    while (!changes_.empty()) {
      if (is_partly_proposed_ && !host_.can_propose()) return;
      Buffer command = take_command();
      if (changes_.empty()) return host_.propose_command(std::move(command), 0, take_replies());
      is_partly_proposed_ = true;
      host_.propose_command(std::move(command), 0, [](vsr::Outcome) {});
    }
    if (!replies_.is_empty()) host_.confirm_leadership(take_replies());
  }

  vsr::ProposalCallback take_replies() {
    return [finished_count = finished_proposal_count_, number = ++proposal_count_,
            replies = std::exchange(replies_, {}),
            is_split = std::exchange(is_partly_proposed_, false)](vsr::Outcome outcome) mutable {
      *finished_count = number;
      // A request's own change may be in an earlier entry than the one that was dropped.
      if (is_split && outcome == vsr::Outcome::kNotExecuted) outcome = vsr::Outcome::kUnknown;
      replies.send_replies(outcome);
    };
  }

  // A jump of the clock or a pause of the process expires no offsets and no members.
  io::RunningClock clock_;
  vsr::StateMachineHost& host_;
  Function<TopicStatus(TopicId)> get_topic_status_;
  Function<bool(GroupId)> is_partition_sealed_;
  const std::size_t max_size_;
  CoordinatorState state_;

  // The remaining members are used only while leading.
  ReplyQueue replies_;
  std::map<std::string, ActiveGroup> groups_;
  // Each of groups_ by its check_time.
  std::set<std::pair<MonotonicTime, std::string>> checks_;
  // Includes each of groups_ in which a request waits.
  std::set<std::string> groups_with_requesters_;
  // The groups with members and a lower ID are in groups_. Absent once all are.
  std::optional<std::string> next_activation_id_;
  // The groups with a lower ID have no offsets of deleted_topics_ left. Absent once none has.
  std::optional<std::string> next_cleanup_id_;
  std::vector<TopicId> deleted_topics_;
  // The groups that requests have used since the last flush.
  std::set<std::string> touched_groups_;
  std::list<CoordinatorChange> changes_;
  // Some of the changes that replies_ waits for are proposed, and others are in changes_.
  bool is_partly_proposed_ = false;
  std::uint64_t proposal_count_ = 0;
  // Shared, because proposal callbacks can outlive this object.
  std::shared_ptr<std::uint64_t> finished_proposal_count_ = std::make_shared<std::uint64_t>();
  MonotonicTime hour_end_time_;
  QueryFence fence_;
  TransactionCoordinator transactions_;
  OffsetParticipant offset_participant_;
};

}  // namespace

std::unique_ptr<vsr::StateMachine> create_coordinator(
    const io::Clock& clock, vsr::StateMachineHost& host, vsr::RequestRouter& router,
    Function<TopicStatus(TopicId)> get_topic_status, Function<bool(GroupId)> is_partition_sealed,
    std::size_t max_size) {
  return std::make_unique<Coordinator>(clock, host, router, std::move(get_topic_status),
                                       std::move(is_partition_sealed), max_size);
}

}  // namespace vrlog::kafka
