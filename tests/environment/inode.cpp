#include "environment/inode.h"

namespace vrlog::environment {
namespace {

void apply_entry_changes(const Inode::Entries& changes, Inode::Entries& entries) {
  for (const auto& [name, inode] : changes) {
    if (inode) {
      entries[name] = inode;
    } else {
      entries.erase(name);
    }
  }
}

bool should_keep_change(PowerLossMode mode, Random& random) {
  return mode == PowerLossMode::kKeepAll ||
         (mode != PowerLossMode::kDropAll && random.generate_bool(0.4));
}

}  // namespace

void Inode::write_at(std::uint64_t position, Bytes bytes, bool is_durable) {
  if (bytes.empty()) return;
  content_.write_at(position, bytes);
  if (device_content_) device_content_->write_at(position, bytes);
  std::erase_if(unreadable_sectors, [&](std::uint64_t sector) {
    return sector >= position / kSectorSize && sector * kSectorSize < position + bytes.size();
  });
  if (is_durable && file_changes_.empty() && !device_content_) {
    durable_content_.share_range(content_, position, bytes.size());
  } else {
    file_changes_.push_back({position, Buffer::copy_from(bytes), is_durable});
  }
}

void Inode::set_size(std::uint64_t size) {
  content_.set_size(size);
  if (device_content_) device_content_->set_size(size);
  file_changes_.push_back({.position = size});
}

void Inode::change_entries(Entries changes, std::shared_ptr<Outcome> outcome) {
  apply_entry_changes(changes, entries_);
  directory_changes_.emplace_back(std::move(changes), std::move(outcome));
}

void Inode::sync_changes() {
  for (const FileChange& change : std::exchange(file_changes_, {})) persist_change(change);
  for (auto& [changes, outcome] : std::exchange(directory_changes_, {})) {
    if (outcome->source_directory != this) outcome->is_kept = true;
    // The changes after an undecided one stay queued, so that a power loss applies them in order.
    if (outcome->is_kept.has_value() && directory_changes_.empty()) {
      apply_entry_changes(changes, durable_entries_);
    } else {
      directory_changes_.emplace_back(std::move(changes), std::move(outcome));
    }
  }
}

void Inode::fail_sync(PowerLossMode mode, Random& random) {
  decide_file_changes(mode, random);
  file_changes_.clear();
  durable_content_.set_size(content_.get_size());
  device_content_ = durable_content_;
}

void Inode::garble_sector(std::uint64_t sector, Random& random) {
  const std::uint64_t position = std::min(sector * kSectorSize, durable_content_.get_size());
  std::vector<std::uint8_t> bytes(std::min(kSectorSize, durable_content_.get_size() - position));
  random.fill_bytes(bytes);
  durable_content_.write_at(position, bytes);
}

void Inode::persist_change(const FileChange& change) {
  if (change.bytes.empty()) {
    durable_content_.set_size(change.position);
  } else {
    durable_content_.write_at(change.position, change.bytes);
  }
}

// Persists the sectors before torn_sector, a random subset of the sectors, or all the others.
void Inode::persist_torn_write(const FileChange& change, PowerLossMode mode, Random& random) {
  const std::uint64_t end = change.position + change.bytes.size();
  if (end > durable_content_.get_size() && random.generate_bool()) durable_content_.set_size(end);
  const std::uint64_t torn_sector = random.generate_between(change.position, end - 1) / kSectorSize;
  const bool is_sequential = random.generate_bool();
  const double keep_probability = random.generate_bool() ? 0.5 : 1.0;
  for (std::uint64_t position = change.position; position < end;) {
    const std::uint64_t sector = position / kSectorSize;
    const std::size_t length = std::min(end, (sector + 1) * kSectorSize) - position;
    const Bytes bytes = Bytes(change.bytes).subspan(position - change.position, length);
    if (sector == torn_sector && mode != PowerLossMode::kTearSectors && random.generate_bool()) {
      std::vector<std::uint8_t> prefix(bytes.data(), bytes.data() + random.generate_below(length));
      if (random.generate_bool(0.25)) random.fill_bytes(prefix);
      durable_content_.write_at(position, prefix);
      if (mode == PowerLossMode::kTearWholeSector && random.generate_bool())
        garble_sector(sector, random);
    } else if (is_sequential
                   ? sector < torn_sector
                   : random.generate_bool(sector == torn_sector ? 0.5 : keep_probability)) {
      durable_content_.write_at(position, bytes);
    }
    position += length;
  }
}

void Inode::decide_file_changes(PowerLossMode mode, Random& random) {
  for (const FileChange& change : file_changes_) {
    if (mode == PowerLossMode::kGarbleFirstByte && !change.is_durable && !change.bytes.empty()) {
      persist_change(change);
      const std::array garbled{static_cast<std::uint8_t>(~*change.bytes.data())};
      durable_content_.write_at(change.position, garbled);
    } else if (mode == PowerLossMode::kGarbleFirstSector ||
               mode == PowerLossMode::kGarbleAnySector) {
      persist_change(change);
      if (change.is_durable || change.bytes.empty()) continue;
      const std::uint64_t start =
          mode == PowerLossMode::kGarbleAnySector ? random.generate_below(change.bytes.size()) : 0;
      garble_sector((change.position + start) / kSectorSize, random);
    } else if (change.is_durable || should_keep_change(mode, random)) {
      persist_change(change);
    } else if (mode != PowerLossMode::kDropAll && !change.bytes.empty() &&
               random.generate_bool(0.6)) {
      persist_torn_write(change, mode, random);
    }
  }
}

void Inode::lose_power(PowerLossMode mode, Random& random) {
  decide_file_changes(mode, random);
  if (!file_changes_.empty() || device_content_) content_ = durable_content_;
  device_content_.reset();
  file_changes_.clear();

  for (const auto& [changes, outcome] : std::exchange(directory_changes_, {})) {
    if (!outcome->is_kept.has_value()) outcome->is_kept = should_keep_change(mode, random);
    if (*outcome->is_kept) apply_entry_changes(changes, durable_entries_);
  }
  entries_ = durable_entries_;
  is_linked = true;
  for (const auto& [name, inode] : entries_) inode->lose_power(mode, random);
}

std::shared_ptr<Inode> Inode::clone_tree() const {
  auto clone = std::make_shared<Inode>(is_directory, identity);
  clone->content_ = content_;
  clone->durable_content_ = content_;
  for (const auto& [name, inode] : entries_) clone->entries_[name] = inode->clone_tree();
  clone->durable_entries_ = clone->entries_;
  return clone;
}

}  // namespace vrlog::environment
