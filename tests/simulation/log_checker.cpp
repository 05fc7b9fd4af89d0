#include "log_checker.h"

namespace vrlog::simulation {
namespace {

bool contains_text(const format::Entry& entry, std::string_view text) {
  return to_string_view(entry.body).find(text) != std::string_view::npos;
}

}  // namespace

bool LogChecker::GroupLog::is_on_majority(const StoredEntry& stored) const {
  const format::Membership& membership = memberships.at(stored.entry.prepared_in.epoch);
  const std::size_t count = std::ranges::count_if(
      stored.nodes, [&](NodeId node) { return membership.find_member(node) != nullptr; });
  return count >= membership.get_majority_size();
}

void LogChecker::record_durable_entry(NodeId node, const format::Entry& entry) {
  GroupLog& log = logs_[entry.group];
  CHECK(entry.end_offset <= log.offset_limits[node],
        "offset reservation: node={} group={} stored end_offset={} above offset_limit={}", node,
        entry.group, entry.end_offset, log.offset_limits[node]);
  StoredEntry& stored = log.entries[entry.get_id()];
  if (stored.nodes.empty()) {
    stored.entry = entry;
    log.deletions.record_stored_entry(entry);
  }
  stored.nodes.insert(node);
}

void LogChecker::record_durable_state(NodeId node, const format::DurableState& state) {
  GroupLog& log = logs_[state.group];
  const auto known = log.memberships.try_emplace(state.membership.epoch, state.membership).first;
  CHECK(known->second == state.membership, "group={} has two memberships of epoch={}, on node={}",
        state.group, state.membership.epoch, node);
  log.check_members_exist(state.group);
  log.states[node] = state;
  log.offset_limits[node] = std::max(log.offset_limits[node], state.offset_limit);
  record_commit(state.group, state.checkpoint.entry, "a checkpoint");
}

void LogChecker::record_removal(NodeId node, GroupId group) {
  const format::DurableState* state = find_state(node, group);
  if (state == nullptr || group.topic > last_permanent_topic_) return;
  logs_[group].removed_replicas.insert(state->identity);
  logs_[group].check_members_exist(group);
}

void LogChecker::record_restore(NodeId node) {
  for (auto& [group, log] : logs_)
    std::erase_if(log.removed_replicas, [&](format::Member member) { return member.node == node; });
}

void LogChecker::GroupLog::check_members_exist(GroupId group) const {
  const auto& [epoch, membership] = *memberships.rbegin();
  for (const format::Member& member : membership.members) {
    CHECK(!removed_replicas.contains(member), "node={} deleted a member of epoch={} of group={}",
          member.node, epoch, group);
  }
}

void LogChecker::record_commit(GroupId group, format::EntryId id, std::string_view source) {
  GroupLog& log = logs_[group];
  const std::size_t known_count = log.committed.size();
  log.committed.resize(std::max<std::size_t>(known_count, id.op.value));
  while (id.op.value > known_count) {
    const auto found = log.entries.find(id);
    CHECK(found != log.entries.end() && log.is_on_majority(found->second),
          "promise 1: {} commits op={} of group={}, which no majority has stored", source, id.op,
          group);
    log.committed[id.op.value - 1] = &found->second.entry;
    log.deletions.record_committed_entry(found->second.entry);
    id = {.op = id.op - 1, .checksum = found->second.entry.parent};
  }
  CHECK(id.op == Op{} || log.committed[id.op.value - 1]->checksum == id.checksum,
        "promise 1: {} commits a second entry at op={} of group={}", source, id.op, group);
}

void LogChecker::check_record_committed(GroupId group, Offset offset, std::string_view text) {
  GroupLog& log = logs_[group];
  const auto committed = std::ranges::upper_bound(
      log.committed, offset, {}, [](const format::Entry* entry) { return entry->end_offset; });
  if (committed != log.committed.end()) {
    CHECK(contains_text(**committed, text),
          "promise 2: op={} of group={} lacks record={} at offset={}", (*committed)->op, group,
          text, offset);
    return;
  }
  std::vector<format::EntryId> candidates;
  for (auto next = log.entries.lower_bound({.op = Op{log.committed.size() + 1}});
       next != log.entries.end(); ++next) {
    const format::Entry& entry = next->second.entry;
    if (entry.end_offset > offset && contains_text(entry, text) &&
        log.is_on_majority(next->second)) {
      candidates.push_back(next->first);
    }
  }
  CHECK(!candidates.empty(),
        "promise 1: a client saw record={} at offset={} of group={}, which no majority has stored",
        text, offset, group);
  if (candidates.size() == 1) record_commit(group, candidates[0], "a reply to a client");
}

const format::DurableState* LogChecker::find_state(NodeId node, GroupId group) const {
  const auto log = logs_.find(group);
  if (log == logs_.end()) return nullptr;
  const auto state = log->second.states.find(node);
  return state == log->second.states.end() ? nullptr : &state->second;
}

bool LogChecker::has_stored_entry(NodeId node, GroupId group, format::EntryId id) {
  GroupLog& log = logs_[group];
  const auto found = log.entries.find(id);
  return id.op <= log.states[node].checkpoint.entry.op ||
         (found != log.entries.end() && found->second.nodes.contains(node));
}

format::EpochView LogChecker::find_highest_view(GroupId group) {
  format::EpochView view;
  for (const auto& [node, state] : logs_[group].states) {
    if (state.membership.contains(state.identity))
      view = std::max(view, {state.membership.epoch, state.view});
  }
  return view;
}

format::EntryId LogChecker::find_head_in_view(GroupId group, format::EntryId id,
                                              format::EpochView view) {
  while (id.op > Op{}) {
    const format::Entry& entry = logs_[group].entries.at(id).entry;
    if (entry.prepared_in <= view) break;
    id = {id.op - 1, entry.parent};
  }
  return id;
}

bool LogChecker::is_abandoned(GroupId group, format::EntryId id) {
  const GroupLog& log = logs_[group];
  while (id.op.value > log.committed.size()) id = {id.op - 1, log.entries.at(id).entry.parent};
  return id.op > Op{} && log.committed[id.op.value - 1]->checksum != id.checksum;
}

}  // namespace vrlog::simulation
