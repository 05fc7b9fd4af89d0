#include "storage/segment/compact_batch.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "base/checksum.h"
#include "test_replica.h"

namespace vrlog::partition {
namespace {

namespace field = storage::batch_field;

Buffer compact_batch(Bytes batch, const storage::CompactContext& context) {
  BufferBuilder stored;
  append_compact_batch(stored, storage::BatchView(batch), context, kGroup);
  return stored.finish();
}

// The edits reach every header field, and record framing that no client would send.
RC_GTEST_PROP(CompactBatch, ExpandsToOriginalBytes,
              (const std::string& key, const std::string& value,
               const std::vector<std::pair<std::uint8_t, std::uint8_t>>& edits)) {
  Record record;
  if (key.size() % 2 == 0) record.key = key;
  if (value.size() % 8 != 1) record.value = value;
  BufferBuilder batch;
  batch.append(build_batch({&record, 1}));
  storage::CompactContext context;
  for (const auto& [position, byte] : edits) {
    const MutableBytes checked = MutableBytes(batch).subspan(field::Crc::kEnd);
    checked[position % checked.size()] = byte;
    if (!storage::starts_with_batch(batch)) return;
    field::Crc::store(batch.data(), compute_crc32c(checked));
    field::PartitionLeaderEpoch::store(batch.data(), byte / 100);
    const storage::BatchView view(batch);
    const Buffer stored = compact_batch(batch, context);
    RC_ASSERT(get_compact_size(view, context) == stored.size());
    RC_ASSERT(storage::read_compact_size_limit(stored) >= stored.size());
    BufferBuilder expanded;
    RC_ASSERT(expand_compact_batch(expanded, stored, context, kGroup, {}) == stored.size());
    RC_ASSERT(std::ranges::equal(expanded, batch));
    context = make_compact_context(view);
  }
}

TEST(CompactBatch, RejectsDamageAndWrongLocation) {
  const Buffer batch = make_batch(1, {.producer_id = 7, .producer_epoch = 1, .base_sequence = 9});
  const Buffer stored = compact_batch(batch, {});
  BufferBuilder output;
  EXPECT_EQ(storage::expand_compact_batch(output, stored, {}, kGroup, Offset{1}), 0);
  EXPECT_EQ(storage::expand_compact_batch(output, stored, {}, kControlGroup, {}), 0);
  for (std::size_t bit = 0; bit < 8 * stored.size(); ++bit) {
    EXPECT_EQ(storage::expand_compact_batch(output, stored.slice(0, bit / 8), {}, kGroup, {}), 0);
    BufferBuilder damaged;
    damaged.append(stored);
    damaged.data()[bit / 8] ^= 1U << (bit % 8);
    const std::size_t size = storage::expand_compact_batch(output, damaged, {}, kGroup, {});
    // The unused high bits of a varint change nothing.
    EXPECT_TRUE(output.finish() == (size == 0 ? Buffer() : batch)) << bit;
  }
}

TEST(CompactBatch, AddsAtMost15BytesBetweenUnrelatedProducers) {
  constexpr std::int64_t kTimestamp = 1'800'000'000'000;
  const Buffer previous = make_batch(1, {.producer_id = std::int64_t{5} << 32}, kTimestamp);
  const Buffer batch = make_batch(1,
                                  {.producer_id = (std::int64_t{8000} << 32) + 5000,
                                   .producer_epoch = 0,
                                   .base_sequence = 2'000'000},
                                  kTimestamp - 5000);
  EXPECT_LE(compact_batch(batch, make_compact_context(storage::BatchView(previous))).size(), 115);
}

}  // namespace
}  // namespace vrlog::partition
