#pragma once

#include <memory>
#include <mutex>
#include <vector>

namespace vrlog::storage {

// Reuses the most recently released objects. It is thread-safe, and objects may outlive it.
template <typename Object>
class ObjectPool {
 public:
  explicit ObjectPool(std::size_t max_free_count) : max_free_count_(max_free_count) {}

  // Returns a free object, or else the result of create_object().
  std::shared_ptr<Object> acquire_object(auto create_object) {
    std::unique_ptr<Object> object = take_free_object();
    if (!object) object = std::make_unique<Object>(create_object());
    return {object.release(), [list = free_list_, max_count = max_free_count_](Object* pointer) {
              std::unique_ptr<Object> released(pointer);
              const std::lock_guard lock(list->mutex);
              if (list->objects.size() < max_count) list->objects.push_back(std::move(released));
            }};
  }

 private:
  struct FreeList {
    std::mutex mutex;
    std::vector<std::unique_ptr<Object>> objects;
  };

  std::unique_ptr<Object> take_free_object() {
    const std::lock_guard lock(free_list_->mutex);
    if (free_list_->objects.empty()) return nullptr;
    std::unique_ptr<Object> object = std::move(free_list_->objects.back());
    free_list_->objects.pop_back();
    return object;
  }

  std::size_t max_free_count_;
  std::shared_ptr<FreeList> free_list_ = std::make_shared<FreeList>();
};

}  // namespace vrlog::storage
