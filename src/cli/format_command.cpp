#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <iostream>

#include "cli/commands.h"
#include "cli/output.h"
#include "format/catalog.h"
#include "node/schemas.h"

namespace vrlog::cli {
namespace {

Result<FormatVersion> get_format_version(const Arguments& arguments) {
  const std::int64_t version = arguments.get_integer("VERSION");
  if (version > UINT16_MAX || !format::kSupportedVersions.contains(FormatVersion(version))) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "format version={} is outside the supported range={}", version,
                      format::kSupportedVersions);
  }
  return FormatVersion(version);
}

std::string encode_hex(Bytes bytes) {
  return absl::BytesToHexString(std::string(to_string_view(bytes)));
}

Result<> run_schemas(const Arguments& arguments) {
  const FormatVersion version = TRY(get_format_version(arguments));
  fmt::print("{}", node::make_catalog().describe_version(version));
  return {};
}

Result<> run_samples(const Arguments& arguments) {
  const FormatVersion version = TRY(get_format_version(arguments));
  const format::Catalog catalog = node::make_catalog();
  for (const auto& [name, schema] : catalog.get_schemas()) {
    if (!schema.exists_in(version)) continue;
    for (const Buffer& sample : schema.encode_samples(version)) {
      fmt::print("{}:{}\n", name, encode_hex(sample));
    }
  }
  return {};
}

Result<Json> decode_line(const format::Catalog& catalog, const std::string& line,
                         FormatVersion version) {
  const std::pair<std::string, std::string> parts = absl::StrSplit(line, absl::MaxSplits(':', 1));
  const auto schema = catalog.get_schemas().find(parts.first);
  if (schema == catalog.get_schemas().end() || !schema->second.exists_in(version)) {
    return make_error(ErrorCode::kNotFound, "format version={} has no type {:?}", version,
                      parts.first);
  }
  const Buffer body = Buffer::copy_from(to_bytes(absl::HexStringToBytes(parts.second)));
  if (encode_hex(TRY(schema->second.reencode_body(body, version))) != parts.second) {
    return make_error(ErrorCode::kCorruption,
                      "the value does not encode to the same lowercase hexadecimal text");
  }
  return schema->second.dump_body(body, version);
}

Result<> run_decode(const Arguments& arguments) {
  const FormatVersion version = TRY(get_format_version(arguments));
  const format::Catalog catalog = node::make_catalog();
  std::size_t line_number = 1;
  for (std::string line; std::getline(std::cin, line); ++line_number) {
    const Result<Json> value = decode_line(catalog, line, version);
    if (!value) {
      return make_error(value.error().code, "line {}: {}", line_number, value.error().message);
    }
    fmt::print("{}\n", value->dump(-1, ' ', false, Json::error_handler_t::replace));
  }
  return {};
}

}  // namespace

Command make_format_command() {
  const std::vector options{make_positional("VERSION", "A format version.", ValueType::kPositive)};
  return {
      .name = "format",
      .description = "Show how this binary encodes a format version.",
      .subcommands = {
          {"schemas", "Print the layout of every stored or sent type.", options, run_schemas},
          {"samples", "Print encoded values of every type as TYPE:HEX lines.", options,
           run_samples},
          {"decode", "Print the TYPE:HEX lines of standard input as JSON.", options, run_decode}}};
}

}  // namespace vrlog::cli
