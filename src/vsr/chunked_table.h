#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <span>
#include <vector>

#include "vsr/frozen_state.h"

namespace vrlog::vsr {

// Returns whether object may be changed, although other threads may have shared it until now.
template <typename Object>
bool is_exclusive(const std::shared_ptr<Object>& object) {
  if (object.use_count() > 1) return false;
  // use_count orders nothing. Dropping a reference follows the reads of the former owners.
  std::shared_ptr<Object>(object).reset();
  return true;
}

// A sorted table whose frozen copies share its chunks. A change copies a chunk that is shared, so
// no thread writes what another one reads.
//
// Chunk has a member `std::vector<Row> rows`, and a constructor (source, rows) that builds a chunk
// from some rows of source. Row has the members `key` and `StateGeneration generation`.
template <typename Chunk>
class ChunkedTable {
 public:
  using Row = typename decltype(Chunk::rows)::value_type;
  using Key = decltype(Row::key);

  struct ReadableRow {
    const Chunk* chunk = nullptr;
    const Row* row = nullptr;
  };

  // Valid until the next change of the table.
  struct WritableRow {
    Chunk& chunk;
    Row& row;
    bool is_new = false;
  };

  ChunkedTable() = default;
  ChunkedTable(ChunkedTable&&) noexcept = default;
  ChunkedTable& operator=(ChunkedTable&&) noexcept = default;

  // The result must not be changed.
  ChunkedTable freeze_table() {
    ChunkedTable frozen(*this);
    ++generation_;
    return frozen;
  }

  std::size_t get_row_count() const { return row_count_; }
  StateGeneration get_generation() const { return generation_; }
  bool has_removal_after(StateGeneration generation) const {
    return removal_generation_ > generation;
  }

  // Returns null pointers if no row has key.
  ReadableRow find_row(const Key& key) const {
    if (links_.empty()) return {};
    const std::size_t index = find_link_index(key);
    const Chunk& chunk = *links_[index].chunk;
    const auto row = chunk.rows.begin() + find_row_index(index, key);
    return row != chunk.rows.end() && row->key == key ? ReadableRow{&chunk, &*row} : ReadableRow{};
  }

  // Starts loading the rows of keys into the processor's cache, so that their misses overlap.
  void prefetch_rows(std::span<const Key> keys) const {
    if (links_.empty()) return;
    absl::InlinedVector<std::size_t, 16> link_indexes;
    for (const Key& key : keys)
      __builtin_prefetch(links_[link_indexes.emplace_back(find_link_index(key))].chunk.get());
    for (auto index = link_indexes.begin(); const Key& key : keys) {
      __builtin_prefetch(links_[*index].chunk->rows.data() + estimate_row_index(*index, key));
      ++index;
    }
  }

  // Inserts the row if it is absent, and marks it as changed.
  WritableRow change_row(const Key& key) {
    if (links_.empty()) links_.push_back({key, generation_, std::make_shared<Chunk>()});
    std::size_t index = find_link_index(key);
    if (links_[index].chunk->rows.size() >= kMaxChunkRowCount) {
      split_chunk(index, key);
      index = find_link_index(key);
    }
    Chunk& chunk = make_writable(links_[index]);
    std::vector<Row>& rows = chunk.rows;
    auto row = rows.begin() + find_row_index(index, key);
    const bool is_new = row == rows.end() || row->key != key;
    if (is_new) {
      const std::ptrdiff_t row_index = row - rows.begin();
      if (rows.size() == rows.capacity()) rows.reserve(rows.size() + 1 + (rows.size() / 4));
      row = rows.insert(rows.begin() + row_index, Row{.key = key});
      ++row_count_;
    }
    row->generation = generation_;
    return {chunk, *row, is_new};
  }

  // Calls update(row) for every row, and marks it as changed if that returns true.
  void update_rows(auto update) {
    for (Link& link : links_) {
      for (Row& row : make_writable(link).rows) {
        if (update(row)) row.generation = generation_;
      }
    }
  }

  // Calls should_erase(chunk) once for each chunk.
  void erase_chunks(auto should_erase) {
    std::erase_if(links_, [&](const Link& link) {
      if (!should_erase(std::as_const(*link.chunk))) return false;
      row_count_ -= link.chunk->rows.size();
      removal_generation_ = generation_;
      return true;
    });
  }

  // Calls erase(chunk), which may erase rows, for each chunk that satisfies may_match(chunk).
  void erase_rows(auto may_match, auto erase) {
    for (Link& link : links_) {
      if (!may_match(std::as_const(*link.chunk))) continue;
      Chunk& chunk = make_writable(link);
      const std::size_t old_count = chunk.rows.size();
      erase(chunk);
      if (chunk.rows.size() == old_count) continue;
      row_count_ -= old_count - chunk.rows.size();
      removal_generation_ = generation_;
      if (chunk.rows.size() > chunk.rows.capacity() / 2) continue;
      link.chunk = chunk.rows.empty() ? nullptr : std::make_shared<Chunk>(chunk, chunk.rows);
    }
    std::erase_if(links_, [](const Link& link) { return link.chunk == nullptr; });
  }

  // Calls visit(chunk, row) in key order, for the rows that changed after generation.
  void visit_rows(StateGeneration generation, auto visit) const {
    for (const Link& link : links_) {
      if (link.generation <= generation) continue;
      for (const Row& row : link.chunk->rows) {
        if (row.generation > generation) visit(std::as_const(*link.chunk), row);
      }
    }
  }

  // Calls visit(row) in key order, from first_key on, until it returns false.
  void visit_rows_from(const Key& first_key, auto visit) const {
    if (links_.empty()) return;
    for (std::size_t index = find_link_index(first_key); index < links_.size(); ++index) {
      for (const Row& row : links_[index].chunk->rows) {
        if (row.key >= first_key && !visit(row)) return;
      }
    }
  }

  std::uint32_t count_rows(StateGeneration generation) const {
    std::uint32_t count = 0;
    visit_rows(generation, [&](const Chunk& /*chunk*/, const Row& /*row*/) { ++count; });
    return count;
  }

 private:
  static constexpr std::size_t kMaxChunkRowCount = 128;

  struct Link {
    // The lowest key that belongs to the chunk. The first link takes all lower keys too.
    Key min_key;
    // That of the chunk's last change. No frozen copy shares a chunk of the current generation.
    StateGeneration generation;
    std::shared_ptr<Chunk> chunk;
  };

  ChunkedTable(const ChunkedTable&) = default;

  std::size_t find_link_index(const Key& key) const {
    const auto second = std::next(links_.begin());
    return std::ranges::upper_bound(second, links_.end(), key, {}, &Link::min_key) - second;
  }

  // Assumes that the keys of the chunk are evenly spaced. The result is 0 for an empty chunk.
  std::ptrdiff_t estimate_row_index(std::size_t link_index, const Key& key) const
    requires std::integral<Key>
  {
    const Link& link = links_[link_index];
    const std::vector<Row>& rows = link.chunk->rows;
    if (rows.empty()) return 0;
    const auto min_key = static_cast<double>(link_index > 0 ? link.min_key : rows.front().key);
    const double end_key = link_index + 1 < links_.size()
                               ? static_cast<double>(links_[link_index + 1].min_key)
                               : static_cast<double>(rows.back().key) + 1;
    const auto count = static_cast<double>(rows.size());
    const double index =
        (static_cast<double>(key) - min_key) * count / std::max(end_key - min_key, 1.0);
    return static_cast<std::ptrdiff_t>(std::clamp(index, 0.0, count - 1));
  }

  // Returns the number of the chunk's rows that precede key. The search widens from an estimate,
  // because each step of a binary search over the whole chunk misses the cache.
  std::ptrdiff_t find_row_index(std::size_t link_index, const Key& key) const {
    const std::vector<Row>& rows = links_[link_index].chunk->rows;
    auto first = rows.begin();
    auto last = rows.end();
    if constexpr (std::integral<Key>) {
      first = last = rows.begin() + estimate_row_index(link_index, key);
      for (std::ptrdiff_t step = 1; first != rows.begin() && first->key > key; step *= 2)
        last = std::exchange(first, first - std::min(step, first - rows.begin()));
      for (std::ptrdiff_t step = 1; last != rows.end() && last->key < key; step *= 2)
        first = std::exchange(last, last + std::min(step, rows.end() - last));
    }
    return std::ranges::lower_bound(first, last, key, {}, &Row::key) - rows.begin();
  }

  Chunk& make_writable(Link& link) {
    if (std::exchange(link.generation, generation_) != generation_ && !is_exclusive(link.chunk))
      link.chunk = std::make_shared<Chunk>(*link.chunk, link.chunk->rows);
    return *link.chunk;
  }

  // Keys that arrive in increasing order leave chunks that are nearly full.
  void split_chunk(std::size_t index, const Key& next_key) {
    const std::shared_ptr<Chunk> source = std::move(links_[index].chunk);
    const std::vector<Row>& rows = source->rows;
    const auto middle = rows.end() - (std::ssize(rows) / (next_key > rows.back().key ? 8 : 2));
    links_[index].generation = generation_;
    links_[index].chunk = std::make_shared<Chunk>(*source, std::vector(rows.begin(), middle));
    links_.insert(links_.begin() + static_cast<std::ptrdiff_t>(index + 1),
                  {middle->key, generation_,
                   std::make_shared<Chunk>(*source, std::vector(middle, rows.end()))});
  }

  std::vector<Link> links_;
  std::size_t row_count_ = 0;
  StateGeneration generation_{1};
  StateGeneration removal_generation_;
};

}  // namespace vrlog::vsr
