#include "control/policy/group_classes.h"

#include <algorithm>

namespace vrlog::control {
namespace {

GroupClass make_class(const absl::btree_set<GroupId>& groups) {
  return {.first_group = *groups.begin(), .group_count = groups.size()};
}

}  // namespace

void GroupClasses::set_signature(GroupId group, const Signature& signature,
                                 std::span<const NodeId> nodes) {
  Entry*& entry = classes_by_group_[group];
  if (entry != nullptr && entry->first == signature) return;
  if (entry != nullptr) remove_member(*entry, group);
  const auto [found, is_new] = classes_.try_emplace(signature);
  entry = &*found;
  entry->second.groups.insert(group);
  if (!is_new) return;
  entry->second.nodes.assign(nodes.begin(), nodes.end());
  for (const NodeId node : nodes) classes_by_node_[node].insert(entry);
}

void GroupClasses::remove_group(GroupId group) {
  if (const auto removed = classes_by_group_.extract(group))
    remove_member(*removed.mapped(), group);
}

void GroupClasses::remove_member(Entry& entry, GroupId group) {
  entry.second.groups.erase(group);
  if (!entry.second.groups.empty()) return;
  for (const NodeId node : entry.second.nodes) classes_by_node_[node].erase(&entry);
  classes_.erase(classes_.find(entry.first));
}

std::vector<GroupClass> GroupClasses::list_classes() const {
  std::vector<GroupClass> classes;
  classes.reserve(classes_.size());
  for (const auto& [signature, members] : classes_) classes.push_back(make_class(members.groups));
  std::ranges::sort(classes, {}, &GroupClass::first_group);
  return classes;
}

std::vector<GroupClass> GroupClasses::list_classes(NodeId node) const {
  std::vector<GroupClass> classes;
  const auto found = classes_by_node_.find(node);
  if (found == classes_by_node_.end()) return classes;
  for (const Entry* entry : found->second) classes.push_back(make_class(entry->second.groups));
  std::ranges::sort(classes, {}, &GroupClass::first_group);
  return classes;
}

}  // namespace vrlog::control
