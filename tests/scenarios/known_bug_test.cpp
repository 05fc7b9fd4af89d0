#include "known_bug.h"

#include <stdexcept>

namespace vrlog {
namespace {

TEST(KnownBug, ExcusesFailedAssertions) {
  expect_known_bug(1, [] { ADD_FAILURE(); });
  expect_known_bug(1, [] { FAIL(); });
}

TEST(KnownBug, FailsIfSymptomDoesNotShow) {
  EXPECT_NONFATAL_FAILURE(expect_known_bug(1, [] { SUCCEED(); }), "did not show");
  EXPECT_NONFATAL_FAILURE(expect_known_bug(1, [] { GTEST_SKIP(); }), "did not show");
}

TEST(KnownBug, ExcusesNoException) {
  EXPECT_THROW(expect_known_bug(1, [] { throw std::runtime_error("set-up"); }), std::runtime_error);
}

TEST(KnownBug, ExcusesNoLaterFailure) {
  const auto fail_after_symptom = [] {
    expect_known_bug(1, [] { ADD_FAILURE() << "symptom"; });
    ADD_FAILURE() << "teardown";
  };
  EXPECT_NONFATAL_FAILURE(fail_after_symptom(), "teardown");
}

}  // namespace
}  // namespace vrlog
