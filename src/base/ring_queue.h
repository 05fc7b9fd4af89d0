#pragma once

#include <boost/circular_buffer.hpp>

namespace vrlog {

// An unbounded queue that, unlike std::deque, allocates nothing while it is unused or steady.
// push_element invalidates all references to elements.
template <typename Element>
struct RingQueue : boost::circular_buffer<Element> {
  RingQueue() = default;

  template <typename Value = Element>
  Element& push_element(Value&& value) {
    grow_if_full();
    this->push_back(std::forward<Value>(value));
    return this->back();
  }

  void prepend_element(Element element) {
    grow_if_full();
    this->push_front(std::move(element));
  }

  Element pop_element() {
    Element element = std::move(this->front());
    this->pop_front();
    return element;
  }

  // Releases the memory that a burst has left in an empty queue.
  void shrink_if_empty() {
    constexpr std::size_t kMaxIdleCapacity = 6;
    if (this->empty() && this->capacity() > kMaxIdleCapacity) this->set_capacity(0);
  }

 private:
  void grow_if_full() {
    if (this->full()) this->set_capacity((2 * this->size()) + 2);
  }
};

}  // namespace vrlog
