#pragma once

#include <absl/functional/function_ref.h>
#include <fmt/core.h>
#include <gtest/gtest-spi.h>

namespace vrlog {

// A strict expected failure: the test fails unless an assertion in check_symptom does.
// check_symptom asserts the correct behavior, and holds no step of the set-up. Its exceptions fail
// the test. number must be a literal, and have a row in docs/known-issues.md.
inline void expect_known_bug(int number, absl::FunctionRef<void()> check_symptom) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    check_symptom();
  }
  for (int index = 0; index < results.size(); ++index) {
    const testing::TestPartResult& result = results.GetTestPartResult(index);
    if (result.failed()) return fmt::print("known bug {}: {}\n", number, result.summary());
  }
  ADD_FAILURE() << "known bug " << number << " did not show: if it is fixed, remove "
                << "expect_known_bug and its row in docs/known-issues.md";
}

}  // namespace vrlog
