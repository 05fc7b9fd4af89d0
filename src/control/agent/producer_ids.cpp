#include "control/agent/producer_ids.h"

namespace vrlog::control {
namespace {

constexpr std::uint64_t kBlockSize = std::uint64_t{1} << 32U;
constexpr std::uint64_t kReservationSize = std::uint64_t{1} << 16U;
constexpr Duration kRegistrationTimeout = 1s;
// Blocks below the first are metadata versions, as in every release.
constexpr std::uint64_t kFirstRandomBlock = std::uint64_t{1} << 29U;
constexpr std::uint64_t kFirstBranchBlock = std::uint64_t{1} << 30U;

// A restored control group uses versions again, but in a new branch. Each branch therefore skips a
// number of blocks that follows from its random ID.
MetadataVersion compute_block(const Lineage& lineage, MetadataVersion registration_version) {
  if (lineage.branch == BranchId{}) return registration_version;
  const auto get_gap = [](BranchId branch) { return (1U << 20U) + (branch.value >> 10U); };
  std::uint64_t block = registration_version.value + get_gap(lineage.branch);
  for (const EndedBranch& ended : lineage.ended_branches) block += get_gap(ended.id);
  return MetadataVersion{kFirstBranchBlock + (block % kFirstBranchBlock)};
}

}  // namespace

ProducerIdAllocator::ProducerIdAllocator(AgentContext& context, MetadataCache& cache)
    : context_(context),
      cache_(cache),
      timer_(context.loop.create_timer([this] { handle_timeout(); })) {
  const AgentOptions& options = context.options;
  const auto file =
      parse_node_file<ProducerIdFile>(options.producer_id_file, options.node.format_versions);
  if (file && file->disk_id == options.node.disk_id) reservation_ = *file;
  // A disk that was rolled back has forgotten its later reservations, and only a predecessor on
  // this machine rules that out.
  if (reservation_.block != MetadataVersion{} && !options.has_local_predecessor) {
    start_block(
        MetadataVersion{kFirstRandomBlock + (context.loop.generate_random() % kFirstRandomBlock)});
  }
  // That proof does not cover a rollback of this file alone.
  reservation_.reserved_count +=
      context.loop.generate_random() % (1 + ((kBlockSize - reservation_.reserved_count) / 16));
  next_index_ = reservation_.reserved_count;
  timer_->start_timer(kRegistrationTimeout);
  watch_metadata();
}

void ProducerIdAllocator::allocate_id(Callback on_done) {
  const bool was_idle = waiters_.empty();
  waiters_.push_back(std::move(on_done));
  serve_waiters();
  if (was_idle && !waiters_.empty() && can_use_block_)
    timer_->start_timer(context_.options.control.session_timeout);
}

void ProducerIdAllocator::watch_metadata() {
  const ClusterMetadata& metadata = *cache_.get_published();
  cache_.wait_for_version(metadata.version + 1, [this] { watch_metadata(); });
  const NodeInfo* node = metadata.find_node(context_.get_node_id());
  if (node != nullptr && node->process_id == context_.options.node.process_id &&
      node->registration_version > registration_version_) {
    registration_version_ = node->registration_version;
    start_block(compute_block(*metadata.lineage, registration_version_));
    can_use_block_ = true;
  }
  serve_waiters();
}

// The random start separates the IDs of two histories that choose the same block.
void ProducerIdAllocator::start_block(MetadataVersion block) {
  next_index_ = context_.loop.generate_random() % (kBlockSize / 2);
  reservation_ = {
      .disk_id = context_.options.node.disk_id, .block = block, .reserved_count = next_index_};
}

void ProducerIdAllocator::serve_waiters() {
  if (!can_use_block_ || reservation_.block == MetadataVersion{}) return;
  while (!waiters_.empty() && next_index_ < reservation_.reserved_count) {
    Callback on_done = std::move(waiters_.front());
    waiters_.pop_front();
    on_done(static_cast<std::int64_t>((reservation_.block.value * kBlockSize) + next_index_++));
  }
  // The next build may read no other format than the cluster's.
  if (reservation_.reserved_count - next_index_ < kReservationSize / 2 ||
      file_version_ != cache_.get_published()->formats.level) {
    reserve_ids();
  }
}

void ProducerIdAllocator::reserve_ids() {
  if (is_writing_ || context_.is_stopped || reservation_.reserved_count >= kBlockSize) return;
  is_writing_ = true;
  file_version_ = cache_.get_published()->formats.level;
  ProducerIdFile file = reservation_;
  file.reserved_count = std::min(file.reserved_count + kReservationSize, kBlockSize);
  context_.host.write_node_file(kProducerIdFileName, format::encode_frame(file, file_version_),
                                lifetime_.guard_callback([this, file] {
                                  is_writing_ = false;
                                  if (file.block == reservation_.block) reservation_ = file;
                                  serve_waiters();
                                }));
}

void ProducerIdAllocator::handle_timeout() {
  if (!std::exchange(can_use_block_, true)) {
    timer_->start_timer(context_.options.control.session_timeout);
    serve_waiters();
    return;
  }
  if (is_writing_) return;
  for (Callback& on_done : std::exchange(waiters_, {})) {
    on_done(
        make_error(ErrorCode::kUnavailable,
                   "node {} has no producer ID block: it is not registered with a control primary",
                   context_.get_node_id()));
  }
}

}  // namespace vrlog::control
