#include "vsr/chunked_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace vrlog::vsr {
namespace {

struct Chunk {
  struct Row {
    std::int64_t key = 0;
    StateGeneration generation;
  };

  Chunk() = default;
  Chunk(const Chunk& /*source*/, std::vector<Row> source_rows) : rows(std::move(source_rows)) {}

  std::vector<Row> rows;
};

void expect_keys(const ChunkedTable<Chunk>& table, const std::set<std::int64_t>& expected) {
  std::vector<std::int64_t> keys;
  table.visit_rows({}, [&](const Chunk& /*chunk*/, const auto& row) { keys.push_back(row.key); });
  ASSERT_EQ(keys, std::vector(expected.begin(), expected.end()));
  table.prefetch_rows(keys);
  for (const std::int64_t key : expected) {
    for (const std::int64_t probe : {key, key ^ 1, ~key}) {
      const Chunk::Row* row = table.find_row(probe).row;
      ASSERT_EQ(row != nullptr && row->key == probe, expected.contains(probe)) << probe;
    }
  }
}

// The search starts at an estimate, which assumes evenly spaced keys.
TEST(ChunkedTable, FindsKeysOfAnySpacing) {
  const std::vector<std::int64_t (*)(std::uint64_t)> distributions{
      [](std::uint64_t bits) { return static_cast<std::int64_t>(bits % 1000); },
      [](std::uint64_t bits) { return static_cast<std::int64_t>(bits); },
      [](std::uint64_t bits) { return static_cast<std::int64_t>(bits) >> (bits % 64); },
      // A double cannot tell the keys of these two apart.
      [](std::uint64_t bits) { return INT64_MAX - static_cast<std::int64_t>(bits % 500); },
      [](std::uint64_t bits) { return INT64_MIN + static_cast<std::int64_t>(bits % 500); }};
  std::mt19937_64 random(1);
  for (const auto make_key : distributions) {
    ChunkedTable<Chunk> table;
    std::set<std::int64_t> expected;
    for (const int count : {0, 1, 100, 2000}) {
      for (int index = 0; index < count; ++index) {
        const std::int64_t key = make_key(random());
        ASSERT_EQ(table.change_row(key).is_new, expected.insert(key).second) << key;
      }
      expect_keys(table, expected);
    }
    const auto is_erased = [](std::int64_t key) { return key % 100 < 70; };
    table.erase_rows([](const Chunk& /*chunk*/) { return true; },
                     [&](Chunk& chunk) {
                       std::erase_if(chunk.rows, [&](auto row) { return is_erased(row.key); });
                     });
    std::erase_if(expected, is_erased);
    expect_keys(table, expected);
  }
}

}  // namespace
}  // namespace vrlog::vsr
