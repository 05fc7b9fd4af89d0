#include "kafka/coordinator/coordinator_state.h"

#include <absl/container/fixed_array.h>

#include <ranges>

#include "format/decoder.h"
#include "format/encoder.h"
#include "format/features.h"
#include "kafka/coordinator/deleted_offsets.h"

namespace vrlog::kafka {
namespace {

using namespace protocol;

// An Encoder output to memory that has room for it.
struct UncheckedOutput {
  std::uint8_t* position = nullptr;

  void append(Bytes bytes) { position = std::copy_n(bytes.data(), bytes.size(), position); }
};

}  // namespace

std::vector<TopicId> find_committed_topics(const GroupContent& group,
                                           const std::vector<TopicId>& topics) {
  std::vector<TopicId> found;
  for (const TopicId topic : topics) {
    const auto offset = group.offsets.lower_bound(GroupId{.topic = topic});
    if (offset != group.offsets.end() && offset->first.topic == topic) found.push_back(topic);
  }
  return found;
}

// A field of a later version must be added to the digest in that version only.
CoordinatorState::Summary CoordinatorState::summarize_values(const auto&... values) {
  constexpr FormatVersion kVersion = get_first_version(Feature::kIncrementalState);
  absl::FixedArray<std::uint8_t> bytes((format::get_encoded_size(values, kVersion) + ...));
  UncheckedOutput output{bytes.data()};
  format::Encoder encoder(output, kVersion);
  (encoder.write_value(values), ...);
  return {bytes.size(), compute_checksum(bytes).value};
}

CoordinatorState::Summary CoordinatorState::summarize_offset(const GroupContent& content,
                                                             GroupId partition) {
  const auto offset = content.offsets.find(partition);
  if (offset == content.offsets.end()) return {};
  return summarize_values(*offset, partition, content.origins.at(partition));
}

CoordinatorState::Summary CoordinatorState::summarize_record(const GroupRecord& record) {
  Summary summary = summarize_values(record);
  for (const auto& [member_id, member] : record.members) {
    if (member.is_sync_pending) summary.checksum += summarize_values(member_id).checksum;
  }
  return summary;
}

CoordinatorState::Summary CoordinatorState::summarize_row(const Row& row) {
  // The lengths of the two maps, and idle_hours.
  constexpr std::size_t kFixedSize = 3 * sizeof(std::uint32_t);
  std::array<std::uint8_t, sizeof(Checksum)> key_bytes{};
  boost::endian::store_little_u64(key_bytes.data(), row.key_checksum.value);
  const Checksum seed{row.content_summary.checksum + row.idle_hours};
  return {row.content_summary.size + kFixedSize, compute_checksum(key_bytes, seed).value};
}

Result<CoordinatorState> CoordinatorState::decode_snapshots(const std::vector<Buffer>& chain,
                                                            FormatVersion version) {
  CoordinatorState state;
  // The newest version of each group is the only one that is stored.
  for (auto bytes = chain.rbegin(); bytes != chain.rend(); ++bytes) {
    CoordinatorSnapshot snapshot = TRY(format::decode_value<CoordinatorSnapshot>(*bytes, version));
    state.transactions_.load_snapshot(std::move(snapshot.transactions));
    while (!snapshot.groups.empty()) {
      auto node = snapshot.groups.extract(snapshot.groups.begin());
      if (state.find_group(node.key()) != nullptr) continue;
      StoredGroup& group = node.mapped();
      if (!std::ranges::equal(std::views::keys(group.offsets), std::views::keys(group.origins))) {
        return make_error(ErrorCode::kCorruption,
                          "the offsets and origins of group_id={:?} name different partitions",
                          node.key());
      }
      state.change_group(node.key(), [&](Row& row) {
        set_record(row, std::move(group.record));
        state.load_offsets(row, std::move(group.offsets), std::move(group.origins));
        row.idle_hours = group.idle_hours;
      });
    }
  }
  return state;
}

std::shared_ptr<const vsr::FrozenState> CoordinatorState::freeze_state() {
  auto frozen = std::make_shared<CoordinatorState>();
  frozen->table_ = table_.freeze_table();
  frozen->transactions_ = transactions_.freeze_state();
  return frozen;
}

Buffer CoordinatorState::encode_snapshot(FormatVersion version, vsr::StateGeneration parent) const {
  const auto write_groups = [&](auto& output) {
    format::Encoder encoder(output, version);
    encoder.write_value(table_.count_rows(parent));
    table_.visit_rows(parent, [&](const Chunk& /*chunk*/, const Row& row) {
      encoder.write_value(row.key);
      encoder.write_value(*row.content);
      encoder.write_value(row.idle_hours);
    });
    if (has_feature(version, Feature::kTransactions))
      transactions_.write_snapshot(encoder, version, parent);
    const Result<> result = encoder.get_result();
    CHECK(result, "{}", result.error().message);
  };
  format::ByteCounter counter;
  write_groups(counter);
  BufferBuilder output(counter.size);
  write_groups(output);
  return output.finish();
}

void CoordinatorState::change_group(const std::string& group_id,
                                    absl::FunctionRef<void(Row&)> change) {
  Row& row = table_.change_row(group_id).row;
  const Summary old_summary = row.content ? summarize_row(row) : Summary{};
  if (!row.content) {
    if (is_deleted_copy(group_id)) ++deleted_copy_count_;
    row.key_checksum = compute_checksum(to_bytes(group_id));
    row.content = std::make_shared<GroupContent>();
    row.content_summary = summarize_values(row.content->record);
  } else if (!vsr::is_exclusive(row.content)) {
    row.content = std::make_shared<GroupContent>(*row.content);
  }
  change(row);
  row.has_members = !row.content->record.members.empty();
  row.has_offsets = !row.content->offsets.empty();
  total_.replace_part(old_summary, summarize_row(row));
}

void CoordinatorState::set_record(Row& row, GroupRecord record) {
  row.content_summary.replace_part(summarize_record(row.content->record), summarize_record(record));
  row.content->record = std::move(record);
}

void CoordinatorState::set_offset(Row& row, GroupId partition, CommittedOffset offset,
                                  const CommitOrigin& origin) {
  GroupContent& content = *row.content;
  const Summary old_summary = summarize_offset(content, partition);
  if (content.offsets.insert_or_assign(partition, std::move(offset)).second)
    ++offset_counts_[partition.topic];
  content.origins[partition] = origin;
  row.content_summary.replace_part(old_summary, summarize_offset(content, partition));
}

void CoordinatorState::load_offsets(Row& row, OffsetMap offsets, OriginMap origins) {
  for (auto origin = origins.begin(); const auto& offset : offsets) {
    row.content_summary.replace_part({}, summarize_values(offset, *origin++));
    ++offset_counts_[offset.first.topic];
  }
  row.content->offsets = std::move(offsets);
  row.content->origins = std::move(origins);
}

void CoordinatorState::decrement_offset_count(TopicId topic) {
  if (--offset_counts_.at(topic) == 0) offset_counts_.erase(topic);
}

OffsetMap::iterator CoordinatorState::erase_offset(Row& row, OffsetMap::iterator offset) {
  row.content_summary.replace_part(summarize_offset(*row.content, offset->first), {});
  row.content->origins.erase(offset->first);
  decrement_offset_count(offset->first.topic);
  return row.content->offsets.erase(offset);
}

void CoordinatorState::erase_offsets(Row& row, const std::vector<TopicId>& topics) {
  GroupContent& content = *row.content;
  for (const TopicId topic : topics) {
    auto offset = content.offsets.lower_bound(GroupId{.topic = topic});
    while (offset != content.offsets.end() && offset->first.topic == topic) {
      offset = erase_offset(row, offset);
    }
  }
}

void CoordinatorState::erase_topics(const std::vector<TopicId>& topics) {
  if (topics.empty()) return;
  std::vector<std::string> group_ids;
  table_.visit_rows({}, [&](const Chunk& /*chunk*/, const Row& row) {
    if (!find_committed_topics(*row.content, topics).empty()) group_ids.push_back(row.key);
  });
  for (const std::string& group_id : group_ids)
    change_group(group_id, [&](Row& row) { erase_offsets(row, topics); });
}

void CoordinatorState::erase_groups(auto may_match, auto should_erase) {
  table_.erase_rows(may_match, [&](Chunk& chunk) {
    std::erase_if(chunk.rows, [&](const Row& row) {
      if (!should_erase(row)) return false;
      if (is_deleted_copy(row.key)) --deleted_copy_count_;
      total_.replace_part(summarize_row(row), {});
      for (const auto& [partition, offset] : row.content->offsets)
        decrement_offset_count(partition.topic);
      return true;
    });
  });
}

void CoordinatorState::apply_change(const OffsetsDeleted& change) {
  if (find_group(change.group_id) == nullptr) return;
  change_group(change.group_id, [&](Row& row) {
    erase_offsets(row, change.topics);
    for (const GroupId partition : change.partitions) {
      const auto offset = row.content->offsets.find(partition);
      if (offset != row.content->offsets.end()) erase_offset(row, offset);
    }
  });
}

void CoordinatorState::apply_change(const MemberSynced& change) {
  const GroupContent* group = find_group(change.group_id);
  if (group == nullptr || !group->record.members.contains(change.member_id)) return;
  change_group(change.group_id, [&](Row& row) {
    if (std::exchange(row.content->record.members.at(change.member_id).is_sync_pending, false))
      row.content_summary.checksum -= summarize_values(change.member_id).checksum;
  });
}

void CoordinatorState::clear_pending_syncs() {
  std::vector<MemberSynced> changes;
  table_.visit_rows({}, [&](const Chunk& /*chunk*/, const Row& row) {
    for (const auto& [member_id, member] : row.content->record.members) {
      if (member.is_sync_pending) changes.push_back({row.key, member_id});
    }
  });
  for (const MemberSynced& change : changes) apply_change(change);
}

void CoordinatorState::apply_change(GroupChanged change) {
  change_group(change.group_id, [&](Row& row) {
    set_record(row, std::move(change.record));
    row.idle_hours = 0;
  });
}

void CoordinatorState::apply_change(OffsetsCommitted change) {
  change_group(change.group_id, [&](Row& row) {
    for (auto& [partition, offset] : change.offsets)
      set_offset(row, partition, std::move(offset), change.origin);
    row.idle_hours = 0;
  });
}

void CoordinatorState::apply_change(const GroupDeleted& change) {
  const Chunk* owner = table_.find_row(change.group_id).chunk;
  erase_groups([owner](const Chunk& chunk) { return &chunk == owner; },
               [&](const Row& row) { return row.key == change.group_id; });
}

void CoordinatorState::apply_change(const HourElapsed& change) {
  erase_topics(change.deleted_topics);
  transactions_.record_hour();
  table_.update_rows([this](Row& row) {
    if (row.has_members) return false;
    const Summary old_summary = summarize_row(row);
    ++row.idle_hours;
    total_.replace_part(old_summary, summarize_row(row));
    return true;
  });
  erase_groups([](const Chunk& /*chunk*/) { return true; },
               [&](const Row& row) {
                 return row.idle_hours > (row.has_offsets ? change.retention_hours : 1);
               });
}

const GroupContent* CoordinatorState::find_group(const std::string& group_id) const {
  const Row* row = table_.find_row(group_id).row;
  return row != nullptr ? row->content.get() : nullptr;
}

std::optional<std::string> CoordinatorState::visit_groups(
    const std::string& first_id, std::size_t max_count,
    absl::FunctionRef<void(const std::string&, const GroupContent&)> visit) const {
  std::optional<std::string> next_id;
  table_.visit_rows_from(first_id, [&](const Row& row) {
    if (max_count-- == 0) {
      next_id = row.key;
      return false;
    }
    visit(row.key, *row.content);
    return true;
  });
  return next_id;
}

std::vector<TopicId> CoordinatorState::list_topics() const {
  const auto topics = std::views::keys(offset_counts_);
  return {topics.begin(), topics.end()};
}

bool CoordinatorState::adds_content(const OffsetsCommitted& commit) const {
  const GroupContent* group = find_group(commit.group_id);
  return group == nullptr || std::ranges::any_of(commit.offsets, [&](const auto& entry) {
           const auto stored = group->offsets.find(entry.first);
           return stored == group->offsets.end() ||
                  entry.second.metadata.size() > stored->second.metadata.size();
         });
}

DescribedGroup CoordinatorState::describe_group(const std::string& group_id) const {
  const GroupContent* group = find_group(group_id);
  if (group == nullptr) return {.group_id = group_id, .state = "Dead"};
  const GroupRecord& record = group->record;
  const bool is_stable = record.phase == GroupPhase::kStable;
  DescribedGroup result{.group_id = group_id,
                        .state = get_phase_name(record.phase),
                        .protocol_type = record.protocol_type,
                        .protocol_name = is_stable ? record.protocol_name : ""};
  for (const auto& [member_id, member] : record.members) {
    result.members.push_back({member_id, member.instance_id, member.client_id, member.client_host});
    const Buffer* metadata = member.find_metadata(record.protocol_name);
    if (!is_stable || metadata == nullptr) continue;
    result.members.back().metadata = *metadata;
    result.members.back().assignment = member.assignment;
  }
  return result;
}

std::vector<ListedGroup> CoordinatorState::list_groups() const {
  std::vector<ListedGroup> result;
  result.reserve(get_group_count());
  table_.visit_rows({}, [&](const Chunk& /*chunk*/, const Row& row) {
    if (is_deleted_copy(row.key)) return;
    const GroupRecord& record = row.content->record;
    result.push_back({row.key, record.protocol_type, get_phase_name(record.phase)});
  });
  return result;
}

}  // namespace vrlog::kafka
