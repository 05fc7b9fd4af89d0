#pragma once

#include <fmt/format.h>

#include <compare>
#include <utility>

namespace vrlog {

// An integer that converts to no other type. Tag distinguishes the instantiations.
template <typename Tag, typename Integer>
struct StrongInteger {
  Integer value = 0;

  constexpr StrongInteger() = default;
  constexpr explicit StrongInteger(Integer initial_value) : value(initial_value) {}

  constexpr auto operator<=>(const StrongInteger&) const = default;
  constexpr StrongInteger operator+(Integer count) const { return StrongInteger(value + count); }
  constexpr StrongInteger operator-(Integer count) const { return StrongInteger(value - count); }
  constexpr Integer operator-(StrongInteger other) const { return value - other.value; }
  constexpr StrongInteger& operator+=(Integer count) { return *this = *this + count; }
  constexpr StrongInteger& operator++() { return *this += 1; }

  template <typename State>
  friend State AbslHashValue(State state, StrongInteger integer) {
    return State::combine(std::move(state), integer.value);
  }
};

}  // namespace vrlog

template <typename Tag, typename Integer>
struct fmt::formatter<vrlog::StrongInteger<Tag, Integer>> : fmt::formatter<Integer> {
  auto format(vrlog::StrongInteger<Tag, Integer> integer, format_context& context) const {
    return fmt::formatter<Integer>::format(integer.value, context);
  }
};
