#include "telemetry.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "base/varint.h"

namespace vrlog::bench {
namespace {

constexpr std::int64_t kFirstTimestampMs = 1'800'000'000'000;

class EventWriter {
 public:
  EventWriter(PayloadKind kind, std::mt19937_64& random)
      : is_json_(kind == PayloadKind::kJson), random_(random) {}

  // Returns an index below count, with a probability of about 1 / (index + 1).
  std::uint64_t generate_skewed_index(std::uint64_t count) {
    const double exponent = std::uniform_real_distribution<>()(random_);
    return static_cast<std::uint64_t>(std::pow(static_cast<double>(count + 1), exponent)) - 1;
  }

  void add_integer(std::string_view name, std::uint64_t value) {
    if (is_json_) return add_field(name, fmt::to_string(value));
    std::array<std::uint8_t, kMaxVarintSize> bytes{};
    VarintWriter{bytes.data()}.write_varint(value);
    add_field(name, to_string_view(Bytes(bytes).first(get_varint_size(value))));
  }

  void add_identifier(std::string_view name, std::uint64_t index) {
    if (!is_json_) return add_integer(name, index);
    add_field(name, fmt::format("\"{}-{:05}\"", name, index));
  }

  void add_category(std::string_view name, std::initializer_list<std::string_view> values) {
    const std::uint64_t index = generate_skewed_index(values.size());
    if (!is_json_) return add_integer(name, index);
    add_field(name, fmt::format("\"{}\"", std::data(values)[index]));
  }

  void add_measurement(std::string_view name, float mean, float deviation, int decimal_count) {
    const float value = std::abs(std::normal_distribution<float>(mean, deviation)(random_));
    if (is_json_) return add_field(name, fmt::format("{:.{}f}", value, decimal_count));
    add_field(name, to_string_view(std::bit_cast<std::array<std::uint8_t, 4>>(value)));
  }

  std::string finish_event() const { return is_json_ ? text_ + '}' : text_; }

 private:
  void add_field(std::string_view name, std::string_view value) {
    text_ += is_json_ ? fmt::format("{}\"{}\":", text_.empty() ? '{' : ',', name)
                      : std::string(name.substr(0, 1));
    text_ += value;
  }

  bool is_json_;
  std::mt19937_64& random_;
  std::string text_;
};

}  // namespace

std::string generate_value(PayloadKind kind, std::int64_t elapsed_ms, std::mt19937_64& random) {
  if (kind == PayloadKind::kRandom) {
    std::string value(100, '\0');
    std::ranges::generate(value, [&] { return static_cast<char>(random()); });
    return value;
  }
  EventWriter event(kind, random);
  event.add_integer("ts",
                    kFirstTimestampMs + elapsed_ms - static_cast<std::int64_t>(random() % 50));
  event.add_identifier("device", event.generate_skewed_index(5000));
  event.add_category("region", {"eu-west-1", "us-east-2", "ap-south-1", "us-west-1", "sa-east-1"});
  switch (event.generate_skewed_index(4)) {
    case 0:
      event.add_measurement("temperature", 21, 6, 2);
      event.add_measurement("humidity", 48, 12, 1);
      event.add_integer("battery", 100 - event.generate_skewed_index(100));
      break;
    case 1:
      event.add_category("metric", {"cpu.user", "mem.used", "disk.io_time", "net.rx", "net.tx"});
      event.add_measurement("value", 300, 200, 2);
      break;
    case 2:
      event.add_category("path", {"/api/v1/items", "/api/v1/cart", "/login", "/api/v2/search"});
      event.add_measurement("latency_ms", 20, 40, 1);
      event.add_integer("bytes", event.generate_skewed_index(200'000));
      break;
    default:
      event.add_measurement("lat", 48, 2, 5);
      event.add_measurement("lon", 11, 4, 5);
      event.add_measurement("speed", 30, 25, 1);
  }
  event.add_category("status", {"ok", "ok", "ok", "degraded", "error"});
  if (random() % 8 == 0) event.add_category("firmware", {"2.4.1", "2.4.0", "2.3.7", "3.0.0-rc2"});
  return event.finish_event();
}

}  // namespace vrlog::bench
