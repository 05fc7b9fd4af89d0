#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include <algorithm>
#include <functional>
#include <iterator>
#include <utility>
#include <vector>

#include "base/check.h"

// Containers whose copies share their unchanged chunks, also between threads. A copy costs one
// reference for each chunk, and a change copies at most one chunk. Every change invalidates all
// iterators and references.
namespace vrlog {

template <typename Element>
class SharedChunks {
 protected:
  static constexpr std::size_t kMaxChunkSize = 64;

  // Unlike that of std::shared_ptr, this use_count is an acquire load.
  struct Chunk : boost::intrusive_ref_counter<Chunk> {
    // Never empty.
    std::vector<Element> elements;
  };
  using ChunkPointer = boost::intrusive_ptr<Chunk>;

 public:
  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming)
    using iterator_category = std::forward_iterator_tag;
    using value_type = Element;
    using difference_type = std::ptrdiff_t;
    using pointer = const Element*;
    using reference = const Element&;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    Iterator(const ChunkPointer* chunk, std::size_t index) : chunk_(chunk), index_(index) {}

    const Element& operator*() const { return (*chunk_)->elements[index_]; }
    const Element* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index_ == (*chunk_)->elements.size()) skip_chunk();
      return *this;
    }
    Iterator operator++(int) { return std::exchange(*this, std::next(*this)); }
    bool operator==(const Iterator&) const = default;

    void skip_chunk() { *this = {chunk_ + 1, 0}; }

   private:
    const ChunkPointer* chunk_ = nullptr;
    std::size_t index_ = 0;
  };

  Iterator begin() const { return {chunks_.data(), 0}; }
  Iterator end() const { return {chunks_.data() + chunks_.size(), 0}; }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 protected:
  std::vector<Element>& get_mutable_chunk(std::size_t index) {
    if (chunks_[index]->use_count() > 1) chunks_[index] = new Chunk(*chunks_[index]);
    return chunks_[index]->elements;
  }

  // NOLINTBEGIN(misc-non-private-member-variables-in-classes)
  std::vector<ChunkPointer> chunks_;
  std::size_t size_ = 0;
  // NOLINTEND(misc-non-private-member-variables-in-classes)
};

template <typename Element>
class SharedVector : public SharedChunks<Element> {
  using Base = SharedChunks<Element>;
  using Base::chunks_;
  using Base::kMaxChunkSize;
  using Base::size_;

 public:
  const Element& operator[](std::size_t index) const {
    return chunks_[index / kMaxChunkSize]->elements[index % kMaxChunkSize];
  }
  const Element& at(std::size_t index) const {
    CHECK(index < size_, "index={} size={}", index, size_);
    return (*this)[index];
  }
  const Element& front() const { return at(0); }

  // An index that equals size() appends element.
  void set_element(std::size_t index, Element element) {
    CHECK(index <= size_, "index={} size={}", index, size_);
    if (index / kMaxChunkSize == chunks_.size()) chunks_.emplace_back(new typename Base::Chunk);
    std::vector<Element>& elements = this->get_mutable_chunk(index / kMaxChunkSize);
    if (index < size_) {
      elements[index % kMaxChunkSize] = std::move(element);
    } else {
      elements.push_back(std::move(element));
      ++size_;
    }
  }

  // Calls callback(index) for each element that previous lacks or has with another value.
  void for_each_difference(const SharedVector& previous, auto callback) const {
    for (std::size_t chunk = 0; chunk < chunks_.size(); ++chunk) {
      if (chunk < previous.chunks_.size() && chunks_[chunk] == previous.chunks_[chunk]) continue;
      const std::size_t end_index = std::min(size_, (chunk + 1) * kMaxChunkSize);
      for (std::size_t index = chunk * kMaxChunkSize; index < end_index; ++index) {
        if (index >= previous.size_ || (*this)[index] != previous[index]) callback(index);
      }
    }
  }
};

// Ordered by key.
template <typename Key, typename Value>
class SharedMap : public SharedChunks<std::pair<Key, Value>> {
  using Entry = std::pair<Key, Value>;
  using Base = SharedChunks<Entry>;
  using Base::chunks_;
  using Base::kMaxChunkSize;
  using Base::size_;

 public:
  using Iterator = typename Base::Iterator;

  Iterator lower_bound(const auto& key) const {
    if (chunks_.empty()) return this->end();
    const auto [chunk, index] = find_position(key);
    if (index == chunks_[chunk]->elements.size()) return this->end();
    return {&chunks_[chunk], index};
  }
  Iterator find(const auto& key) const {
    const Iterator found = lower_bound(key);
    return found != this->end() && found->first == key ? found : this->end();
  }
  bool contains(const auto& key) const { return find(key) != this->end(); }
  const Value& at(const auto& key) const {
    const Iterator found = find(key);
    CHECK(found != this->end(), "a map of size={} lacks the key", size_);
    return found->second;
  }

  void set_value(const Key& key, Value value) {
    const auto [chunk, index] = chunks_.empty() ? Position{} : find_position(key);
    if (chunks_.empty()) chunks_.emplace_back(new typename Base::Chunk);
    std::vector<Entry>& entries = this->get_mutable_chunk(chunk);
    if (index < entries.size() && entries[index].first == key) {
      entries[index].second = std::move(value);
      return;
    }
    entries.emplace(advance_by(entries.begin(), index), key, std::move(value));
    ++size_;
    if (entries.size() <= kMaxChunkSize) return;
    const auto middle = advance_by(entries.begin(), kMaxChunkSize / 2);
    chunks_.emplace(advance_by(chunks_.begin(), chunk + 1), new typename Base::Chunk)
        ->get()
        ->elements.assign(std::make_move_iterator(middle), std::make_move_iterator(entries.end()));
    entries.erase(middle, entries.end());
  }

  void erase(const auto& key) {
    if (!contains(key)) return;
    const auto [chunk, index] = find_position(key);
    std::vector<Entry>& entries = this->get_mutable_chunk(chunk);
    entries.erase(advance_by(entries.begin(), index));
    --size_;
    if (entries.empty()) chunks_.erase(advance_by(chunks_.begin(), chunk));
  }

  // Calls callback(key, previous_value, value) in order for each key whose value differs. A pointer
  // is null if that map lacks the key.
  void for_each_difference(const SharedMap& previous, auto callback) const {
    const Value* const absent = nullptr;
    Iterator old_entry = previous.begin();
    for (Iterator entry = this->begin(); entry != this->end() || old_entry != previous.end();) {
      if (entry == this->end() ||
          (old_entry != previous.end() && old_entry->first < entry->first)) {
        callback(old_entry->first, &old_entry->second, absent);
        ++old_entry;
      } else if (old_entry == previous.end() || entry->first < old_entry->first) {
        callback(entry->first, absent, &entry->second);
        ++entry;
      } else if (&*entry == &*old_entry) {
        entry.skip_chunk();
        old_entry.skip_chunk();
      } else {
        if (entry->second != old_entry->second)
          callback(entry->first, &old_entry->second, &entry->second);
        ++entry;
        ++old_entry;
      }
    }
  }

 private:
  // The indexes of a chunk and of an entry in it.
  using Position = std::pair<std::size_t, std::size_t>;

  static auto advance_by(auto iterator, std::size_t count) {
    return iterator + static_cast<std::ptrdiff_t>(count);
  }

  // Returns where key is or belongs. Requires a chunk.
  Position find_position(const auto& key) const {
    const auto chunk = std::partition_point(
        chunks_.begin(), chunks_.end() - 1,
        [&](const auto& candidate) { return candidate->elements.back().first < key; });
    const std::vector<Entry>& entries = (*chunk)->elements;
    const auto entry = std::partition_point(entries.begin(), entries.end(),
                                            [&](const Entry& other) { return other.first < key; });
    return {chunk - chunks_.begin(), entry - entries.begin()};
  }
};

}  // namespace vrlog
