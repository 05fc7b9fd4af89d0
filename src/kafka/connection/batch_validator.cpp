#include "kafka/connection/batch_validator.h"

namespace vrlog::kafka {
namespace {

constexpr protocol::ApiVersion kFirstZstdVersion = 7;
// The limits on decompression on the event loop.
constexpr std::size_t kMaxInlineBatchSize = 4096;
constexpr std::size_t kMaxInlineDecompressedSize = 32 * 1024;
constexpr std::uint32_t kMaxInlineBatchCount = 32;
// The limits of the workers for small batches, which keep a job below a millisecond.
constexpr std::size_t kMaxSmallBatchSize = 64 * 1024;
constexpr std::size_t kMaxSmallDecompressedSize = 128 * 1024;

bool needs_codec(const TopicInfo* topic, Bytes records) {
  return partition::is_compressed(records) ||
         (topic != nullptr && topic->compression > partition::Compression::kNone &&
          !records.empty());
}

}  // namespace

partition::BatchLimits get_batch_limits(const TopicInfo& topic, protocol::ApiVersion version,
                                        const io::Clock& clock) {
  partition::BatchLimits limits{.max_batch_size = topic.max_batch_size,
                                .is_zstd_allowed = version >= kFirstZstdVersion,
                                .is_mirror_target = topic.is_mirror_target,
                                .compression = topic.compression,
                                // A mirror also copies records that are older than the policy.
                                .needs_keys = topic.has_compact_policy && !topic.is_mirror_target,
                                .allows_sparse_batches = topic.takes_sparse_batches};
  if (topic.max_timestamp_lag_ms == INT64_MAX && topic.max_timestamp_lead_ms == INT64_MAX)
    return limits;
  const std::int64_t now = std::max(clock.get_wall_time().time_since_epoch(), 0ms).count();
  limits.min_timestamp = now - topic.max_timestamp_lag_ms;
  limits.max_timestamp = now + std::min(topic.max_timestamp_lead_ms, INT64_MAX - now);
  return limits;
}

bool needs_codec(const Backend& backend, const protocol::ProduceRequest& request) {
  const bool may_recompress = backend.has_recompressing_topic();
  return std::ranges::any_of(request.topics, [&](const auto& topic) {
    const TopicInfo* info = may_recompress ? backend.find_topic(topic.name) : nullptr;
    return std::ranges::any_of(topic.partitions,
                               [&](const auto& entry) { return needs_codec(info, entry.records); });
  });
}

BatchValidator::BatchValidator(ServerContext& context, const std::string& user_name,
                               protocol::RequestFrame frame,
                               const protocol::ProduceRequest& request)
    : context_(context), frame_(std::move(frame)) {
  context_.statistics.incomplete_input_size += frame_.bytes.size();
  for (const auto& topic : request.topics) {
    const TopicAccess access = context_.access_topic(user_name, Right::kWrite, topic.name);
    for (const auto& entry : topic.partitions) {
      if (!needs_codec(access.topic, entry.records)) continue;
      auto batch = std::make_shared<Batch>(Batch{.records = entry.records});
      if (access.topic != nullptr) {
        batch->limits = get_batch_limits(*access.topic, frame_.version, context_.loop);
        validate_if_small(*batch);
      } else {
        batch->validity = tl::unexpected(
            partition::BatchError{static_cast<partition::Status>(access.error.value)});
      }
      batches_[entry.records.data() - frame_.bytes.data()] = std::move(batch);
    }
  }
}

BatchValidator::~BatchValidator() {
  context_.statistics.incomplete_input_size -= frame_.bytes.size();
}

bool BatchValidator::validate_within(Batch& batch, std::size_t max_decompressed_size) {
  partition::BatchLimits limits = batch.limits;
  limits.max_decompressed_size = max_decompressed_size;
  BatchValidity validity = partition::validate_batch(batch.records, limits);
  if (!validity && validity.error().status == partition::Status::kMessageTooLarge) return false;
  batch.validity = std::move(validity);
  return true;
}

void BatchValidator::validate_if_small(Batch& batch) {
  std::uint32_t& batch_count = context_.get_inline_batch_count();
  if (batch.records.size() > kMaxInlineBatchSize || batch_count >= kMaxInlineBatchCount) return;
  ++batch_count;
  // The codec may have decoded a whole block beyond the limit.
  if (!validate_within(batch, kMaxInlineDecompressedSize)) batch_count = kMaxInlineBatchCount;
}

bool BatchValidator::validate_batches(Task on_done) {
  std::shared_ptr<bool> has_large_batch;
  for (const auto& [position, batch] : batches_) {
    if (batch->validity) continue;
    if (!queue_) {
      queue_ = context_.loop.create_disk_queue(io::DiskPriority::kDecompression);
      has_large_batch = std::make_shared<bool>(false);
    }
    queue_->enqueue_job([batch, has_large_batch](io::Disk& /*disk*/) -> Task {
      *has_large_batch = *has_large_batch || batch->records.size() > kMaxSmallBatchSize ||
                         !validate_within(*batch, kMaxSmallDecompressedSize);
      return nullptr;
    });
  }
  if (!queue_) return true;
  on_done_ = std::move(on_done);
  queue_->submit_job([has_large_batch](io::Disk& /*disk*/) { return *has_large_batch; },
                     [this](bool is_incomplete) {
                       is_incomplete ? validate_large_batches()
                                     : std::exchange(on_done_, nullptr)();
                     });
  return false;
}

void BatchValidator::validate_large_batches() {
  large_queue_ = context_.loop.create_disk_queue(io::DiskPriority::kLargeDecompression);
  for (const auto& [position, batch] : batches_) {
    if (batch->validity) continue;
    large_queue_->enqueue_job([batch](io::Disk& /*disk*/) -> Task {
      batch->validity = partition::validate_batch(batch->records, batch->limits);
      return nullptr;
    });
  }
  large_queue_->enqueue_job(
      [on_done = std::move(on_done_)](io::Disk& /*disk*/) mutable { return std::move(on_done); });
}

BatchValidity BatchValidator::take_result(Buffer& records) {
  Batch& batch = *batches_.at(records.data() - frame_.bytes.data());
  CHECK(batch.validity.has_value());
  records = std::move(batch.records);
  return *std::move(batch.validity);
}

}  // namespace vrlog::kafka
