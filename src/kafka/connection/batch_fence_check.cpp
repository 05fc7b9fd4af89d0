#include "kafka/connection/batch_fence_check.h"

#include <set>

#include "partition/record_batch.h"

namespace vrlog::kafka {

using namespace protocol;

BatchFenceCheck::BatchFenceCheck(ServerContext& context, Session& session, RequestFrame frame,
                                 const ProduceRequest& request, bool is_atomic)
    : context_(context),
      session_(session),
      frame_(std::move(frame)),
      transactional_id_(*request.transactional_id),
      is_atomic_(is_atomic) {
  const std::string& user_name = session.sasl.user_name;
  if (context.backend.get_format_version() < partition::kTransactionVersion ||
      !context.has_right(user_name, Right::kWrite, ResourceKind::kTransactionalId,
                         transactional_id_))
    return;
  std::set<GroupId> groups;
  for (const auto& topic : request.topics) {
    const TopicInfo* info = context.backend.find_topic(topic.name);
    if (info == nullptr || info->is_mirror_target ||
        !context.has_right(user_name, Right::kWrite, ResourceKind::kTopic, topic.name))
      continue;
    for (const auto& partition : topic.partitions) {
      const GroupId group{info->id, static_cast<std::uint32_t>(partition.index)};
      if (group.partition < info->partition_count &&
          partition::has_transactional_header(partition.records) && groups.insert(group).second)
        batches_.push_back(identify_batch(group, partition::BatchView(partition.records)));
    }
  }
  // The partition's own refusal of a single batch is atomic.
  if (is_atomic && batches_.size() == 1) batches_.clear();
}

bool BatchFenceCheck::start_probes(Task on_done) {
  on_done_ = std::move(on_done);
  pending_count_ = batches_.size();
  for (const BatchIdentity& batch : batches_) {
    session_.retry_proofs.record_arrival(identify_retry(batch));
    probe_fence(context_.router, transactional_id_, session_.nonce, batch,
                lifetime_.guard_callback([this, batch](std::optional<FenceStatus> status) {
                  handle_status(batch, status);
                  // The call destroys this object.
                  if (--pending_count_ == 0) std::exchange(on_done_, nullptr)();
                }));
  }
  return batches_.empty();
}

void BatchFenceCheck::handle_status(const BatchIdentity& batch, std::optional<FenceStatus> status) {
  if (!status) {
    errors_[batch.group] = kNotLeaderOrFollower;
    return;
  }
  RetryProofs& proofs = session_.retry_proofs;
  const Checksum participant =
      identify_participant(batch.group, batch.producer_id, batch.producer_epoch);
  if (status->version == 0 || status->version == proofs.find_version(participant) ||
      status->version == proofs.find_version(identify_retry(batch)))
    return;
  const MonotonicTime now = context_.loop.get_monotonic_time();
  if (proofs.is_proven_after(status->age, now))
    return proofs.record_participant(participant, status->version);
  proofs.record_refusal(identify_retry(batch), status->version, now);
  errors_[batch.group] = kNotEnoughReplicas;
}

KafkaError BatchFenceCheck::get_error(GroupId group) const {
  const auto found = is_atomic_ ? errors_.begin() : errors_.find(group);
  return found != errors_.end() ? found->second : kNoError;
}

}  // namespace vrlog::kafka
