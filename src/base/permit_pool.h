#pragma once

#include <cstddef>
#include <memory>

namespace vrlog {

// The right to use one unit of a limited resource, or null. Destroying it returns the right, on any
// thread and also after its pool is gone. A copy counts as another permit.
using Permit = std::shared_ptr<void>;

// Counts the permits that it has issued and that still exist.
class PermitPool {
 public:
  // Returns null if max_count permits exist.
  Permit acquire_permit(std::size_t max_count) const {
    return get_permit_count() < max_count ? counter_ : nullptr;
  }
  std::size_t get_permit_count() const { return counter_.use_count() - 1; }

 private:
  Permit counter_ = std::make_shared<bool>();
};

}  // namespace vrlog
