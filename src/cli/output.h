#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <string>
#include <vector>

#include "base/byte_size.h"
#include "cli/command.h"

namespace vrlog::cli {

using Json = nlohmann::json;
using Row = std::vector<std::string>;

void print_json(const Json& value);

// Prints result as JSON if --json is given, and otherwise with print_text.
void print_result(const Arguments& arguments, const Json& result,
                  const std::function<void(const Json&)>& print_text);

// Returns a value without JSON syntax: arrays as "1,2,3", and null or empty values as "-". Text
// with control characters is quoted and escaped.
std::string format_value(const Json& value);

// Like format_value, but the value of a key that ends in "_bytes" is shown with a unit.
std::string format_field(const std::string& key, const Json& value);

// Returns ", about 5m left" for the `remaining_ms` of progress, or "" if that is null.
std::string describe_remaining_time(const Json& progress);

// Returns integers as sorted ranges, such as "1-3,7". A long result ends with a count of the rest.
std::string format_ranges(std::vector<std::int64_t> integers);

// Prints aligned columns.
void print_table(const std::vector<Row>& rows);

// Prints the fields `keys` of each object as a table.
void print_objects(const Json& objects, const std::vector<std::string>& keys);

// Prints a blank line and at most max_count objects, or nothing if there is no object.
void print_first_objects(const Json& objects, const std::vector<std::string>& keys,
                         std::size_t max_count);

// Prints at most max_count values as indented lines.
void print_first_lines(const Json& values, std::size_t max_count);

// Prints the field "hints" of response. Release 1.5.0 sends none.
void print_hints(const Json& response);

// Prints one "key  value" line for each field.
void print_fields(const Json& object);

}  // namespace vrlog::cli
