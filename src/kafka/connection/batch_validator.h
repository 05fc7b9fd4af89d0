#pragma once

#include "kafka/connection/server_context.h"
#include "kafka/protocol/frame.h"
#include "partition/record_batch.h"

namespace vrlog::kafka {

using BatchValidity = tl::expected<void, partition::BatchError>;

partition::BatchLimits get_batch_limits(const TopicInfo& topic, protocol::ApiVersion version,
                                        const io::Clock& clock);

// Returns whether validation may decompress or compress a batch of request.
bool needs_codec(const Backend& backend, const protocol::ProduceRequest& request);

// Validates the batches of one Produce request that need a codec. A few bytes can take many
// milliseconds to decompress, so only a few small batches in each iteration are handled on the
// event loop. Each other one is a job for a worker thread, and the jobs of different requests
// alternate. Once a batch proves large, the rest of its request goes to separate workers, so that
// small batches never wait behind it.
class BatchValidator {
 public:
  // request is the decoded frame.
  BatchValidator(ServerContext& context, const std::string& user_name, protocol::RequestFrame frame,
                 const protocol::ProduceRequest& request);
  ~BatchValidator();

  // Returns true if all results are available at once. Otherwise on_done reports them later.
  bool validate_batches(Task on_done);
  // records is a slice of the frame.
  bool has_result(const Buffer& records) const {
    return !records.empty() && batches_.contains(records.data() - frame_.bytes.data());
  }
  // Like partition::validate_batch. Requires has_result(records).
  BatchValidity take_result(Buffer& records);

  const protocol::RequestFrame& get_frame() const { return frame_; }

 private:
  struct Batch {
    Buffer records;
    partition::BatchLimits limits;
    std::optional<BatchValidity> validity;
  };

  // Returns false, and leaves batch.validity empty, if the records exceed max_decompressed_size.
  static bool validate_within(Batch& batch, std::size_t max_decompressed_size);
  void validate_if_small(Batch& batch);
  void validate_large_batches();

  ServerContext& context_;
  const protocol::RequestFrame frame_;
  // By position in the frame. Jobs share them.
  std::map<std::ptrdiff_t, std::shared_ptr<Batch>> batches_;
  std::unique_ptr<io::DiskQueue> queue_;
  std::unique_ptr<io::DiskQueue> large_queue_;
  Task on_done_;
};

}  // namespace vrlog::kafka
