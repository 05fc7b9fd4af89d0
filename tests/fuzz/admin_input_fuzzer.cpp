#include <nlohmann/json.hpp>

#include "base/buffer.h"
#include "node/admin/api.h"
#include "node/config/values.h"

// Every value that parses must survive formatting and a second parse.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace vrlog::node;
  const std::string_view text = vrlog::to_string_view({data, size});
  if (const auto duration = parse_duration(text)) {
    CHECK(parse_duration(format_duration(*duration)).has_value());
  }
  if (const auto byte_count = parse_size(text)) {
    CHECK(parse_size(format_size(*byte_count)).value() == *byte_count);
  }
  if (const auto address = parse_address(text)) {
    CHECK(parse_address(fmt::format("{}", *address)).value() == *address);
  }
  if (const auto arguments = decode_admin_arguments(text)) {
    CHECK(decode_admin_result(encode_admin_result(arguments)).value() == *arguments);
  }
  return 0;
}
