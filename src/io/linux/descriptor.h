#pragma once

#include <cerrno>
#include <string_view>
#include <utility>

#include "base/result.h"

namespace vrlog::io {

// Owns a file descriptor.
class Descriptor {
 public:
  Descriptor() = default;
  explicit Descriptor(int number) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(other.release()) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    const Descriptor previous(std::exchange(number_, other.release()));
    return *this;
  }
  ~Descriptor();

  int get() const { return number_; }
  int release() { return std::exchange(number_, -1); }
  explicit operator bool() const { return number_ >= 0; }

 private:
  int number_ = -1;
};

// Returns "<operation> <subject>: <text of error_number>", with the matching ErrorCode.
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation,
                                                      std::string_view subject,
                                                      int error_number = errno);

// Takes the result of a system call that returns a new descriptor or sets errno.
Result<Descriptor> own_descriptor(int number, std::string_view operation, std::string_view subject);

}  // namespace vrlog::io
