#pragma once

#include <absl/functional/function_ref.h>

#include "base/result.h"
#include "format/features.h"
#include "kafka/coordinator/state.h"
#include "kafka/transaction/transaction_state.h"
#include "vsr/chunked_table.h"

namespace vrlog::kafka {

// Returns those of topics, which is sorted, for which group has an offset.
std::vector<TopicId> find_committed_topics(const GroupContent& group,
                                           const std::vector<TopicId>& topics);

// The applied state of one coordinator partition. Frozen copies share each group until it changes.
class CoordinatorState final : public vsr::FrozenState {
 public:
  // chain is a whole CoordinatorSnapshot and then its deltas.
  static Result<CoordinatorState> decode_snapshots(const std::vector<Buffer>& chain,
                                                   FormatVersion version);
  std::shared_ptr<const vsr::FrozenState> freeze_state();
  vsr::StateGeneration get_generation() const override { return table_.get_generation(); }
  bool can_encode_delta(vsr::StateGeneration parent) const override {
    return !table_.has_removal_after(parent) && !transactions_.has_removal_after(parent);
  }
  Buffer encode_snapshot(FormatVersion version, vsr::StateGeneration parent) const override;

  void apply_change(GroupChanged change);
  void apply_change(OffsetsCommitted change);
  void apply_change(const GroupDeleted& change);
  void apply_change(const HourElapsed& change);
  void apply_change(const OffsetsDeleted& change);
  void apply_change(const MemberSynced& change);
  void apply_change(TransactionChanged change) { transactions_.apply_change(std::move(change)); }
  void apply_change(OffsetProducerChanged change) { transactions_.apply_change(std::move(change)); }
  void record_view(const format::Entry& entry) { transactions_.record_view(entry); }
  // For a revert below Feature::kTransactions.
  void clear_transactions() { transactions_.clear_state(); }
  // For a revert below Feature::kMemberSyncState.
  void clear_pending_syncs();

  std::size_t get_group_count() const { return table_.get_row_count(); }
  // How many of those groups hold the deleted offsets of another.
  std::size_t get_deleted_copy_count() const { return deleted_copy_count_; }
  // The encoded size of the groups' records, offsets and origins.
  std::size_t get_content_size() const { return total_.size; }
  // The sum of the rows' checksums.
  Checksum get_checksum() const { return Checksum{total_.checksum + transactions_.get_checksum()}; }
  const TransactionState& get_transactions() const { return transactions_; }
  // The result is valid until the next change, or null.
  const GroupContent* find_group(const std::string& group_id) const;
  // The group must exist.
  std::uint32_t get_idle_hours(const std::string& group_id) const {
    return table_.find_row(group_id).row->idle_hours;
  }
  // Visits up to max_count groups in order, from first_id on. Returns the ID of the next, if any.
  std::optional<std::string> visit_groups(
      const std::string& first_id, std::size_t max_count,
      absl::FunctionRef<void(const std::string&, const GroupContent&)> visit) const;
  // The topics that have a committed offset, in order.
  std::vector<TopicId> list_topics() const;
  // Returns whether commit adds a partition to its group, or longer metadata.
  bool adds_content(const OffsetsCommitted& commit) const;
  protocol::DescribedGroup describe_group(const std::string& group_id) const;
  std::vector<protocol::ListedGroup> list_groups() const;

 private:
  // The sums of the encoded sizes and of the checksums of some parts of the state, modulo 2^64.
  struct Summary {
    std::size_t size = 0;
    std::uint64_t checksum = 0;

    void replace_part(Summary old_part, Summary new_part) {
      size += new_part.size - old_part.size;
      checksum += new_part.checksum - old_part.checksum;
    }
  };

  struct Row {
    // The group ID.
    std::string key;
    vsr::StateGeneration generation;
    Checksum key_checksum;
    std::shared_ptr<GroupContent> content;
    // The parts are the record, and each offset with its partition and origin.
    Summary content_summary;
    std::uint32_t idle_hours = 0;
    // These let a scan of all rows avoid a cache miss for each content.
    bool has_members = false;
    bool has_offsets = false;
  };

  struct Chunk {
    std::vector<Row> rows;

    Chunk() = default;
    Chunk(const Chunk& /*source*/, std::vector<Row> source_rows) : rows(std::move(source_rows)) {}
  };

  static Summary summarize_values(const auto&... values);
  static Summary summarize_offset(const GroupContent& content, GroupId partition);
  static Summary summarize_record(const GroupRecord& record);
  static Summary summarize_row(const Row& row);
  // Calls change(row) with content that no frozen copy shares. It creates the group if needed.
  void change_group(const std::string& group_id, absl::FunctionRef<void(Row&)> change);
  static void set_record(Row& row, GroupRecord record);
  void set_offset(Row& row, GroupId partition, CommittedOffset offset, const CommitOrigin& origin);
  // The row has no offset yet.
  void load_offsets(Row& row, OffsetMap offsets, OriginMap origins);
  OffsetMap::iterator erase_offset(Row& row, OffsetMap::iterator offset);
  void erase_offsets(Row& row, const std::vector<TopicId>& topics);
  void erase_topics(const std::vector<TopicId>& topics);
  void erase_groups(auto may_match, auto should_erase);
  void decrement_offset_count(TopicId topic);

  vsr::ChunkedTable<Chunk> table_;
  TransactionState transactions_;
  // A frozen copy has none of these.
  std::size_t deleted_copy_count_ = 0;
  Summary total_;
  std::map<TopicId, std::size_t> offset_counts_;
};

}  // namespace vrlog::kafka
