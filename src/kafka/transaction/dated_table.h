#pragma once

#include "base/checksum.h"
#include "format/encoder.h"
#include "kafka/coordinator/state.h"
#include "vsr/chunked_table.h"

namespace vrlog::kafka {

// A replicated map whose values are replaced whole. Frozen copies share them.
template <typename Key, typename Value>
class DatedTable {
 public:
  DatedTable freeze_table() {
    DatedTable frozen;
    frozen.table_ = table_.freeze_table();
    return frozen;
  }

  std::size_t get_row_count() const { return table_.get_row_count(); }
  // The sums of the rows' encoded sizes and checksums.
  std::size_t get_size() const { return size_; }
  std::uint64_t get_checksum() const { return checksum_; }
  bool has_removal_after(vsr::StateGeneration parent) const {
    return table_.has_removal_after(parent);
  }

  // The result is valid until the next change, or null.
  const Value* find_value(const Key& key) const {
    const Row* row = table_.find_row(key).row;
    return row != nullptr ? &row->content->value : nullptr;
  }

  // Calls visit(key, value) in order.
  void visit_values(auto visit) const {
    table_.visit_rows({},
                      [&](const Chunk&, const Row& row) { visit(row.key, row.content->value); });
  }

  // Calls visit(key, value) in order, from first_key on, until it returns false.
  void visit_values_from(const Key& first_key, auto visit) const {
    table_.visit_rows_from(first_key,
                           [&](const Row& row) { return visit(row.key, row.content->value); });
  }

  void store_value(const Key& key, DatedValue<Value> content) {
    Row& row = table_.change_row(key).row;
    subtract_row(row);
    const Buffer bytes = format::encode_value(content, partition::kTransactionVersion);
    const Buffer key_bytes = format::encode_value(key, partition::kTransactionVersion);
    row.size = key_bytes.size() + bytes.size();
    row.checksum = compute_checksum(bytes, compute_checksum(key_bytes)).value;
    row.content = std::make_shared<const DatedValue<Value>>(std::move(content));
    size_ += row.size;
    checksum_ += row.checksum;
  }

  // Erases the rows for whose DatedValue should_erase is true.
  void erase_values(auto should_erase) {
    const auto matches_row = [&](const Row& row) { return should_erase(*row.content); };
    table_.erase_rows(
        [&](const Chunk& chunk) { return std::ranges::any_of(chunk.rows, matches_row); },
        [&](Chunk& chunk) {
          std::erase_if(chunk.rows, [&](const Row& row) {
            if (!matches_row(row)) return false;
            subtract_row(row);
            return true;
          });
        });
  }

  // Writes a std::map<Key, DatedValue<Value>> of the rows that have changed after parent.
  void write_rows(auto& encoder, vsr::StateGeneration parent) const {
    encoder.write_value(table_.count_rows(parent));
    table_.visit_rows(parent, [&](const Chunk& /*chunk*/, const Row& row) {
      encoder.write_value(row.key);
      encoder.write_value(*row.content);
    });
  }

 private:
  struct Row {
    Key key{};
    vsr::StateGeneration generation;
    std::shared_ptr<const DatedValue<Value>> content;
    std::size_t size = 0;
    std::uint64_t checksum = 0;
  };

  struct Chunk {
    std::vector<Row> rows;

    Chunk() = default;
    Chunk(const Chunk& /*source*/, std::vector<Row> source_rows) : rows(std::move(source_rows)) {}
  };

  void subtract_row(const Row& row) {
    size_ -= row.size;
    checksum_ -= row.checksum;
  }

  vsr::ChunkedTable<Chunk> table_;
  // A frozen copy has neither of these.
  std::size_t size_ = 0;
  std::uint64_t checksum_ = 0;
};

}  // namespace vrlog::kafka
