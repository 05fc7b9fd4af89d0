#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "io/network.h"

// The text forms of values in node.toml and on the command line. Errors are kInvalidArgument.
namespace vrlog::node {

Result<std::uint64_t> parse_integer(std::string_view text, std::uint64_t minimum,
                                    std::uint64_t maximum);

// Accepts a number and a unit (us, ms, s, m, h or d), such as "30d" or "1.5 s". Refuses "1M".
Result<Duration> parse_duration(std::string_view text);
std::string format_duration(Duration duration);

// Accepts a byte count with an optional unit: B, KiB to TiB (powers of 1024) or KB to TB (of 1000).
// Refuses a unit that is written as bits, such as "100Mb".
Result<std::uint64_t> parse_size(std::string_view text);
// Uses the largest binary unit that divides size, so parse_size returns the same value.
std::string format_size(std::uint64_t size);

// Accepts "host:port" and "[IPv6]:port".
Result<io::Address> parse_address(std::string_view text);
// Accepts addresses separated by commas.
Result<std::vector<io::Address>> parse_addresses(std::string_view text);

// Whether host consists of letters, digits, '.', '-' and '_'.
bool is_host_name(std::string_view host);
bool is_ip_address(const std::string& host);

// Neither function resolves names; "localhost" is the only name that counts as loopback.
bool is_loopback_host(const std::string& host);
bool is_wildcard_host(const std::string& host);

}  // namespace vrlog::node
