#include "partition/producer_rows.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <thread>

#include "format/envelope.h"
#include "format/features.h"
#include "partition/snapshot.h"

namespace vrlog::partition {
namespace {

constexpr FormatVersion kUnpackedVersion{3};
constexpr FormatVersion kPackedVersion = get_first_version(Feature::kIncrementalState);

// Applies random batches to ProducerRows and to a plain map.
class ProducerModel : public testing::Test {
 protected:
  std::int64_t generate_integer(int max_bit_count) {
    return static_cast<std::int64_t>(random() >> (63 - (random() % max_bit_count)));
  }

  void add_batches(int count) {
    for (; count > 0; --count) {
      const std::int64_t id = (generate_integer(2) << 32) + generate_integer(10);
      ProducerState& state = expected[id];
      if (random() % 50 == 0) {
        ++state.epoch;
        state.window.clear();
      }
      if (state.window.size() == kProducerWindowSize) state.window.erase(state.window.begin());
      state.window.push_back({static_cast<std::int32_t>(generate_integer(31)),
                              static_cast<std::int32_t>(generate_integer(31)),
                              Offset{generate_integer(63)}, generate_integer(63) - 1});
      state.producer_id = id;
      state.last_time = ++time;
      rows.add_batches(id, state.epoch, {&state.window.back(), 1}, time);
    }
  }

  Buffer encode_expected() const {
    Snapshot snapshot;
    for (const auto& [id, state] : expected) snapshot.producers.push_back(state);
    return format::encode_value(snapshot, kUnpackedVersion);
  }

  void expect_chain_restores_state(const std::vector<Buffer>& chain, FormatVersion version) const {
    const ProducerRows loaded = decode_snapshots(chain, version).value().producers;
    EXPECT_TRUE(encode_snapshot({}, loaded, kUnpackedVersion) == encode_expected());
    EXPECT_EQ(loaded.get_checksum(), rows.get_checksum());
    EXPECT_EQ(loaded.get_batch_count(), rows.get_batch_count());
    for (const auto& [id, state] : expected) {
      const ProducerBatch& last = state.window.back();
      const ProducerPosition next{state.epoch,
                                  advance_sequence(last.base_sequence, last.record_count)};
      ASSERT_EQ(loaded.find_next_position(id), next);
      ASSERT_EQ(rows.find_next_position(id), next);
    }
  }

  std::mt19937_64 random{1};
  LogTime time;
  ProducerRows rows;
  std::map<std::int64_t, ProducerState> expected;
};

TEST_F(ProducerModel, EncodesLikeTheSchemaThroughAppendsAndExpiry) {
  for (int round = 0; round < 8; ++round) {
    add_batches(3000);
    const LogTime min_time = time - generate_integer(13);
    ExpiredProducers expired;
    rows.expire_producers(min_time, [&](std::int64_t id) { expired.add_producer(id); });
    ExpiredProducers expected_expired;
    std::erase_if(expected, [&](const auto& entry) {
      if (entry.second.last_time < min_time) expected_expired.add_producer(entry.first);
      return entry.second.last_time < min_time;
    });
    EXPECT_EQ(expired.highest_ids, expected_expired.highest_ids);
    EXPECT_EQ(rows.get_producer_count(), expected.size());
    for (const FormatVersion version : {kUnpackedVersion, kPackedVersion}) {
      const Buffer snapshot = encode_snapshot({}, rows, version);
      EXPECT_TRUE(format::decode_value<Snapshot>(snapshot, version));
      expect_chain_restores_state({snapshot}, version);
    }
  }
}

TEST_F(ProducerModel, FrozenCopyIgnoresConcurrentChanges) {
  add_batches(5000);
  const Buffer expected_bytes = encode_expected();
  const ProducerRows frozen = rows.freeze_rows();
  const auto check_copy = [&] {
    EXPECT_TRUE(encode_snapshot({}, frozen, kUnpackedVersion) == expected_bytes);
  };
  const std::jthread reader(check_copy);
  add_batches(5000);
  rows.expire_producers(time - 100, [](std::int64_t) {});
  check_copy();
}

TEST_F(ProducerModel, DeltasHoldOnlyChangedProducers) {
  add_batches(5000);
  std::vector<Buffer> chain;
  vsr::StateGeneration parent;
  for (int round = 0; round < 5; ++round) {
    add_batches(20);
    const FrozenPartition frozen({{}, rows.freeze_rows()});
    EXPECT_TRUE(frozen.can_encode_delta(parent));
    chain.push_back(frozen.encode_snapshot(kPackedVersion, parent));
    parent = frozen.get_generation();
    expect_chain_restores_state(chain, kPackedVersion);
  }
  EXPECT_LT(chain.back().size(), chain.front().size() / 20);
  rows.expire_producers(LogTime{}, [](std::int64_t) {});
  EXPECT_FALSE(rows.has_removal_after(parent));
  rows.expire_producers(time, [](std::int64_t) {});
  EXPECT_TRUE(rows.has_removal_after(parent));
}

TEST_F(ProducerModel, RejectsTruncatedSnapshots) {
  add_batches(1);
  for (const FormatVersion version : {kUnpackedVersion, kPackedVersion}) {
    const Buffer snapshot = encode_snapshot({}, rows, version);
    for (std::size_t size = 0; size < snapshot.size(); ++size)
      EXPECT_FALSE(decode_snapshots({snapshot.slice(0, size)}, version));
  }
  BufferBuilder packed;
  rows.pack_producers({}, kPackedVersion, packed);
  for (std::size_t size = 1; size < packed.size(); ++size)
    EXPECT_FALSE(ProducerRows().unpack_producers(Bytes(packed).first(size), kPackedVersion));
}

TEST(ProducerRows, RejectsWindowsOfInvalidSize) {
  ProducerState state;
  EXPECT_FALSE(ProducerRows().store_producer(state));
  state.window.resize(kProducerWindowSize + 1);
  EXPECT_FALSE(ProducerRows().store_producer(state));
}

TEST(ProducerRows, ChecksumCoversEveryField) {
  const std::vector<ProducerState> states{{.window = {ProducerBatch{}}},
                                          {.producer_id = 1, .window = {ProducerBatch{}}},
                                          {.epoch = 1, .window = {ProducerBatch{}}},
                                          {.last_time = LogTime{1}, .window = {ProducerBatch{}}},
                                          {.window = {ProducerBatch{.base_sequence = 1}}},
                                          {.window = {ProducerBatch{.record_count = 1}}},
                                          {.window = {ProducerBatch{.base_offset = Offset{1}}}},
                                          {.window = {ProducerBatch{.append_time = 1}}}};
  std::map<Checksum, int> counts;
  for (const ProducerState& state : states) {
    ProducerRows rows;
    ASSERT_TRUE(rows.store_producer(state));
    EXPECT_EQ(++counts[rows.get_checksum()], 1);
  }
}

}  // namespace
}  // namespace vrlog::partition
