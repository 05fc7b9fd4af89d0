#pragma once

#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/check.h"

namespace vrlog {

class TemporaryDirectory {
 public:
  // The default parent is the build directory, because /tmp may not support O_DIRECT.
  explicit TemporaryDirectory(const std::filesystem::path& parent = {})
      : path_(parent / "vrlog-test-XXXXXX") {
    CHECK(::mkdtemp(path_.data()) != nullptr, "cannot create path={}", path_);
  }
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

  const std::string& get_path() const { return path_; }
  std::string get_path(const std::string& name) const { return path_ + "/" + name; }

 private:
  std::string path_;
};

}  // namespace vrlog
