#include "storage/segment/deferred_compressor.h"

#include "base/log.h"
#include "base/probe.h"
#include "storage/files.h"
#include "storage/segment/segment_log.h"

namespace vrlog::storage {
namespace {

// A step takes about as long, so a rewrite uses half a core.
constexpr Duration kStepDelay = 2ms;
constexpr std::size_t kWritesPerStep = 4;

tl::unexpected<Error> make_error_temporary(const Error& error) {
  return tl::make_unexpected(Error{ErrorCode::kUnavailable, error.message});
}

}  // namespace

struct DeferredCompressor::Rewrite {
  SegmentName name;
  Offset limit;
  SegmentOptions options;
  // The next block of the original file.
  Cursor source;
  // Describes the copy.
  SegmentIndex index;
  std::unique_ptr<io::File> copy;

  bool is_complete() const { return source.offset >= limit; }

  // Returns kIo only if a write or sync failed.
  Result<> run_step(io::Disk& disk) {
    const Result<Buffer> blocks = prepare_step(disk);
    if (!blocks) return make_error_temporary(blocks.error());
    const std::uint64_t position = index.end.position;
    TRY(copy->write_at(position, *blocks));
    for (const LocatedBlock& block : locate_blocks(*blocks, position))
      index.add_block(block, options.index_interval);
    if (!is_complete()) return copy->write_back(position, blocks->size());
    TRY(copy->sync_data());
    copy->release_cache(index.end.position);
    return {};
  }

  Result<Buffer> prepare_step(io::Disk& disk) {
    TRY(check_space(disk));
    TRY(open_copy(disk));
    return compress_next_blocks(disk);
  }

  // The remaining blocks may be incompressible. Appends and other shards take space between steps.
  Result<> check_space(io::Disk& disk) const {
    const std::uint64_t size = TRY(TRY(disk.open_file(name.get_data_path(), {}))->get_size());
    const std::uint64_t needed_size =
        options.reserved_disk_size + size - std::min(size, source.position);
    if (TRY(disk.get_space(name.directory)).available_bytes < needed_size)
      return make_error(ErrorCode::kNoSpace, "fewer than {} bytes are available", needed_size);
    return {};
  }

  Result<> open_copy(io::Disk& disk) {
    if (copy) return {};
    TRY(remove_tree(disk, name.get_copy_path()));
    copy = TRY(disk.open_file(name.get_copy_path(), {.is_writable = true, .should_create = true}));
    return {};
  }

  Result<Buffer> compress_next_blocks(io::Disk& disk) {
    BlockScanner scanner = TRY(BlockScanner::open_file(disk, name));
    BufferBuilder output;
    const std::uint64_t end = source.position + (kWritesPerStep * options.write_size);
    while (!is_complete() && source.position < end) {
      const std::optional<LocatedBlock> block = scanner.read_block(source.position);
      if (!block || !block->continues_at(source)) {
        return make_error(ErrorCode::kCorruption, "offset={} is damaged", source.offset);
      }
      const Bytes bytes =
          scanner.read_bytes(source.position, block->header.size).first(block->header.size);
      if (block->header.is_deferred) {
        const Buffer batches = TRY(expand_blocks(bytes));
        output.append(compress_batches({&batches, 1}, name.group));
      } else {
        output.append(bytes);
      }
      source = block->get_end();
    }
    return output.finish();
  }
};

void DeferredCompressor::schedule_rewrite() {
  if (!timer_ && table_.find_deferred_segment())
    start_timer(cache_.get_options().overload_duration);
}

void DeferredCompressor::cancel_rewrite() {
  if (rewrite_ && !is_renaming_) end_rewrite();
}

void DeferredCompressor::stop_rewriting() {
  is_stopped_ = true;
  cancel_rewrite();
}

void DeferredCompressor::start_timer(Duration delay) {
  if (!timer_) timer_ = cache_.get_loop().create_timer([this] { handle_timer(); });
  timer_->start_timer(delay);
}

void DeferredCompressor::handle_timer() {
  const std::optional<Offset> base_offset = table_.find_deferred_segment();
  if (is_stopped_ || (!base_offset && !rewrite_)) return timer_.reset();
  if (!rewrite_ && !cache_.is_overloaded()) try_start_rewrite(*base_offset);
  if (!rewrite_ || cache_.is_overloaded())
    return start_timer(cache_.get_options().overload_duration / 4);
  queue_.submit_job([rewrite = rewrite_](io::Disk& disk) { return rewrite->run_step(disk); },
                    [this, rewrite = rewrite_](const Result<>& result) {
                      if (!result && result.error().code == ErrorCode::kIo) {
                        return listener_.handle_segment_error(result.error());
                      }
                      if (rewrite == rewrite_) finish_step(result);
                    });
}

void DeferredCompressor::try_start_rewrite(Offset base_offset) {
  const Offset end = table_.find_segment(base_offset).end;
  Permit permit = cache_.acquire_rewrite_permit();
  // The writer may remove a segment of unapplied records at any time, and reuse its name.
  if (!permit || end > listener_.get_applied_end() || writer_.is_out_of_space()) return;
  if (end == table_.get_end()) table_.seal_segment();
  if (end > writer_.get_synced_end()) return writer_.sync_batches([] {});
  permit_ = std::move(permit);
  rewrite_ = std::make_shared<Rewrite>(
      Rewrite{.name = table_.get_name(base_offset),
              .limit = end,
              .options = cache_.get_options(),
              .source = {.offset = base_offset},
              .index = make_empty_index(table_.get_group(), base_offset)});
}

void DeferredCompressor::finish_step(const Result<>& result) {
  const OffsetInterval range{rewrite_->name.base_offset, rewrite_->limit};
  if (range.start < table_.get_first_base_offset() || table_.find_segment(range.start) != range) {
    return end_rewrite();
  }
  if (result) return rewrite_->is_complete() ? replace_file() : start_timer(kStepDelay);
  // The scrubber finds the deferred blocks again.
  log_warning("event=segment_compression_postponed group={} path={:?} cause={:?}",
              table_.get_group(), rewrite_->name.get_data_path(), result.error().message);
  table_.clear_deferred(range.start);
  end_rewrite();
}

void DeferredCompressor::replace_file() {
  is_renaming_ = true;
  reader_.run_between_reads(
      [rewrite = rewrite_](io::Disk& disk) {
        return replace_with_copy(disk, rewrite->name).map([&] {
          store_index(disk, rewrite->name, rewrite->index);
        });
      },
      [this](const Result<>& result) {
        is_renaming_ = false;
        if (!result && result.error().code == ErrorCode::kNoSpace) return finish_step(result);
        if (!result) return listener_.handle_segment_error(result.error());
        hit_probe<"segment.deferred_blocks_compressed">();
        reader_.replace_index(rewrite_->name.base_offset, rewrite_->index);
        table_.clear_deferred(rewrite_->name.base_offset);
        end_rewrite();
      });
}

void DeferredCompressor::end_rewrite() {
  permit_.reset();
  queue_.submit_job(
      [rewrite = std::exchange(rewrite_, nullptr)](io::Disk& disk) {
        rewrite->copy.reset();
        return remove_tree(disk, rewrite->name.get_copy_path());
      },
      [](const Result<>& /*removed*/) {});
  start_timer(kStepDelay);
}

}  // namespace vrlog::storage
