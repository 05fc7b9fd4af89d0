#include "format/decoder.h"

namespace vrlog::format {

Result<> Decoder::finish() {
  if (position_ != input_.size()) record_error("trailing byte count", input_.size() - position_);
  if (error_) return tl::make_unexpected(*error_);
  return {};
}

std::size_t Decoder::read_length() {
  const auto length = read_as<std::uint32_t>();
  if (length <= input_.size() - position_) return length;
  record_error("input is shorter than the length", length);
  return 0;
}

void Decoder::record_error(std::string_view cause, std::uint64_t value) {
  if (!error_) {
    error_ = make_error(ErrorCode::kCorruption, "{} {} (field={} position={} format version={})",
                        cause, value, field_name_, position_, version_)
                 .value();
  }
  position_ = input_.size();
}

}  // namespace vrlog::format
