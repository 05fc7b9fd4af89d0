#pragma once

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <map>
#include <string>
#include <vector>

#include "base/histogram.h"

namespace vrlog::node {

// value must be valid UTF-8.
inline std::string format_label(std::string_view name, const std::string& value) {
  return fmt::format(
      R"({}="{}")", name,
      absl::StrReplaceAll(value, {{"\\", R"(\\)"}, {"\"", R"(\")"}, {"\n", R"(\n)"}}));
}

// Writes the Prometheus text format.
// Samples with the same name and labels add up, which sums the shards of a node.
class MetricSet {
 public:
  void add_counter(std::string_view name, std::string_view help, double value,
                   const std::string& labels = "") {
    add_sample(fmt::format("{}_total", name), {"counter", help}, enclose_labels(labels), value);
  }

  void add_gauge(const std::string& name, std::string_view help, double value,
                 const std::string& labels = "") {
    add_sample(name, {"gauge", help}, enclose_labels(labels), value);
  }

  void add_histogram(const std::string& name, std::string_view help,
                     const LatencyHistogram& latency) {
    const Family family{"histogram", help};
    double count = 0;
    for (std::size_t index = 0; index < latency.buckets.size(); ++index) {
      const std::string bound =
          index + 1 == latency.buckets.size()
              ? "+Inf"
              : fmt::to_string(to_seconds(LatencyHistogram::get_upper_bound(index)));
      count += latency.buckets[index];
      add_sample(name, family, fmt::format("_bucket{{le=\"{}\"}}", bound), count);
    }
    add_sample(name, family, "_sum", to_seconds(latency.sum));
    add_sample(name, family, "_count", count);
  }

  std::string format_text() const {
    std::string text;
    for (const auto& [name, family] : families_) {
      text += fmt::format("# HELP vrlog_{0} {1}\n# TYPE vrlog_{0} {2}\n", name, family.help,
                          family.type);
      for (const auto& [suffix, value] : family.samples) {
        text += fmt::format("vrlog_{}{} {}\n", name, suffix, value);
      }
    }
    return text;
  }

 private:
  struct Sample {
    std::string suffix;
    double value = 0;
  };

  struct Family {
    std::string_view type;
    std::string_view help;
    std::vector<Sample> samples;
    std::map<std::string, std::size_t> sample_indexes;
  };

  static std::string enclose_labels(const std::string& labels) {
    return labels.empty() ? "" : "{" + labels + "}";
  }

  static double to_seconds(Duration duration) {
    return std::chrono::duration<double>(duration).count();
  }

  void add_sample(const std::string& name, const Family& family, const std::string& suffix,
                  double value) {
    Family& stored = families_.try_emplace(name, family).first->second;
    const auto [entry, is_new] = stored.sample_indexes.try_emplace(suffix, stored.samples.size());
    if (is_new) stored.samples.push_back({suffix});
    stored.samples[entry->second].value += value;
  }

  std::map<std::string, Family> families_;
};

}  // namespace vrlog::node
