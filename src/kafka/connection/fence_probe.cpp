#include "kafka/connection/fence_probe.h"

#include "partition/record_batch.h"

namespace vrlog::kafka {

void probe_fence(vsr::RequestRouter& router, const std::string& transactional_id,
                 std::uint64_t connection_nonce, const BatchIdentity& batch,
                 Function<void(std::optional<FenceStatus>)> on_status) {
  const partition::Record record;
  // Its offset_count is 0, so no release stores the batch.
  vsr::Request request = partition::make_request(partition::TransactionalAppendRequest{
      .transactional_id = transactional_id,
      .sender = {.connection_nonce = connection_nonce},
      .batch = partition::build_batch({&record, 1}, {.producer_id = batch.producer_id,
                                                     .producer_epoch = batch.producer_epoch,
                                                     .attributes = storage::kTransactionalBit})});
  router.submit_request(
      batch.group, std::move(request),
      [on_status = std::move(on_status)](const vsr::Reply& reply) mutable {
        if (reply.outcome != vsr::Outcome::kCompleted) return on_status(std::nullopt);
        const auto result = partition::parse_reply<partition::AppendReply>(reply);
        if (!result) return on_status(std::nullopt);
        on_status(FenceStatus{result->fence_version,
                              std::max<std::int64_t>(result->append_time, 0) * 1us});
      });
}

}  // namespace vrlog::kafka
