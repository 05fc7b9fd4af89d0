#pragma once

#include <cstdint>
#include <string>

namespace vrlog {

// Returns size rounded to a binary unit, such as "1.5 GiB".
std::string format_bytes(std::uint64_t size);

}  // namespace vrlog
