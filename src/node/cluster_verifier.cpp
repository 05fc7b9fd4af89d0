#include "node/cluster_verifier.h"

#include <nlohmann/json.hpp>

#include "base/completion.h"
#include "format/failure_codes.h"
#include "replica/history/history_verifier.h"

namespace vrlog::node {
namespace {

constexpr std::size_t kConcurrentGroupCount = 32;
constexpr std::uint32_t kMaxListedGroupCount = 1000;
constexpr std::uint64_t kMaxBytesPerCall = 16 << 20;
// How long a member may be unreachable, behind or under repair before that counts as a difference.
constexpr Duration kRetryTimeout = 10s;
constexpr Duration kRetryDelay = 50ms;

// Until then, a deleted topic can be restored.
bool is_purged(const control::ClusterMetadata& metadata, GroupId group) {
  const auto& deletion = metadata.find_topic(group.topic)->config.deletion;
  return deletion && deletion->is_purged();
}

}  // namespace

struct ClusterVerifier::Run {
  std::vector<GroupId> groups;
  std::size_t next_index = 0;
  std::uint64_t replica_count = 0;
  std::int64_t record_count = 0;
  nlohmann::json differences = nlohmann::json::array();
  nlohmann::json unhealthy_groups;

  void add_remaining_forks() {
    for (const nlohmann::json& group : unhealthy_groups) {
      const auto is_same_group = [&](const nlohmann::json& other) {
        return other.at("topic") == group.at("topic") &&
               other.at("partition") == group.at("partition");
      };
      const std::string reason = group.value("reason", "");
      if (!group.value("has_forked_replica", format::is_legacy_fork_reason(reason)) ||
          std::any_of(differences.begin(), differences.end(), is_same_group)) {
        continue;
      }
      differences.push_back(
          {{"topic", group.at("topic")}, {"partition", group.at("partition")}, {"reason", reason}});
    }
  }
};

// Compares the members of one group up to the highest end offset that any of them had at the start.
class ClusterVerifier::GroupComparison {
 public:
  GroupComparison(ClusterVerifier& verifier, GroupId group, std::shared_ptr<Run> run)
      : verifier_(verifier),
        group_(group),
        run_(std::move(run)),
        timer_(verifier.loop_.create_timer([this] { describe_members(); })) {}

  void start_comparison(Task on_done) {
    on_done_ = std::move(on_done);
    progress_time_ = verifier_.loop_.get_monotonic_time();
    timer_->start_timer(Duration::zero());
  }

 private:
  void describe_members() {
    const control::Assignment* assignment = verifier_.view_.metadata->find_assignment(group_);
    if (assignment == nullptr || is_purged(*verifier_.view_.metadata, group_))
      return finish_comparison({});
    membership_ = assignment->membership;
    nodes_ = assignment->list_member_nodes();
    verifier_.caller_.call_replicas(
        nodes_, group_, replica::DescribeReplica{},
        [this](const Result<std::vector<replica::DescribeReplica::Reply>>& replies) {
          if (!replies) return retry_comparison(replies.error().message);
          compare_states(*replies);
        });
  }

  void compare_states(const std::vector<replica::DescribeReplica::Reply>& replies) {
    Offset highest_end;
    for (std::size_t index = 0; index < replies.size(); ++index) {
      const replica::DescribeReplica::Reply& reply = replies[index];
      if (!membership_.contains(reply.identity)) {
        return retry_comparison(
            fmt::format("node {} has lost its member, and has only a learner", nodes_[index]));
      }
      const bool differs =
          std::ranges::any_of(replies, [&](const replica::DescribeReplica::Reply& other) {
            return other.applied.op == reply.applied.op &&
                   (other.applied != reply.applied || other.state_digest != reply.state_digest);
          });
      if (differs || reply.has_digest_mismatch) {
        return finish_comparison(
            fmt::format("the state digest of node {} at op={} differs from a peer's", nodes_[index],
                        reply.applied.op));
      }
      position_ = std::max(position_, reply.records.start);
      highest_end = std::max(highest_end, reply.records.end);
    }
    end_ = end_.value_or(highest_end);
    for (std::size_t index = 0; index < replies.size(); ++index) {
      if (replies[index].records.end >= *end_) continue;
      return retry_comparison(fmt::format("node {} ends at offset={}, below a peer's offset={}",
                                          nodes_[index], replies[index].records.end, *end_));
    }
    if (position_ == Offset{0} || group_.topic < kFirstUserTopic) return checksum_records();
    // A member that is behind may still name files that the others have replaced.
    const auto newest =
        std::ranges::max_element(replies, {}, [](const auto& reply) { return reply.applied.op; });
    history_verifier_.list_range_files(nodes_[newest - replies.begin()],
                                       [this](Result<std::vector<format::RangeFile>> files) {
                                         if (!files) return retry_comparison(files.error().message);
                                         files_ = *std::move(files);
                                         verify_range_files();
                                       });
  }

  void verify_range_files() {
    const auto file =
        std::ranges::upper_bound(files_, verified_file_end_, {}, &format::RangeFile::end);
    if (file == files_.end()) return checksum_records();
    history_verifier_.verify_range_file(nodes_, *file,
                                        [this, end = file->end](const Result<>& result) {
                                          if (!result)
                                            return retry_comparison(result.error().message);
                                          verified_file_end_ = end;
                                          progress_time_ = verifier_.loop_.get_monotonic_time();
                                          verify_range_files();
                                        });
  }

  void checksum_records() {
    if (position_ >= *end_) return finish_comparison({});
    history_verifier_.compare_members(nodes_, {position_, *end_}, bytes_per_call_,
                                      std::bind_front(&GroupComparison::handle_comparison, this));
  }

  void handle_comparison(const Result<replica::HistoryVerifier::MemberComparison>& comparison) {
    if (!comparison) return retry_comparison(comparison.error().message);
    const Offset end = comparison->range.end;
    if (comparison->ancestry == replica::Ancestry::kForked) {
      return finish_comparison(
          fmt::format("nodes {} and {} store different records in offsets [{}, {})", nodes_.front(),
                      comparison->forked_node, position_, end));
    }
    if (comparison->ancestry == replica::Ancestry::kUnknown || end <= position_)
      return retry_comparison(
          fmt::format("the records at offset={} cannot be compared", position_));
    run_->record_count += end - position_;
    position_ = end;
    progress_time_ = verifier_.loop_.get_monotonic_time();
    bytes_per_call_ = kMaxBytesPerCall;
    checksum_records();
  }

  void retry_comparison(const std::string& reason) {
    // After the first difference the verdict is known, so other groups wait less.
    const Duration timeout = run_->differences.empty() ? kRetryTimeout : 4 * kRetryDelay;
    if (verifier_.loop_.get_monotonic_time() - progress_time_ > timeout) {
      return finish_comparison(reason);
    }
    // Damage anywhere fails a whole call. A single read ends before it, and shows a repair's
    // progress.
    bytes_per_call_ = 1;
    timer_->start_timer(kRetryDelay);
  }

  // Destroys this object.
  void finish_comparison(const std::string& difference) {
    run_->replica_count += nodes_.size();
    const control::Topic* topic = verifier_.view_.metadata->find_topic(group_.topic);
    if (!difference.empty() && topic != nullptr) {
      run_->differences.push_back(
          {{"topic", topic->name}, {"partition", group_.partition}, {"reason", difference}});
    }
    std::exchange(on_done_, nullptr)();
  }

  ClusterVerifier& verifier_;
  GroupId group_;
  replica::HistoryVerifier history_verifier_{verifier_.caller_, group_};
  std::shared_ptr<Run> run_;
  std::unique_ptr<io::Timer> timer_;
  Task on_done_;
  format::Membership membership_;
  std::vector<NodeId> nodes_;
  std::vector<format::RangeFile> files_;
  Offset verified_file_end_;
  // The records below position_ are equal, expired or compacted.
  Offset position_;
  std::optional<Offset> end_;
  std::uint64_t bytes_per_call_ = kMaxBytesPerCall;
  MonotonicTime progress_time_;
};

ClusterVerifier::ClusterVerifier(io::EventLoop& loop, replica::ReplicaCaller& caller,
                                 const ClusterView& view)
    : loop_(loop), caller_(caller), view_(view) {}

ClusterVerifier::~ClusterVerifier() = default;

void ClusterVerifier::verify_cluster(control::Agent& agent,
                                     Function<void(Result<nlohmann::json>)> on_done) {
  if (view_.metadata->cluster_id == ClusterId{}) {
    on_done(make_error(ErrorCode::kUnavailable, "the node has joined no cluster"));
    return;
  }
  const auto run = std::make_shared<Run>();
  view_.metadata->for_each_group([&](GroupId group, const control::Assignment& /*assignment*/) {
    if (!is_purged(*view_.metadata, group)) run->groups.push_back(group);
  });
  const Completion completion([run, on_done = std::move(on_done)]() mutable {
    run->add_remaining_forks();
    on_done(nlohmann::json{{"is_consistent", run->differences.empty()},
                           {"group_count", run->groups.size()},
                           {"replica_count", run->replica_count},
                           {"record_count", run->record_count},
                           {"differences", run->differences}});
  });
  agent.call_admin(
      "cluster.status", {{"max_groups", kMaxListedGroupCount}},
      [run, part = completion.add_part()](const Result<nlohmann::json>& status) mutable {
        if (status) run->unhealthy_groups = status->value("unhealthy_groups", nlohmann::json());
        part();
      });
  for (std::size_t count = 0; count < kConcurrentGroupCount; ++count) {
    compare_next_group(run, completion.add_part());
  }
  completion.seal_parts();
}

void ClusterVerifier::compare_next_group(const std::shared_ptr<Run>& run, Task on_last) {
  if (run->next_index == run->groups.size()) {
    on_last();
    return;
  }
  const auto comparison =
      comparisons_.emplace(comparisons_.end(), *this, run->groups[run->next_index++], run);
  comparison->start_comparison([=, this, on_last = std::move(on_last)]() mutable {
    comparisons_.erase(comparison);
    compare_next_group(run, std::move(on_last));
  });
}

}  // namespace vrlog::node
