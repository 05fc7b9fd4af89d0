#include "base/varint.h"
#include "format/features.h"
#include "kafka/handlers/coordinator_client.h"
#include "kafka/handlers/handlers.h"
#include "kafka/protocol/utf8.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

constexpr std::array kStateNames{"Empty",        "Ongoing",          "PrepareCommit",
                                 "PrepareAbort", "CompleteCommit",   "CompleteAbort",
                                 "Dead",         "PrepareEpochFence"};

// One ListTransactions request. A coordinator partition can have 100 MB of IDs, so they are fetched
// in pages, and checked and encoded in a background job.
class TransactionListing : public std::enable_shared_from_this<TransactionListing> {
 public:
  TransactionListing(CallPointer call, ListTransactionsRequest request)
      : call_(std::move(call)), request_(std::move(request)) {}

  void start_queries() {
    for (const std::string& state : request_.states) {
      if (std::ranges::count(kStateNames, state) == 0) response_.unknown_states.push_back(state);
    }
    for (const GroupId partition : select_listed_partitions(call_->context, response_.error)) {
      ++part_count_;
      query_page(partition, has_pages() ? std::optional<std::string>("") : std::nullopt);
    }
    finish_part();
  }

 private:
  static constexpr std::size_t kStepRowCount = 16;
  static constexpr std::size_t kChunkSize = 64 * 1024;

  bool has_pages() const {
    return has_feature(call_->context.backend.get_format_version(), Feature::kListingPages);
  }

  void query_page(GroupId partition, std::optional<std::string> start_id) {
    // A revert can have lowered the version since the previous page.
    if (start_id && !has_pages()) {
      response_.error = kCoordinatorNotAvailable;
      return finish_part();
    }
    query_partition(*call_, partition, {}, ListTransactionsQuery{request_, std::move(start_id)},
                    std::bind_front(&TransactionListing::add_page, shared_from_this(), partition));
  }

  void add_page(GroupId partition, TransactionList page) {
    if (page.error != kNoError) response_.error = kCoordinatorNotAvailable;
    call_->context.loop.start_background_job([this, self = shared_from_this(), partition,
                                              page = std::move(page),
                                              index = std::size_t{0}]() mutable {
      if (!call_->is_active()) return false;
      const std::size_t end = std::min(index + kStepRowCount, page.transactions.size());
      for (; index < end; ++index) add_row(std::move(page.transactions[index]));
      if (index < page.transactions.size()) return true;
      page.next_id ? query_page(partition, std::move(page.next_id)) : finish_part();
      return false;
    });
  }

  void add_row(ListedTransaction row) {
    if (!call_->has_right(Right::kDescribe, ResourceKind::kTransactionalId, row.transactional_id))
      return;
    replace_invalid_utf8(row);
    Encoder(last_chunk_, call_->frame.version, true).write_value(row);
    ++row_count_;
    if (last_chunk_.size() >= kChunkSize) chunks_.push_back(last_chunk_.finish());
  }

  void finish_part() {
    if (--part_count_ > 0) return;
    if (!last_chunk_.empty()) chunks_.push_back(last_chunk_.finish());
    response_.throttle_time_ms = call_->get_throttle_time_ms();
    // response_ ends with the length of its empty array, and its count of tagged fields.
    BufferBuilder prefix;
    Encoder(prefix, call_->frame.version, true).write_value(response_);
    const Buffer suffix = Buffer::copy_from(Bytes(prefix).last(1));
    prefix.truncate(prefix.size() - 2);
    VarintWriter{prefix.extend(get_varint_size(row_count_ + 1))}.write_varint(row_count_ + 1);
    chunks_.insert(chunks_.begin(), prefix.finish());
    chunks_.push_back(suffix);
    call_->send_body<ListTransactionsRequest>(chunks_);
  }

  const CallPointer call_;
  const ListTransactionsRequest request_;
  // Its transactions are in the chunks.
  ListTransactionsResponse response_;
  std::vector<Buffer> chunks_;
  BufferBuilder last_chunk_;
  std::size_t row_count_ = 0;
  // The partitions that have further pages, and start_queries.
  std::size_t part_count_ = 1;
};

}  // namespace

void handle_request(const CallPointer& call, const ListTransactionsRequest& request) {
  std::make_shared<TransactionListing>(call, request)->start_queries();
}

}  // namespace vrlog::kafka
