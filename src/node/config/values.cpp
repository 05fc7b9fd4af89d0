#include "node/config/values.h"

#include <absl/strings/ascii.h>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/ip/address.hpp>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>
#include <optional>
#include <ranges>
#include <span>

namespace vrlog::node {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t factor = 0;
};

// format_quantity prefers later units.
constexpr auto kDurationUnits = std::to_array<Unit>({{"ns", 1},
                                                     {"us", Duration(1us).count()},
                                                     {"ms", Duration(1ms).count()},
                                                     {"s", Duration(1s).count()},
                                                     {"min", Duration(1min).count()},
                                                     {"m", Duration(1min).count()},
                                                     {"h", Duration(1h).count()},
                                                     {"d", Duration(24h).count()}});
constexpr auto kSizeUnits = std::to_array<Unit>({{"", 1},
                                                 {"KB", 1'000},
                                                 {"MB", 1'000'000},
                                                 {"GB", 1'000'000'000},
                                                 {"TB", 1'000'000'000'000},
                                                 {"B", 1},
                                                 {"KiB", 1ULL << 10U},
                                                 {"MiB", 1ULL << 20U},
                                                 {"GiB", 1ULL << 30U},
                                                 {"TiB", 1ULL << 40U}});

std::string_view trim_spaces(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  return text;
}

std::optional<std::uint64_t> parse_quantity(std::string_view text, std::span<const Unit> units) {
  // Sums of two quantities, such as a deadline, must not overflow.
  constexpr double kQuantityLimit = 0x1p62;
  text = trim_spaces(text);
  if (text == "0") return 0;
  double number = 0;
  const auto [number_end, error] =
      std::from_chars(text.begin(), text.end(), number, std::chars_format::fixed);
  if (error != std::errc{}) return std::nullopt;
  for (const Unit& unit : units) {
    const double quantity = number * static_cast<double>(unit.factor);
    if (boost::iequals(trim_spaces({number_end, text.end()}), unit.name) && quantity >= 0 &&
        quantity < kQuantityLimit) {
      return std::llround(quantity);
    }
  }
  return std::nullopt;
}

std::string format_quantity(std::uint64_t quantity, std::span<const Unit> units) {
  if (quantity == 0) return "0";
  const auto unit = std::find_if(units.rbegin(), units.rend(), [&](const Unit& candidate) {
    return quantity % candidate.factor == 0;
  });
  return fmt::format("{}{}", quantity / unit->factor, unit->name);
}

std::optional<boost::asio::ip::address> parse_ip_address(const std::string& host) {
  boost::system::error_code error;
  const auto address = boost::asio::ip::make_address(host, error);
  return error ? std::nullopt : std::optional(address);
}

}  // namespace

Result<std::uint64_t> parse_integer(std::string_view text, std::uint64_t minimum,
                                    std::uint64_t maximum) {
  text = trim_spaces(text);
  std::uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc{} && end == text.end() && minimum <= value && value <= maximum) {
    return value;
  }
  return make_error(ErrorCode::kInvalidArgument, "expected an integer from {} to {}, found {:?}",
                    minimum, maximum, text);
}

Result<Duration> parse_duration(std::string_view text) {
  if (trim_spaces(text).ends_with('M')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} can mean minutes or months; use the unit m or d", text);
  }
  if (const auto quantity = parse_quantity(text, kDurationUnits)) return Duration(*quantity);
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a duration with a unit (us, ms, s, m, h or d), found {:?}", text);
}

std::string format_duration(Duration duration) {
  return format_quantity(duration.count(), kDurationUnits);
}

Result<std::uint64_t> parse_size(std::string_view text) {
  if (trim_spaces(text).ends_with('b') && std::ranges::any_of(text, absl::ascii_isupper)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{:?} can mean bits or bytes; write the size in bytes, with a capital B",
                      text);
  }
  if (const auto quantity = parse_quantity(text, kSizeUnits)) return *quantity;
  return make_error(ErrorCode::kInvalidArgument,
                    "expected a size in B, KiB, MiB, GiB, TiB, KB, MB, GB or TB, found {:?}", text);
}

std::string format_size(std::uint64_t size) { return format_quantity(size, kSizeUnits); }

Result<io::Address> parse_address(std::string_view text) {
  text = trim_spaces(text);
  if (const std::size_t colon = text.rfind(':'); colon != std::string_view::npos) {
    std::string host(text.substr(0, colon));
    const bool has_brackets = host.starts_with('[') && host.ends_with(']');
    if (has_brackets) host = host.substr(1, host.size() - 2);
    const auto port = parse_integer(text.substr(colon + 1), 1, UINT16_MAX);
    if (port && (has_brackets ? is_ip_address(host) : is_host_name(host))) {
      return io::Address{.host = host, .port = static_cast<std::uint16_t>(*port)};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "expected host:port or [IPv6]:port with a port from 1 to 65535, found {:?}",
                    text);
}

Result<std::vector<io::Address>> parse_addresses(std::string_view text) {
  std::vector<io::Address> addresses;
  for (const auto element : std::views::split(text, ',')) {
    addresses.push_back(TRY(parse_address({element.begin(), element.end()})));
  }
  return addresses;
}

bool is_host_name(std::string_view host) {
  return !host.empty() && std::ranges::all_of(host, [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  });
}

bool is_ip_address(const std::string& host) { return parse_ip_address(host).has_value(); }

bool is_loopback_host(const std::string& host) {
  const auto address = parse_ip_address(host);
  return address ? address->is_loopback() : boost::iequals(host, "localhost");
}

bool is_wildcard_host(const std::string& host) {
  const auto address = parse_ip_address(host);
  return address && address->is_unspecified();
}

}  // namespace vrlog::node
