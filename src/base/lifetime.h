#pragma once

#include <memory>
#include <utility>

namespace vrlog {

// A member that cancels its owner's pending callbacks when the owner is destroyed.
// The callbacks must run on the thread that destroys the owner.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  // Returns a callable that calls callback while this Lifetime exists, and otherwise does nothing.
  template <typename Callback>
  auto guard_callback(Callback callback) const {
    return [token = std::weak_ptr<bool>(token_),
            callback = std::move(callback)]<typename... Values>(Values&&... values) mutable {
      if (!token.expired()) callback(std::forward<Values>(values)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace vrlog
